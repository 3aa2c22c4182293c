//! A network whose register release 0.5.0 opened.

use tally_api::{
    Call, Cause,
    pb::{FollowRequest, replica_client::ReplicaClient},
};
use tally_cluster::LocalCluster;
use tally_node::{Peer, amendments};
use tally_proof::Effort;
use tally_protocol::{
    AccountId, Amendment, Change, Fee, Grant, Namespace, RELEASE, Rulebook, SealingKey, Tag, Tiers,
    encode,
};

use super::{pose_as, register::tally, upgrades::join};
use crate::harness::{Network, eventually, settle};

impl Network {
    pub async fn start_at_release_5() -> Self {
        Self::start_at_release_5_with(Vec::new()).await
    }

    async fn start_at_release_5_with(changes: Vec<Change>) -> Self {
        let start = async |cluster: &LocalCluster| {
            open_at_release(cluster, 5, &changes);
            cluster.start_all().await.unwrap();
        };
        Self::start_by(|_, _| {}, start).await
    }
}

/// Call it before the network's first start.
pub fn open_at_release(cluster: &LocalCluster, release: u16, changes: &[Change]) {
    let authority = cluster.operator().authority().unwrap();
    for folder in std::fs::read_dir(cluster.dir()).unwrap() {
        let path = folder.unwrap().path().join(amendments::OPENING);
        if path.exists() {
            let mut opening = Amendment::clone(&amendments::read(&path).unwrap()[0]);
            assert_eq!(opening.changes[0], Change::LeastRelease(RELEASE));
            opening.changes[0] = Change::LeastRelease(release);
            opening.changes.extend_from_slice(changes);
            let opening = opening.sign(&cluster.genesis().network(), &authority);
            amendments::write(&path, &[opening]).unwrap();
        }
    }
}

async fn least_release(network: &Network) -> u16 {
    let snapshot = network.operator().snapshot().await.unwrap();
    snapshot.register.least_release()
}

async fn status_names_the_hole(network: &Network) -> bool {
    let status = tally(network.dir(), "status --wait 60").await;
    let said = String::from_utf8_lossy(&status.0.stderr).into_owned();
    status.success();
    said.contains("money from nothing")
}

