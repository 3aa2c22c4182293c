//! The steps for stolen keys in docs/security.md. After each, the stolen key is worth nothing, and
//! payments have gone on throughout.

use std::{fs, path::Path, time::Duration};

use tally_api::{Call, Cause, pb::replica_client::ReplicaClient};
use tally_client::Client;
use tally_cluster::{LocalCluster, NetworkSpec, Shape};
use tally_kernel::{SealingSecret, Witness};
use tally_node::{ClientFile, NodeFolder, Peer, Role, SecretName};
use tally_protocol::{Attestation, Grant, Header, Keyring, Receipt, SignedHeader, decode, encode};
use tally_wallet::Book;
use tokio_util::sync::CancellationToken;

use super::{Person, Town};
use crate::harness::{Network, TALLY, eventually, free_ports, prover, run, settle, text};

async fn credential(network: &Network, args: &[&str]) -> String {
    let args = [&["credential"], args].concat();
    network.tally(&args).await.success()
}

/// Runs `steps` while a wallet pays without a pause. Every payment must commit.
async fn while_paying<T>(town: &Town, payer: &Person, steps: impl Future<Output = T>) -> T {
    let (payee, done) = (town.person("payee").await, CancellationToken::new());
    let paying = async {
        let mut paid = 0;
        loop {
            let is_last = done.is_cancelled();
            payer
                .pay(&payee, 1, &["--key", &rand::random::<u64>().to_string()])
                .await;
            paid += 1;
            if is_last {
                return paid;
            }
        }
    };
    let steps = async {
        let _done = done.clone().drop_guard();
        steps.await
    };
    let (paid, result) = tokio::join!(paying, steps);
    assert_eq!(payee.money().await, [0, paid, 0]);
    result
}

/// What a thief has: the node's keys as they now are, and no later charter.
fn steal(town: &Town, node: Peer) -> NodeFolder {
    let (from, to) = (
        town.network.folder_path(node),
        town.path(&format!("stolen-{node}")),
    );
    for dir in ["", "secrets"] {
        fs::create_dir_all(to.join(dir)).unwrap();
        let files = fs::read_dir(from.join(dir)).unwrap().map(|it| it.unwrap());
        for file in files.filter(|it| it.path().is_file()) {
            fs::copy(file.path(), to.join(dir).join(file.file_name())).unwrap();
        }
    }
    NodeFolder::inspect(to).unwrap()
}

/// Whether any replica lets the holder of this folder in.
async fn reaches_a_replica(folder: &NodeFolder, network: &Network) -> bool {
    let addresses = &network.operator().folder().config.replicas;
    for channel in folder.tls.channels(Role::Replica, addresses).unwrap() {
        if ReplicaClient::new(channel)
            .follow(tally_api::pb::FollowRequest {
                headers_only: true,
                release: tally_protocol::RELEASE.into(),
                ..Default::default()
            })
            .await
            .is_ok()
        {
            return true;
        }
    }
    false
}

async fn is_shut_out(stolen: &NodeFolder, network: &Network) {
    let refused = async || (!reaches_a_replica(stolen, network).await).then_some(());
    eventually("every replica refuses the stolen certificate", refused).await;
}

