//! Issuing and revoking on a running network.

use futures::future::join_all;
use tally_api::{
    Cause,
    pb::{FollowRequest, replica_client::ReplicaClient},
};
use tally_cluster::Operator;
use tally_node::{CertifiedKey, ClientFile, NodeFolder, Peer, Role};
use tally_protocol::{Entry, Grant, PublicKey};

use crate::harness::{Network, Paid, eventually, prover, settle, text};

/// Issues a node on ports that the test's network has reserved, in place of `retired`'s.
async fn issue_and_start(network: &Network, role: Role, retired: Peer) -> NodeFolder {
    let old = network.operator().layout().place(retired).unwrap();
    network
        .tally(&["credential", "issue", role.name(), "--host", "127.0.0.1"])
        .await
        .success();
    let node = Operator::open(network.dir())
        .unwrap()
        .layout()
        .of(role)
        .last()
        .unwrap()
        .node;
    let mut folder = network.folder(node).unwrap();
    folder.config.listen = old.address().map(|address| address.parse().unwrap());
    folder.config.metrics = Some(old.metrics_address().parse().unwrap());
    folder.save_config().unwrap();
    network.start(node).unwrap();
    folder
}

/// The keys that folded and proved a committed payment.
async fn keys_behind(network: &Network, paid: &Paid) -> (PublicKey, PublicKey) {
    let block = network.reader.block(paid.receipt.height()).await.unwrap();
    let keys = block.entries.iter().find_map(|judged| {
        let Entry::Batch(batch) = &judged.entry else {
            return None;
        };
        let index = batch
            .intents()
            .iter()
            .position(|s| s.id() == paid.intent.id())?;
        judged
            .is_accepted(index)
            .then(|| (*batch.gateway(), *batch.prover_of(index)))
    });
    keys.unwrap()
}

async fn revoke(network: &Network, name: &str) {
    network
        .tally(&["credential", "revoke", name])
        .await
        .success();
    let list = network.tally(&["credential", "list"]).await.success();
    let revoked: Vec<_> = list
        .lines()
        .filter(|line| line.contains("revoked"))
        .collect();
    assert!(revoked.len() == 1 && revoked[0].starts_with(name), "{list}");
    network
        .wait_for_height(network.operator().revoked().await.unwrap().0 + 1)
        .await;
}

#[tokio::test]
async fn the_list_of_credentials_waits_out_a_short_outage() {
    let network = Network::start().await;
    let replicas = network.nodes_of(Role::Replica);
    replicas.iter().for_each(|it| network.pause(*it).unwrap());
    let resume = async {
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        replicas.iter().for_each(|it| network.resume(*it).unwrap());
    };
    let (list, ()) = tokio::join!(network.tally(&["credential", "list"]), resume);
    assert!(list.success().lines().all(|line| line.contains("valid")));
    network.finish().await;
}

#[tokio::test]
async fn a_revoked_prover_is_dropped_and_a_new_one_takes_over() {
    let network = Network::start_with(|shape, _| shape.provers = 1).await;
    let (mut payer, payee, old) = (network.account(), network.account(), Peer::prover(0));
    let old_key = network.folder(old).unwrap().credential().unwrap().key;
    let before = network.pay(&mut payer, &payee, 1).await;
    assert_eq!(keys_behind(&network, &before).await.1, old_key);

    revoke(&network, "prover-0").await;
    eventually("no dispatcher keeps the revoked prover", async || {
        let metrics = async |i| {
            network
                .operator()
                .metrics(Peer::dispatcher(i))
                .await
                .unwrap()
        };
        let empty = |text: String| {
            text.lines()
                .any(|l| l.starts_with("tally_pool_provers") && l.ends_with(" 0"))
        };
        (empty(metrics(0).await) && empty(metrics(1).await)).then_some(())
    })
    .await;
    network.kill(old);

    let new = issue_and_start(&network, Role::Prover, old).await;
    let after = network.pay(&mut payer, &payee, 2).await;
    assert_eq!(
        keys_behind(&network, &after).await.1,
        new.credential().unwrap().key
    );
    // The audit includes the block that the revoked key proved.
    network.tally(&["audit"]).await.success();
}

