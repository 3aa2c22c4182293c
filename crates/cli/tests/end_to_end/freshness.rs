//! A client that has seen nothing must still get a recent answer.

use futures::future::join_all;
use tally_api::{Call, Response};
use tally_node::Peer;
use tokio::time::timeout;

use crate::harness::{Network, PATIENCE, eventually};

#[tokio::test]
async fn a_server_that_wakes_from_a_pause_never_takes_its_backlog_for_the_tip() {
    let network = Network::start().await;
    let (gateway, other) = (network.gateway(0), network.gateway(1));
    let folder = network.operator().folder();
    let replicas = folder.tls.replica_client(&folder.config.replicas).unwrap();
    let follower = (network.wait_for_leader().await.unwrap().index + 1) % 3;
    let sleepers = [Peer::gateway(0), Peer::replica(follower)];
    // A bare link checks nothing, so what it returns is what the server said.
    let links = [&gateway.links()[0], &replicas.links()[follower as usize]];
    join_all(links.map(|link| link.wait_until_up())).await;

    let height = async || Some(other.call(Call::TIP.at_least(0)).await.ok()?.height);
    let paused_at = eventually("the other gateway answers", height).await;
    sleepers.iter().for_each(|it| network.pause(*it).unwrap());
    let far_on = async || height().await.filter(|now| *now >= paused_at + 60);
    let resumed_at = eventually("the chain has moved on", far_on).await;
    sleepers.iter().for_each(|it| network.resume(*it).unwrap());

    let asking = links.map(async |link| {
        loop {
            match link.call(Call::TIP.at_least(0)).await {
                Ok(Response { height, .. }) if height > resumed_at => return,
                Ok(Response { height, .. }) => {
                    assert!(height + 30 >= resumed_at, "{height} is from the pause");
                }
                Err(_) => tokio::task::yield_now().await,
            }
        }
    });
    timeout(PATIENCE, join_all(asking)).await.unwrap();
    network.finish().await;
}
