//! Resumes that have more to do than to record a loss.

use futures::future::join_all;
use tally_api::pb::{GetDiskRequest, Loss, restore_client::RestoreClient};
use tally_cluster::Operator;
use tally_node::{ClientFile, Peer};
use tally_protocol::Control;
use tally_recovery::{Phase, Report};
use tokio::net::TcpListener;
use tonic::{Code, transport::Channel};

use super::{
    register::{lose, tally},
    upgrades::control_as_release_4,
};
use crate::{
    harness::{Network, copy_of_operator, eventually, settle},
    replicas::rollbacks::wait_until_notarized,
};

async fn lose_some_blocks(network: &Network) {
    lose(network, async || {
        let later = network
            .wait_for_height(network.tip().await.height + 20)
            .await;
        wait_until_notarized(network, &later).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_resumes_at_once_both_end_with_the_network_serving() {
    let network = Network::start().await;
    let copy = copy_of_operator(network.dir());
    lose_some_blocks(&network).await;
    let resume = async |dir| tally(dir, "backup resume --force --give-up-backups").await;
    let (first, second) = tokio::join!(resume(network.dir()), resume(copy.path()));
    _ = (first.success(), second.success());
    tally(network.dir(), "status --wait 120").await.success();
}

fn restore_client(network: &Network, replica: u32) -> RestoreClient<Channel> {
    let folder = network.operator().folder();
    let address = &folder.config.replicas[replica as usize];
    RestoreClient::new(folder.tls.channel(Peer::replica(replica), address).unwrap())
}

async fn report_of(replica: &RestoreClient<Channel>) -> Option<Report> {
    let disk = replica.clone().get_disk(GetDiskRequest::default()).await;
    Some(Report::from(&disk.ok()?.into_inner()))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resume_that_began_before_any_replica_answered_gives_way_to_a_later_one() {
    let network = Network::start().await;
    let (copy, nodes) = (copy_of_operator(network.dir()), network.nodes());
    lose_some_blocks(&network).await;
    network.kill_all();
    let resume = async |dir| tally(dir, "backup resume --force --give-up-backups").await;
    // The first resume's call is taken and dropped, so it has surely found them silent.
    let address = &network.operator().folder().config.replicas[0];
    let listener = TcpListener::bind(address).await.unwrap();
    let overtake = async {
        drop((listener.accept().await.unwrap(), listener));
        nodes.iter().for_each(|it| network.start(*it).unwrap());
        let client = restore_client(&network, 0);
        let has_begun =
            async || (report_of(&client).await).filter(|it| it.resume_ms().unwrap_or(it.chain) > 0);
        eventually("the first resume stops the replicas", has_begun).await;
        resume(copy.path()).await
    };
    let (first, second) = tokio::join!(resume(network.dir()), overtake);
    _ = (first.success(), second.success());
    tally(network.dir(), "status --wait 120").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_one_resume_restarts_does_not_refuse_another() {
    let network = Network::start().await;
    let client = restore_client(&network, 2);
    let stop = Loss {
        time_ms: tally_timing::unix_ms(),
        members: 0b111,
        is_undecided: true,
        ..Loss::default()
    };
    // All but the first find it closing its log.
    let stops = (0..8).map(async |_| client.clone().announce(stop.clone()).await);
    for status in join_all(stops).await.into_iter().filter_map(Result::err) {
        assert_ne!(status.code(), Code::FailedPrecondition, "{status}");
    }
    let report = eventually("it answers again", async || report_of(&client).await).await;
    assert_eq!(report.phase, Phase::Stopped { at: stop.time_ms });
    tally(network.dir(), "backup resume").await.success();
    tally(network.dir(), "status --wait 120").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_a_resume_revokes_is_dismissed_and_wallets_are_told() {
    let network = Network::start_with(|shape, _| shape.gateways = 2).await;
    let stolen = network.folder(Peer::gateway(1)).unwrap();
    network.kill(Peer::gateway(1));
    let revoking = |key| format!("backup resume --force --also-revoke {key}");
    let issuer = tally(network.dir(), &revoking(network.keyring().keys().issuer)).await;
    issuer.fails_with("cannot be revoked");
    let key = stolen.credential().unwrap().key;
    tally(network.dir(), &revoking(key)).await.success();
    assert_eq!(ClientFile::read(network.dir()).unwrap().gateways.len(), 1);
    let charter = Operator::open(network.dir()).unwrap().keyring().keys();
    assert!(charter.retired.iter().any(|it| it.node == "gateway-1"));
    tally(network.dir(), "status --wait 120").await.success();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_that_was_thawed_before_the_register_opened_pays_after_a_resume() {
    let network = Network::start_unopened().await;
    let (thawed, other) = (network.account(), network.account());
    let give = async |order: String| _ = tally(network.dir(), &order).await.success();
    control_as_release_4(&network, Control::Freeze(thawed.id())).await;
    lose(&network, async || {
        control_as_release_4(&network, Control::Unfreeze(thawed.id())).await;
        network.operator().open_register().await.unwrap();
        give(format!("control freeze {}", other.id())).await;
    })
    .await;
    give("backup resume --force --give-up-backups".into()).await;
    let rules = network.operator().rules(&[]).await.unwrap();
    assert_eq!(rules.frozen, other.id().0[..]);
    network.wait_for_height(rules.height).await;
    let payment = thawed.payment(&network.tip().await, &network.issuer(), 1);
    let outcome = settle(network.reader.client(), network.prove(&payment)).await;
    network.receipt(&payment.intent, outcome.unwrap());
}
