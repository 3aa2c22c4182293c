use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use tally_cluster::{Funded, Layout, NetworkSpec, Shape, init};
use tally_ledger::Ledger;
use tally_node::{ClientFile, NodeFolder, Peer, Role};
use tally_protocol::testing::key;

fn layout(host: &str) -> Layout {
    let shape = Shape {
        scaler: true,
        ..Shape::default()
    };
    Layout::on_hosts(shape.peers().map(|peer| (peer.role, host)), 7400).unwrap()
}

fn spec() -> NetworkSpec {
    NetworkSpec {
        work_rounds: Some(1),
        ..NetworkSpec::default()
    }
}

fn secrets(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder.join("secrets"))
        .unwrap()
        .map(Result::unwrap);
    let mut names: Vec<_> = entries
        .inspect(|entry| assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o077, 0))
        .map(|entry| entry.file_name().into_string().unwrap())
        .collect();
    names.sort();
    names
}

#[test]
fn each_folder_holds_only_its_own_secrets() {
    let dir = tempfile::tempdir().unwrap();
    init(dir.path(), layout("127.0.0.1"), spec()).unwrap();
    let of = |name| secrets(&dir.path().join(name));
    assert_eq!(of("replica-2"), ["signing.key", "tls.key"]);
    assert_eq!(of("gateway-1"), ["signing.key", "tls.key"]);
    assert_eq!(of("dispatcher-0"), ["ticket.key", "tls.key"]);
    assert_eq!(of("prover-1"), ["pool.key", "signing.key", "tls.key"]);
    assert_eq!(of("scaler-0"), ["tls.key"]);
    for name in ["replica-2", "gateway-1", "prover-1"] {
        NodeFolder::open(dir.path().join(name))
            .unwrap()
            .signing_key()
            .unwrap();
    }
}

#[test]
fn only_loopback_hosts_stay_on_loopback() {
    for (host, listen) in [
        ("localhost", "127.0.0.1:7400"),
        ("10.0.0.1", "0.0.0.0:7400"),
        ("db1.example", "[::]:7400"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        init(dir.path(), layout(host), spec()).unwrap();
        let folder = NodeFolder::open(dir.path().join("replica-0")).unwrap();
        assert_eq!(folder.listen_address().unwrap().to_string(), listen);
        assert_eq!(folder.config.replicas[1], format!("{host}:7402"));
    }
}

#[test]
fn a_second_init_leaves_the_first_network_alone() {
    let dir = tempfile::tempdir().unwrap();
    let first = init(dir.path(), layout("127.0.0.1"), spec()).unwrap();
    let error = init(dir.path(), layout("127.0.0.1"), spec()).err().unwrap();
    assert!(
        error.to_string().contains("already holds a network"),
        "{error}"
    );
    assert_eq!(ClientFile::read(dir.path()).unwrap(), first.client_file());
}

#[test]
fn a_replica_folder_serves_one_process_at_a_time() {
    let dir = tempfile::tempdir().unwrap();
    init(dir.path(), layout("127.0.0.1"), spec()).unwrap();
    let path = dir.path().join("replica-0");
    let first = NodeFolder::open(&path).unwrap();
    assert!(
        NodeFolder::open(&path)
            .unwrap_err()
            .to_string()
            .contains("in use")
    );
    drop(first);
    NodeFolder::open(&path).unwrap();
}

#[test]
fn funded_accounts_match_genesis_and_damage_is_noticed() {
    let dir = tempfile::tempdir().unwrap();
    let funded = Some(Funded::new(200, 50, |i| key(i as u8).public()));
    init(
        dir.path(),
        layout("127.0.0.1"),
        NetworkSpec { funded, ..spec() },
    )
    .unwrap();
    let folder = NodeFolder::open(dir.path().join("replica-1")).unwrap();
    assert_eq!(folder.genesis().header().supply, 10_000);
    Ledger::from_genesis(folder.genesis().clone(), folder.funded_accounts().unwrap()).unwrap();

    let path = folder.path().join("funded.bin");
    let mut bytes = fs::read(&path).unwrap();
    bytes[100] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert!(
        folder
            .funded_accounts()
            .unwrap_err()
            .to_string()
            .contains("damaged")
    );
}

#[test]
fn a_route_rewrites_each_link_but_not_the_wallets_view() {
    let dir = tempfile::tempdir().unwrap();
    let route = Box::new(|from, to, _: &str| Ok(format!("{from}.to.{to}:1")));
    let spec = NetworkSpec {
        route: Some(route),
        ..spec()
    };
    let operator = init(dir.path(), layout("127.0.0.1"), spec).unwrap();
    let gateway = NodeFolder::open(dir.path().join(Peer::gateway(1).to_string())).unwrap();
    assert_eq!(gateway.config.replicas[2], "gateway-1.to.replica-2:1");
    assert_eq!(gateway.config.dispatchers[0], "gateway-1.to.dispatcher-0:1");
    assert_eq!(
        operator.client_file().gateways,
        operator.layout().addresses(Role::Gateway)
    );
}

#[test]
fn each_node_knows_its_zone_and_those_of_the_nodes_that_it_dials() {
    let dir = tempfile::tempdir().unwrap();
    let hosts = ["h0@a", "h1@b", "h2"];
    let roles = [Role::Replica, Role::Dispatcher, Role::Gateway];
    let nodes = roles.iter().flat_map(|&role| hosts.map(|it| (role, it)));
    init(dir.path(), Layout::on_hosts(nodes, 7400).unwrap(), spec()).unwrap();
    let gateway = NodeFolder::open(dir.path().join("gateway-1")).unwrap();
    let config = &gateway.config;
    assert_eq!(config.zone, "b");
    for addresses in [&config.replicas, &config.dispatchers, &config.gateways] {
        let zones: Vec<_> = addresses.iter().map(|it| config.zone_of(it)).collect();
        assert_eq!(zones, ["a", "b", ""]);
    }

    for hosts in [["h0@a", "h0@b"], ["h0@a", "h0"], ["h0@", "h1"]] {
        assert!(Layout::on_hosts(hosts.map(|it| (Role::Replica, it)), 7400).is_err());
    }
}

#[test]
fn a_network_leaves_loopback_only_once_other_machines_can_reach_what_they_dial() {
    let mut layout = Layout::on_hosts([(Role::Replica, "127.0.0.1")], 7400).unwrap();
    let gateway = tally_node::Peer::gateway(0);
    let refusal = layout.add(gateway, "g0", 7400).unwrap_err().to_string();
    assert!(refusal.contains("could not reach replica-0"), "{refusal}");

    layout.0[0] = layout.0[0].on_host("r0").unwrap();
    assert!(layout.add(gateway, "127.0.0.1", 7400).is_err());
    layout.add(gateway, "g0", 7400).unwrap();
}