fn known_to(person: &Person) -> Keyring {
    Book::open(&person.file).unwrap().network().unwrap().keyring
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stolen_issuer_key_stops_minting() {
    let (town, thief) = Town::start().await;
    let (network, key) = (
        &town.network,
        town.network.dir().join("operator/secrets/issuer.key"),
    );
    let stolen = town.write("stolen.key", fs::read(&key).unwrap());
    let supply = network.tip().await.supply;

    credential(network, &["replace", "issuer"]).await;
    let mint = ["mint", "5", "--give-up", "3"];
    assert!(!thief.run(&mint).await.0.status.success());
    let again = town.device("again", &thief);
    let restore = [
        "restore",
        "--network",
        text(network.dir()),
        "--issuer-key",
        &stolen,
    ];
    again.json(&restore).await;
    again.run(&mint).await.fails_with("issuer");
    assert_eq!(network.tip().await.supply, supply);

    let issuer = town
        .person_with("heir", &["--issuer-key", text(&key)])
        .await;
    issuer.json(&["mint", "7"]).await;
    issuer.pay(&town.person("ada").await, 7, &[]).await;
    assert_eq!(network.tip().await.supply, supply + 7);
    let audit = network.tally(&["audit"]).await.success();
    assert!(audit.contains("the issuer"), "{audit}");
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_replica_keys_attest_nothing_new_and_old_receipts_still_verify() {
    let (town, issuer) = Town::start().await;
    let (network, ada) = (&town.network, town.person("ada").await);
    let first_file = town.write(
        "first.json",
        fs::read(network.dir().join("client.json")).unwrap(),
    );
    let receipt = async |key: &str| {
        issuer.pay(&ada, 1, &["--key", key]).await;
        town.write(key, issuer.run(&["receipt", key]).await.success())
    };
    let before = receipt("before").await;
    let stolen = [0, 1].map(|index| steal(&town, Peer::replica(index)));
    assert!(reaches_a_replica(&stolen[0], network).await);

    let replace = async {
        for index in 0..3 {
            let replica = Peer::replica(index);
            credential(network, &["replace", &replica.to_string()]).await;
            let has_new_keys = async || {
                let status = network.status(replica).await.ok()?;
                (status.ready && status.certificate > 0).then_some(())
            };
            eventually("the replica takes up its keys", has_new_keys).await;
            network
                .wait_ready(&network.nodes_of(Role::Replica))
                .await
                .unwrap();
        }
    };
    while_paying(&town, &issuer, replace).await;
    is_shut_out(&stolen[0], network).await;
    let after = receipt("after").await;

    // A majority of the first keys proves a header from before they were replaced, and none since.
    let forge = |header: Header| {
        let attest = |(number, folder): (u8, &NodeFolder)| {
            Attestation::new(number, &folder.signing_key().unwrap(), &header.hash())
        };
        let attestations = (0..).zip(&stolen).map(attest).collect();
        SignedHeader {
            header,
            attestations,
        }
    };
    let (tip, old) = (network.tip().await, network.reader.header(2).await.unwrap());
    for keyring in [
        known_to(&issuer),
        ClientFile::read(network.dir()).unwrap().keyring,
    ] {
        assert!(forge(Header::clone(&old)).check(&keyring).is_ok());
        assert!(forge(Header::clone(&tip)).check(&keyring).is_err());
    }
    // So only the ledger can show that a receipt from before then is false.
    let mut proof: serde_json::Value = serde_json::from_slice(&fs::read(&before).unwrap()).unwrap();
    let bytes = hex::decode(proof["receipt"].as_str().unwrap()).unwrap();
    let mut backdated: Receipt = decode("receipt", &bytes).unwrap();
    backdated.block.header.time_ms -= 1;
    backdated.block = forge(backdated.block.header);
    proof["receipt"] = hex::encode(encode(&backdated)).into();
    let forged = town.write("forged", proof.to_string());
    network
        .tally(&["receipt", "verify", &forged, "--offline"])
        .await
        .success();
    let live = async |file| network.tally(&["receipt", "verify", file, "--live"]).await;
    live(&before).await.success();
    live(&forged).await.fails_with("does not hold that payment");

    // This wallet has slept since it was made.
    assert_eq!(ada.money().await, [0, 2, 0]);
    network.stop_all().await.unwrap();
    for file in [&before, &after] {
        for known in [Path::new(&first_file), network.dir()] {
            run([
                "receipt",
                "verify",
                file,
                "--offline",
                "--network",
                text(known),
            ])
            .await
            .success();
        }
    }
    network.start_all().await.unwrap();
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_pools_key_and_a_shared_prover_credential_are_replaced_under_payments() {
    let (town, issuer) = Town::start_with(|shape, _| shape.provers = 1).await;
    let (network, prover) = (&town.network, Peer::prover(0));
    let (stolen, pid) = (steal(&town, prover), network.pid(prover));
    let early = network
        .tally(&["credential", "replace", "pool", "--finish"])
        .await;
    early.fails_with("leave out --finish");

    let replace = async {
        for what in ["pool", "prover-0"] {
            credential(network, &["replace", what]).await;
            credential(network, &["replace", what, "--finish"]).await;
        }
    };
    while_paying(&town, &issuer, replace).await;
    assert_eq!(network.pid(prover), pid);

    let payment = network
        .account()
        .payment(&network.tip().await, &network.account(), 1);
    let id = payment.intent.id();
    let thief_opens = |keyring: &Keyring| {
        let secret = SealingSecret::new(&stolen.secret(SecretName::Pool).unwrap());
        Witness::open(
            &secret,
            id,
            &payment.witness.seal(&keyring.keys(), id).unwrap(),
        )
        .is_ok()
    };
    assert!(thief_opens(&network.keyring().afresh()));
    assert!(!thief_opens(&known_to(&issuer)));

    let (key, certified) = (stolen.signing_key().unwrap(), stolen.credential().unwrap());
    let thief = tally_proof::Prover::new(network.keyring(), key, certified);
    let submitted = settle(
        network.reader.client(),
        network.submit_with(&thief, &payment.intent),
    );
    assert_eq!(submitted.await.unwrap_err().cause(), Cause::RevokedKey);

    // A wallet that knows only the first pool key still pays.
    let mut call = network.prove(&payment);
    if let Call::Prove { sealed_witness, .. } = &mut call {
        *sealed_witness = payment
            .witness
            .seal(&network.genesis().first_charter(), id)
            .unwrap();
    }
    network.receipt(
        &payment.intent,
        settle(network.reader.client(), call).await.unwrap(),
    );
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dispatchers_keys_and_the_tickets_are_replaced_under_payments() {
    let (town, issuer) = Town::start().await;
    let (network, dispatcher) = (&town.network, Peer::dispatcher(0));
    let stolen = steal(&town, dispatcher);
    assert!(reaches_a_replica(&stolen, network).await);
    let replace = async {
        credential(network, &["replace", "dispatcher-0"]).await;
        credential(network, &["replace", "ticket"]).await;
        is_shut_out(&stolen, network).await;
    };
    while_paying(&town, &issuer, replace).await;
    let ticket_key = |index| {
        *network
            .folder(Peer::dispatcher(index))
            .unwrap()
            .ticket_key()
            .unwrap()
    };
    assert!(ticket_key(0) == ticket_key(1) && ticket_key(0) != *stolen.ticket_key().unwrap());

    network.stop(Peer::dispatcher(1)).await.unwrap();
    issuer.pay(&town.person("ada").await, 1, &[]).await;
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tls_authority_is_replaced_and_a_wallet_that_slept_through_it_connects() {
    let (town, issuer) = Town::start().await;
    let (network, sleeper) = (&town.network, town.person("sleeper").await);
    issuer.pay(&sleeper, 9, &[]).await;
    let (stolen, pids) = (steal(&town, Peer::gateway(0)), network.pids());
    let first_file = network.client_file();

    let replace = async {
        credential(network, &["replace", "tls-authority"]).await;
        assert!(reaches_a_replica(&stolen, network).await);
        credential(network, &["replace", "tls-authority", "--finish"]).await;
        is_shut_out(&stolen, network).await;
    };
    while_paying(&town, &issuer, replace).await;
    assert_eq!(network.pids(), pids);

    let tip = async |client: Client| client.call(Call::TIP.at_least(0)).await;
    let unaware = Client::to_gateways(&first_file.authority_pem, &first_file.gateways);
    assert!(tip(unaware.unwrap()).await.is_err());
    let keyring = first_file.keyring.afresh();
    tip(Client::to_network(&ClientFile {
        keyring,
        ..first_file
    })
    .unwrap())
    .await
    .unwrap();
    sleeper.json(&["claim"]).await;
    sleeper.pay(&issuer, 1, &[]).await;

    network.stop_all().await.unwrap();
    network.start_all().await.unwrap();
    sleeper.pay(&issuer, 2, &[]).await;
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wallets_learn_a_new_gateway_and_refuse_a_revoked_one() {
    let (town, issuer) = Town::start().await;
    let (network, ada) = (&town.network, town.person("ada").await);
    let port = &free_ports().to_string();
    credential(
        network,
        &[
            "issue",
            "gateway",
            "--host",
            "127.0.0.1",
            "--first-port",
            port,
        ],
    )
    .await;
    network.start(Peer::gateway(2)).unwrap();
    let added = network.client_of(format!("127.0.0.1:{port}"));
    eventually("it serves", async || {
        added.call(Call::TIP.at_least(0)).await.ok()
    })
    .await;

    // An app that stays open while both of the gateways that it was given are revoked.
    let open = tally_wallet::OpenWallet::open(&ada.file, Default::default())
        .await
        .unwrap();
    open.sync().await.unwrap();
    for name in ["gateway-0", "gateway-1"] {
        issuer.pay(&ada, 1, &["--key", name]).await;
        credential(network, &["revoke", name]).await;
    }
    issuer.pay(&ada, 1, &["--key", "later"]).await;
    assert_eq!(open.sync().await.unwrap().unclaimed, 3);
    open.close().await;

    // They still run, as a thief's would.
    let mut file = Book::open(&issuer.file).unwrap().network().unwrap();
    let client = Client::to_network(&file).unwrap();
    assert_eq!(client.links().len(), 1);
    client.call(Call::TIP.at_least(0)).await.unwrap();
    file.gateways = vec![file.gateways[0].replace("127.0.0.1", "localhost")];
    file.gateway_keys.clear();
    let diverted = Client::to_network(&file).unwrap();
    let failure = eventually("the handshake fails", async || {
        diverted.links()[0].failure()
    })
    .await;
    assert!(failure.contains("Revoked"), "{failure}");
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_warns_before_it_expires_and_is_renewed_without_a_restart() {
    let (town, issuer) = Town::start().await;
    let (network, gateway, pids) = (&town.network, Peer::gateway(0), town.network.pids());
    let alarm_is = async |wanted: bool| {
        let alarm = async || {
            Some(network.status(gateway).await.ok()?.alarm).filter(|it| it.is_some() == wanted)
        };
        eventually("the alarm changes", alarm).await
    };
    let issued = network.folder(gateway).unwrap().tls.certificate();
    assert_eq!((issued.seconds_left() - 1) / 86_400, 396);

    credential(network, &["renew", "gateway-0", "--days", "20"]).await;
    assert!(
        alarm_is(true)
            .await
            .unwrap()
            .contains("expires within 20 days")
    );
    let metrics = network.operator().metrics(gateway).await.unwrap();
    assert!(
        metrics.contains("certificate_left_seconds 172"),
        "{metrics}"
    );

    // A server refuses an expired certificate. A wallet does not go by its own clock.
    network
        .operator()
        .renew(&[gateway], Duration::ZERO)
        .await
        .unwrap();
    is_shut_out(&network.folder(gateway).unwrap(), network).await;
    let expired = async || {
        network
            .status(gateway)
            .await
            .ok()?
            .alarm
            .filter(|it| it.contains("has expired"))
    };
    eventually("the gateway takes it up", expired).await;
    let phone = Client::to_network(&network.client_file()).unwrap();
    phone.links()[0].call(Call::TIP.at_least(0)).await.unwrap();

    let renew = async {
        credential(network, &["renew"]).await;
        alarm_is(false).await;
    };
    while_paying(&town, &issuer, renew).await;
    assert!(reaches_a_replica(&network.folder(gateway).unwrap(), network).await);
    assert_eq!(network.pids(), pids);
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stolen_monitors_folder_is_refused() {
    let network = Network::start().await;
    let (dir, dispatcher) = (tempfile::tempdir().unwrap(), Peer::dispatcher(0));
    let issue = async |name: &str| {
        let out = dir.path().join(name);
        credential(&network, &["issue", "monitor", "--out", text(&out)]).await;
        tally_node::Scraper::new(&NodeFolder::inspect(out).unwrap().tls).unwrap()
    };
    // Only a port that is not on loopback asks for a certificate.
    network.stop(dispatcher).await.unwrap();
    let (mut folder, port) = (network.folder(dispatcher).unwrap(), free_ports());
    folder.config.metrics = Some(([0, 0, 0, 0], port).into());
    folder.save_config().unwrap();
    network.start(dispatcher).unwrap();
    let (stolen, address) = (issue("stolen").await, format!("127.0.0.1:{port}"));
    let read = async |by: &tally_node::Scraper| by.status(dispatcher, &address, false).await;
    eventually("the monitor reads", async || read(&stolen).await.ok()).await;

    credential(&network, &["replace", "monitor"]).await;
    eventually("it is refused", async || read(&stolen).await.err()).await;
    read(&issue("new").await).await.unwrap();
    network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stolen_scalers_folder_is_refused() {
    let (town, _) = Town::start_with(|shape, spec| {
        shape.scaler = true;
        spec.settings.push((
            Role::Scaler,
            toml::Table::try_from(crate::scaling::file_provider(0)).unwrap(),
        ));
    })
    .await;
    let (network, scaler) = (&town.network, Peer::new(Role::Scaler, 0));
    let sees = async |folder: &NodeFolder| {
        let figures = tally_dispatch::PoolAdmin::connect(folder)
            .unwrap()
            .figures()
            .await;
        figures.iter().flatten().count()
    };
    let stolen = steal(&town, scaler);
    assert_eq!(sees(&stolen).await, 2);
    credential(network, &["replace", "scaler-0"]).await;
    eventually("it is refused", async || {
        (sees(&stolen).await == 0).then_some(())
    })
    .await;
    assert_eq!(sees(&network.folder(scaler).unwrap()).await, 2);
    town.network.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_stolen_issuer_key_had_minted_is_frozen() {
    let (town, thief) = Town::start().await;
    let (network, fence) = (&town.network, town.person("fence").await);
    credential(network, &["replace", "issuer"]).await;
    thief.pay(&fence, 1, &[]).await;
    let freeze = ["control", "freeze", &thief.address];
    network.tally(&freeze).await.success();
    let pay = ["pay", &fence.address, "999", "--give-up", "3"];
    thief.run(&pay).await.fails_with("frozen");
    assert_eq!(fence.money().await, [0, 1, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_stolen_phrase_holds_nothing_once_everything_is_paid_to_a_new_account() {
    let (town, issuer) = Town::start().await;
    let (owner, new) = (town.person("owner").await, town.person("new").await);
    issuer.pay(&owner, 100, &[]).await;
    owner.json(&["claim"]).await;
    issuer.pay(&owner, 20, &[]).await;
    let thief = town.restore("thief", &owner).await;
    assert_eq!(thief.money().await, [100, 20, 0]);

    owner.pay(&new, 120, &[]).await;
    let pay = ["pay", &issuer.address, "1"];
    thief.run(&pay).await.fails_with("overdraft");
    assert_eq!(thief.money().await, [0, 0, 0]);
    assert_eq!(new.money().await, [0, 120, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_stolen_operators_folder_is_worth_nothing_on_a_new_network() {
    let (network, dir) = (Network::start().await, tempfile::tempdir().unwrap());
    let spec = NetworkSpec {
        work_rounds: Some(1000),
        ..NetworkSpec::default()
    };
    let old = LocalCluster::create(TALLY.as_ref(), dir.path(), Shape::default(), spec).unwrap();
    assert!(reaches_a_replica(network.operator().folder(), &network).await);
    assert!(!reaches_a_replica(old.operator().folder(), &network).await);

    let key = old
        .operator()
        .issue_keys(&[Grant::Prover])
        .await
        .unwrap()
        .remove(0);
    let thief = prover(network.keyring(), &key);
    let payment = network
        .account()
        .payment(&network.tip().await, &network.account(), 1);
    let forged = network.submit_with(&thief, &payment.intent);
    let refusal = settle(network.reader.client(), forged).await.unwrap_err();
    assert_eq!(refusal.cause(), Cause::UnknownKey);
    network.finish().await;
}
