//! Gateways and dispatchers show a rollback that the notary cannot.

use tally_node::Role;

use super::{ALL, rollbacks::Snapshot};
use crate::harness::{Network, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_that_took_the_notary_along_is_shown_by_one_gateway_or_dispatcher() {
    for role in [Role::Gateway, Role::Dispatcher] {
        let network = Network::start().await;
        let (nodes, witness) = (network.nodes(), network.nodes_of(role)[0]);
        let earlier = Snapshot::of(&network);
        nodes.iter().for_each(|it| network.start(*it).unwrap());
        network.wait_ready(&nodes).await.unwrap();
        let paid = network
            .pay(&mut network.account(), &network.account(), 700)
            .await;
        let file = network.folder_path(witness).join("last-header");
        let is_saved = async || {
            let last: tally_protocol::SignedHeader =
                tally_protocol::decode("header", &std::fs::read(&file).ok()?).ok()?;
            (last.header.height >= paid.receipt.height()).then_some(())
        };
        eventually("the witness has saved a later header", is_saved).await;
        network.kill_all();
        earlier.roll_back_unnoticed();
        (ALL.iter().chain([&witness])).for_each(|it| network.start(*it).unwrap());
        for replica in ALL {
            let has_stopped = async || {
                let status = network.status(replica).await.ok()?;
                (!status.ready && status.alarm?.contains("blocks may be lost")).then_some(())
            };
            eventually("the replica waits for a resume", has_stopped).await;
        }
        network.tally(&["backup", "resume"]).await.success();
        network.wait_ready(&[witness]).await.unwrap();
    }
}