#[tokio::test(flavor = "multi_thread")]
async fn finishing_shuts_out_the_older_provers_and_gateways() {
    let network = Network::start_at_release_5().await;
    let prover = network.folder(Peer::prover(0)).unwrap();
    let credential = prover.credential().unwrap();
    assert!(join(&network, credential, 5).await.is_none());
    let older = join(&network, credential, 6).await.unwrap();
    let gateway = network.folder(Peer::gateway(0)).unwrap();
    let mut replica = ReplicaClient::new(gateway.replica_channels().unwrap().remove(0));
    let request = |release| FollowRequest {
        release,
        ..FollowRequest::default()
    };
    let refusal = replica.follow(request(5)).await.unwrap_err();
    assert!(
        refusal.message().contains("needs release 0.6.0"),
        "{refusal}"
    );
    let mut feed = replica.follow(request(6)).await.unwrap().into_inner();

    tally(network.dir(), "upgrade").await.success();
    let finish = async || tally(network.dir(), "upgrade --finish").await;
    finish().await.fails_with("at dispatcher-0 runs an older");
    assert_eq!(least_release(&network).await, 5);
    assert!(status_names_the_hole(&network).await);

    drop(older);
    let finishes = async || finish().await.0.status.success().then_some(());
    eventually("it is gone", finishes).await;
    assert_eq!(least_release(&network).await, RELEASE);
    assert!(!status_names_the_hole(&network).await);
    let is_refused = async || join(&network, credential, 6).await.is_none().then_some(());
    eventually("the dispatcher has heard", is_refused).await;
    let end = tokio::spawn(async move {
        loop {
            if let Err(refusal) = feed.message().await.map(Option::unwrap) {
                break refusal;
            }
        }
    });
    eventually("the feed ends", async || end.is_finished().then_some(())).await;
    assert!(end.await.unwrap().message().contains("needs release 0.7.0"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_and_the_upgrade_name_the_last_step_from_release_6_until_it_is_taken() {
    let start = async |cluster: &LocalCluster| {
        open_at_release(cluster, 6, &[]);
        cluster.start_all().await.unwrap();
    };
    let network = Network::start_by(|_, _| {}, start).await;
    for (command, names_it) in [
        ("upgrade", true),
        ("status --wait 60", true),
        ("upgrade --finish", false),
        ("status --wait 60", false),
    ] {
        let ran = tally(network.dir(), command).await;
        let said = String::from_utf8_lossy(&ran.0.stderr).into_owned() + &ran.success();
        assert_eq!(said.contains("is not finished"), names_it, "{said}");
        assert!(!said.contains("money from nothing"), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn finishing_asks_every_node_though_the_register_is_open() {
    let network = Network::start_at_release_5().await;
    let mut finish = "upgrade --finish".to_owned();
    for node in [Peer::replica(2), Peer::gateway(1)] {
        let mut status = network.status(node).await.unwrap();
        status.release = 6;
        let older = pose_as(&network, node, status).await;
        (tally(network.dir(), &finish).await).fails_with(&format!("{node} runs an older program"));
        drop(older);
        eventually("it is gone", async || network.status(node).await.err()).await;
        (tally(network.dir(), &finish).await).fails_with(&format!("{node} does not answer"));
        finish += &format!(" --without {node}");
    }
    assert_eq!(least_release(&network).await, 5);
    tally(network.dir(), &finish).await.success();
    assert_eq!(least_release(&network).await, RELEASE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_below_the_least_release_fails_the_status_and_every_import() {
    let (network, gateway) = (Network::start().await, Peer::gateway(1));
    assert_eq!(least_release(&network).await, RELEASE);
    let mut status = network.status(gateway).await.unwrap();
    status.release = 6;
    let _older = pose_as(&network, gateway, status).await;
    for command in ["status", "upgrade", "upgrade --finish"] {
        (tally(network.dir(), command).await).fails_with("gateway-1 runs an older program");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proof_by_the_older_kernel_counts_until_the_upgrade_is_finished() {
    let network = Network::start_at_release_5().await;
    let submit = async || {
        let payer = network.account();
        let keys = network
            .operator()
            .issue_keys(&[Grant::Device(payer.id())])
            .await
            .unwrap();
        let mut other = network.account();
        // The gateway has then seen the key.
        network.pay(&mut other, &payer, 1).await;
        let payment = payer.payment(&network.tip().await, &other, 1);
        let transaction = network.bind(&payment.intent);
        let body = (Effort::Work, [7u8; 16], Rulebook::FIRST.id());
        let digest = Namespace::Proof.hash(&(transaction.id(), body));
        let signature = keys[0].secret.signing_key().sign(&digest);
        let call = Call::Submit {
            intent: payment.intent.bytes().clone(),
            reference: transaction.reference,
            proof: encode(&(keys[0].credential, body, signature)).into(),
        };
        (settle(&network.gateway(0), call).await, payment)
    };
    submit().await.0.unwrap();
    tally(network.dir(), "upgrade --finish").await.success();
    let (outcome, payment) = submit().await;
    let refusal = outcome.unwrap_err();
    assert_eq!(refusal.cause(), Cause::BadProof);
    assert!(refusal.message.contains("outdated release"), "{refusal}");
    network.commit(&payment).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_upgrades_first_step_vouches_for_the_fees_of_an_earlier_base_tier() {
    let next = |last: &Rulebook, sweep_at| {
        let mut tiers = Tiers::default();
        tiers.base.fee = Some(Fee {
            basis_points: 150,
            sweep_at,
            collector: (
                AccountId([1; 32]),
                SealingKey::from_secret(&[2; 32]),
                Tag([3; 8]),
            ),
        });
        last.followed_by(tiers, std::iter::empty())
    };
    let high = next(&Rulebook::FIRST, 5000);
    let lowered = next(&high, 1000);
    let network =
        Network::start_at_release_5_with([high, lowered].map(Change::Rulebook).into()).await;
    let bound = async || {
        let snapshot = network.operator().snapshot().await.unwrap();
        snapshot.register.rulebook().map(Rulebook::owed_bound)
    };
    assert_eq!(eventually("the register opens", bound).await, 1000);
    tally(network.dir(), "upgrade").await.success();
    let is_raised = async || bound().await.filter(|it| *it == 5000);
    eventually("the earlier bound is back", is_raised).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_officer_holds_up_no_rolling_upgrade() {
    let network = Network::start_at_release_5().await;
    let desk = network.dir().join("desk");
    network.operator().issue_officer(&desk).await.unwrap();
    for order in [
        "tier base --balance-cap=1000000 --now",
        "tier officers --now",
    ] {
        tally(network.dir(), order).await.success();
    }
    network.operator().revoke_named("officer-0").await.unwrap();
    tally(network.dir(), "upgrade").await.success();
    assert!(network.operator().lists_revoked_officer().unwrap());
    assert!(status_names_the_hole(&network).await);
}
