# Builds the tests once, and runs parts of them with nextest. Source it after stages.sh.
# shellcheck shell=bash disable=SC2034,SC2154

built=${CARGO_TARGET_DIR:-target}/nextest
PATH=$PATH:$PWD/target/tools/bin
timed=$(grep -Ev '^(#|$)' tests/timed.txt | paste --serial --delimiters '|')

install_nextest() {
    hash cargo-nextest 2> /dev/null ||
        cargo install cargo-nextest --version 0.9.143 --locked --debug --root target/tools
}

build_tests() {
    install_nextest
    mkdir -p "$built/new"
    cargo nextest list --workspace --locked --list-type binaries-only --message-format json \
        > "$built/new/binaries.json"
    cargo metadata --locked --format-version 1 --no-deps > "$built/new/cargo.json"
    # Another lane may be reading them.
    mv "$built"/new/* "$built"
}

# nextest AT_ONCE FILTER [OPTION...]
nextest() {
    TALLY_TURNS=$1 cargo nextest run --test-threads "$1" --filterset "$2" \
        --binaries-metadata "$built/binaries.json" --cargo-metadata "$built/cargo.json" "${@:3}"
}