#[tokio::test]
async fn a_revoked_gateway_commits_nothing_and_a_new_one_takes_over() {
    let network = Network::start().await;
    let (payer, payee, old) = (network.account(), network.account(), Peer::gateway(0));
    let through_old = network.gateway(0);
    let before = network
        .account()
        .payment(&network.tip().await, &payee, 1)
        .intent;
    network.receipt(
        &before,
        settle(&through_old, network.submit(&before)).await.unwrap(),
    );

    revoke(&network, "gateway-0").await;
    assert_eq!(ClientFile::read(network.dir()).unwrap().gateways.len(), 1);
    let intent = payer.payment(&network.tip().await, &payee, 1).intent;
    let refusal = through_old
        .call(network.submit(&intent).at_least(0))
        .await
        .unwrap_err();
    assert_eq!(refusal.cause(), Cause::Unavailable, "{refusal}");
    // Its thief would not run our gateway, which gives up by itself.
    let stolen = network.folder(old).unwrap();
    eventually("every replica refuses its certificate", async || {
        let follow = async |channel| {
            ReplicaClient::new(channel)
                .follow(FollowRequest {
                    headers_only: true,
                    release: tally_protocol::RELEASE.into(),
                    ..Default::default()
                })
                .await
                .is_ok()
        };
        let admitted = join_all(stolen.replica_channels().unwrap().into_iter().map(follow)).await;
        (!admitted.contains(&true)).then_some(())
    })
    .await;
    assert_eq!(
        network
            .reader
            .account(payer.id())
            .await
            .unwrap()
            .1
            .unwrap()
            .nonce,
        0
    );
    network.kill(old);

    let new = issue_and_start(&network, Role::Gateway, old).await;
    assert_eq!(ClientFile::read(network.dir()).unwrap().gateways.len(), 2);
    network.tip().await;
    let outcome = settle(&through_old, network.submit(&intent)).await.unwrap();
    let receipt = network.receipt(&intent, outcome);
    let paid = Paid {
        note: payee.note(1),
        tag: payee.address.mailbox(),
        intent,
        receipt,
    };
    assert_eq!(
        keys_behind(&network, &paid).await.0,
        new.credential().unwrap().key
    );
    network.finish().await;
}

#[tokio::test]
async fn a_device_key_proves_for_one_account_until_it_is_revoked() {
    let network = Network::start().await;
    let (mut owner, other) = (network.account(), network.account());
    let (address, file) = (owner.address.to_string(), network.dir().join("phone.json"));
    let issue = [
        "credential",
        "issue",
        "device",
        "--account",
        &address,
        "--out",
        text(&file),
    ];
    network.tally(&issue).await.success();
    network.tally(&issue).await.fails_with("already exists");
    let device = prover(network.genesis(), &CertifiedKey::read(&file).unwrap());
    let send = async |intent| {
        settle(
            network.reader.client(),
            network.submit_with(&device, &intent),
        )
        .await
    };

    let own = owner.payment(&network.tip().await, &other, 1);
    network.receipt(&own.intent, send(own.intent.clone()).await.unwrap());
    owner.state = own.witness.new;
    let anothers = other.payment(&network.tip().await, &owner, 1).intent;
    assert_eq!(send(anothers).await.unwrap_err().cause(), Cause::UnknownKey);

    revoke(&network, "device-0").await;
    let later = owner.payment(&network.tip().await, &other, 1);
    assert_eq!(
        send(later.intent.clone()).await.unwrap_err().cause(),
        Cause::RevokedKey
    );
    network.commit(&later).await;
    network
        .tally(&["credential", "revoke", "device-7"])
        .await
        .fails_with("neither");
    network.finish().await;
}

#[tokio::test]
async fn what_is_no_credential_is_not_said_to_be_revoked() {
    let network = Network::start().await;
    let revoke = async |key: &str, flags: &[&str]| {
        network
            .tally(&[&["credential", "revoke", key], flags].concat())
            .await
    };
    let account = network.account().id().to_string();
    revoke(&account, &[])
        .await
        .fails_with("nothing was revoked");
    revoke(&account, &["--issued-elsewhere"])
        .await
        .fails_with("nothing was revoked");
    let parameters = network.genesis().parameters();
    for key in [
        parameters.replicas[1],
        parameters.issuer,
        parameters.authority,
    ] {
        for flags in [&[][..], &["--issued-elsewhere"]] {
            revoke(&key.to_string(), flags)
                .await
                .fails_with("is in genesis");
        }
    }
    assert!(network.operator().revoked().await.unwrap().1.is_empty());

    let unlisted = network
        .operator()
        .certify(Grant::Prover)
        .unwrap()
        .credential
        .key;
    revoke(&unlisted.to_string(), &["--issued-elsewhere"])
        .await
        .success();
    assert!(
        network
            .operator()
            .revoked()
            .await
            .unwrap()
            .1
            .contains(&unlisted)
    );
    network.finish().await;
}
