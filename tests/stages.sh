# Runs commands as named stages, on chosen cores, and reports what each took.
# Source it in the repository's root, with `logs` set to a folder for their output.
# shellcheck shell=bash disable=SC2013,SC2154

rm -rf "$logs"
mkdir -p "$logs"
touch "$logs/times"

# The cores that this process may use.
cores=()
for range in $(sed -n 's/,/ /g; s/^Cpus_allowed_list://p' /proc/self/status); do
    mapfile -t -O ${#cores[@]} cores < <(seq "${range%-*}" "${range#*-}")
done

# With fewer cores, a share of them is too small for a network.
is_wide() { ((${#cores[@]} >= 16)); }

# Starts a command in the background, where bash would have it ignore Ctrl-C.
spawn() {
    (
        trap - INT QUIT
        "$@"
    ) &
}

# stage NAME COMMAND...: prints the runners' summaries if the command passes, or else all its output.
stage() {
    local name=$1 log=$logs/$1.log began=$SECONDS verdict=ok
    # As a job of its own, a function still stops at its first error.
    spawn "${@:2}" > "$log" 2>&1
    wait $! || verdict=FAILED
    {
        flock 9
        printf '== %-22s %-6s %4d s, from %4d s\n' "$name" $verdict $((SECONDS - began)) $began |
            tee --append "$logs/times"
        if [[ $verdict == ok ]]; then
            grep -E '^== |^ +(Summary|SLOW|SLOW . LEAK) \[[^>]|[1-9][0-9]* x?passed' "$log" || true
        else
            grep -Ev '^ +PASS \[' "$log" || true
        fi
    } 9> "$logs/lock"
}

on_cores() {
    local from=$((${#cores[@]} * $1 / 100)) to=$((${#cores[@]} * $2 / 100)) self=$BASHPID
    cores=("${cores[@]:from:to-from}")
    taskset --pid --cpu-list "$(IFS=, && echo "${cores[*]}")" $self > /dev/null
    "${@:3}"
}

# lane FROM TO COMMAND...: starts the command on the cores between those two percentages.
# On a narrow machine it runs on all of them, and ends before the next lane starts.
lane() {
    if is_wide; then
        spawn on_cores "$@"
        running+=($!)
    else
        "${@:3}"
    fi
}

when_idle() {
    chrt --idle --pid 0 $BASHPID
    "$@"
}

# in_spare_time FROM TO COMMAND...: a lane that gets a core only while nothing else wants it. Only
# `join_all` waits for it.
yielding=()
in_spare_time() {
    if is_wide; then
        spawn when_idle on_cores "$@"
        yielding+=($!)
    else
        "${@:3}"
    fi
}

join_all() {
    running+=("${yielding[@]}")
    yielding=()
    join
}

# Waits for every lane, and ends the script if a stage has failed.
running=()
join() {
    local pid status=0
    for pid in "${running[@]}"; do
        wait "$pid" || status=1
    done
    running=()
    if grep FAILED "$logs/times" || ((status)); then
        exit 1
    fi
}

# Runs a command with its temporary files in memory, where that has 4 GiB free.
in_memory() (
    if (($(df --output=avail --block-size=1G /dev/shm | tail -1) >= 4)); then
        TMPDIR=$(mktemp --directory --tmpdir=/dev/shm)
        export TMPDIR
        trap 'rm -rf "$TMPDIR"' EXIT
    fi
    "$@"
)
