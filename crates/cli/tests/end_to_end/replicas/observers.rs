//! Gateways and dispatchers show a rollback that the notary cannot.

use tally_api::Cause;
use tally_node::{Role, observer};
use tally_protocol::Outcome;

use super::{ALL, rollbacks::Snapshot};
use crate::{
    harness::{Network, copy_of_operator, eventually},
    key_changes::register::tally,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_that_took_the_notary_along_is_shown_by_one_gateway_or_dispatcher() {
    for role in [Role::Gateway, Role::Dispatcher] {
        let network = Network::start().await;
        let (nodes, observer) = (network.nodes(), network.nodes_of(role)[0]);
        let earlier = Snapshot::of(&network);
        nodes.iter().for_each(|it| network.start(*it).unwrap());
        network.wait_ready(&nodes).await.unwrap();
        let paid = network
            .pay(&mut network.account(), &network.account(), 700)
            .await;
        let file = network.folder_path(observer).join("last-header");
        let is_saved = async || {
            let last: tally_protocol::SignedHeader =
                tally_protocol::decode("header", &std::fs::read(&file).ok()?).ok()?;
            (last.header.height >= paid.receipt.height()).then_some(())
        };
        eventually("the observer has saved a later header", is_saved).await;
        network.kill_all();
        earlier.roll_back_unnoticed();
        (ALL.iter().chain([&observer])).for_each(|it| network.start(*it).unwrap());
        for replica in ALL {
            let has_stopped = async || {
                let status = network.status(replica).await.ok()?;
                (!status.ready && status.alarm?.contains("blocks may be lost")).then_some(())
            };
            eventually("the replica waits for a resume", has_stopped).await;
        }
        network
            .tally(&["backup", "resume", "--give-up-backups"])
            .await
            .success();
        network.wait_ready(&[observer]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_that_only_a_gateway_or_dispatcher_has_kept_holds_after_a_resume() {
    for (role, is_late) in [(Role::Gateway, false), (Role::Dispatcher, true)] {
        let network = Network::start().await;
        let (nodes, observer) = (network.nodes(), network.nodes_of(role)[0]);
        let (earlier, old) = (Snapshot::of(&network), copy_of_operator(network.dir()));
        nodes.iter().for_each(|it| network.start(*it).unwrap());
        network.wait_ready(&nodes).await.unwrap();
        let thief = network.account();
        let freeze = format!("control freeze {}", thief.id());
        tally(network.dir(), &freeze).await.success();
        let file = |node| network.folder_path(node).join(observer::FILE);
        let is_saved = async || {
            let saved = std::fs::read(file(observer)).ok()?;
            saved.windows(32).find(|it| *it == thief.id().0).map(drop)
        };
        eventually("the observer has saved the order", is_saved).await;
        network.kill_all();
        earlier.roll_back_unnoticed();
        let others = || nodes.iter().filter(|it| **it != observer);
        others().for_each(|it| _ = std::fs::remove_file(file(*it)));
        others().for_each(|it| network.start(*it).unwrap());
        if !is_late {
            network.start(observer).unwrap();
        }
        tally(old.path(), "backup resume --force").await.success();
        if is_late {
            network.start(observer).unwrap();
        }
        let is_listed = async || {
            let rules = network.operator().rules(&[]).await.ok();
            rules.filter(|it| !it.frozen.is_empty())
        };
        eventually("the freeze is back", is_listed).await;
        let is_stopped = async || {
            let payment = thief.payment(&network.tip().await, &network.issuer(), 1);
            let call = network.submit(&payment.intent).at_least(0);
            match network.reader.client().ask(call).await {
                Ok(Outcome::Committed(_)) => panic!("the frozen account has paid"),
                answer => answer.err().filter(|it| it.cause() == Cause::Frozen),
            }
        };
        eventually("the payment is stopped", is_stopped).await;
    }
}
