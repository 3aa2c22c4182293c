use std::process::Command;

fn links(package: &str, library: &str) -> bool {
    let tree = Command::new(env!("CARGO"))
        .args([
            "tree",
            "--offline",
            "--edges",
            "no-dev",
            "--prefix",
            "none",
            "--package",
            package,
        ])
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .output()
        .unwrap();
    assert!(
        tree.status.success(),
        "{}",
        String::from_utf8_lossy(&tree.stderr)
    );
    let tree = String::from_utf8(tree.stdout).unwrap();
    tree.lines()
        .any(|line| line.split(' ').next() == Some(library))
}

/// The parts that order, store and relay transactions cannot execute one or read an amount.
#[test]
fn the_ledger_replica_and_gateway_do_not_link_the_kernel() {
    assert!(
        links("tally-prover", "tally-kernel"),
        "this check would notice nothing"
    );
    for part in [
        "ledger",
        "archive",
        "consensus",
        "replica",
        "gateway",
        "dispatch",
        "api",
        "audit",
    ] {
        assert!(
            !links(&format!("tally-{part}"), "tally-kernel"),
            "{part} links the kernel"
        );
    }
}

#[test]
fn a_wallet_links_nothing_of_the_servers() {
    assert!(
        links("tally-node", "rcgen"),
        "this check would notice nothing"
    );
    for library in [
        "tally-node",
        "tally-ledger",
        "rcgen",
        "prometheus-client",
        "axum",
        "object_store",
    ] {
        assert!(!links("tally-ffi", library), "a wallet links {library}");
    }
}
