use serde_json::json;
use tally_node::Peer;

use crate::harness::{Network, eventually};

#[tokio::test]
async fn blocks_accounts_and_nullifiers_are_shown_present_and_absent() {
    let network = Network::start().await;
    let (mut payer, payee) = (network.account(), network.account());
    let paid = network.pay(&mut payer, &payee, 25).await;
    let show = async |what, which: String| network.tally(&[what, &which, "--json"]).await;
    let claim = payee.sign(network.consuming(&payee, &[&paid]).await);
    let nullifier = claim.intent.nullifiers().next().unwrap().to_string();
    assert_eq!(
        show("nullifier", nullifier.clone()).await.json()["spent"],
        false
    );
    let claimed_at = network.commit(&claim).await.height();
    // Each command is a new client, which may ask a replica that is one block behind.
    network.wait_for_height(claimed_at + 4).await;
    assert_eq!(
        show("nullifier", nullifier).await.json()["spent_at_height"],
        claimed_at
    );

    let block = show("block", paid.receipt.height().to_string())
        .await
        .json();
    assert_eq!(block["transactions"][0]["id"], json!(paid.intent.id()));
    assert_eq!(
        block["transactions"][0]["notes"],
        json!([paid.note.commitment()])
    );
    assert_eq!(
        show("block", "0".into()).await.json()["hash"],
        json!(network.genesis().header().hash())
    );
    show("block", "999999".into())
        .await
        .fails_with("no block 999999 yet");

    let account = show("account", payer.address.to_string()).await.json();
    assert_eq!(
        account["state"]["commitment"],
        json!(payer.state.commitment(&payer.id()))
    );
    assert_eq!(
        show("account", "07".repeat(32)).await.json()["exists"],
        false
    );
    let mut mistyped = payer.address.to_string();
    mistyped.replace_range(20..21, if &mistyped[20..21] == "q" { "p" } else { "q" });
    show("account", mistyped).await.fails_with("mistyped");
    network.finish().await;
}

#[tokio::test]
async fn status_says_whom_a_restarted_replica_waits_for() {
    let network = Network::start().await;
    network.tally(&["status", "--wait", "60"]).await.success();
    network.kill(Peer::replica(2));
    network.kill(Peer::replica(0));
    network.start(Peer::replica(0)).unwrap();
    eventually("replica-0 says that it waits for replica-2", async || {
        let status = network.tally(&["status"]).await;
        let table = status.stdout();
        let row = |name| table.lines().find(|line| line.starts_with(name)).unwrap();
        status.fails_with("not ready");
        assert!(row("replica-2").contains("unreachable"), "{table}");
        row("replica-0")
            .ends_with("waiting for replica-2")
            .then_some(())
    })
    .await;

    network.start(Peer::replica(2)).unwrap();
    network.tally(&["status", "--wait", "60"]).await.success();
    network.finish().await;
}
