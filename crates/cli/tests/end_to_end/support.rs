//! What support and an on-call engineer do with a monitor's folder.

use axum::{Router, body::Bytes, routing::post};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use prost::Message;
use tally_node::Peer;
use tokio::{net::TcpListener, process::Command, sync::mpsc::unbounded_channel};

use crate::harness::{Network, TALLY, eventually, run, text};

#[tokio::test]
async fn a_monitor_finds_whatever_the_product_prints_while_a_replica_is_down() {
    let network = Network::start().await;
    let (mut payer, payee) = (network.account(), network.account());
    let paid = network.pay(&mut payer, &payee, 5).await;
    let claim = payee.sign(network.consuming(&payee, &[&paid]).await);
    let claimed_at = network.commit(&claim).await.height();
    let monitor = network.dir().join("monitor");
    network.operator().issue_monitor(&monitor).unwrap();
    network.kill(Peer::replica(1));

    let find = async |what: &str| run(["find", what, "--json", "--dir", text(&monitor)]).await;
    let (payment, id) = (
        paid.note.commitment().to_string(),
        paid.intent.id().to_string(),
    );
    for what in [&payment, &id, &payment[..12]] {
        let found = find(what).await.json();
        assert_eq!(found["committed_in_block"], paid.receipt.height());
        assert_eq!(found["id"], id);
    }
    let block = find(&claimed_at.to_string()).await.json();
    assert_eq!(
        find(block["hash"].as_str().unwrap()).await.json()["height"],
        claimed_at
    );
    let nullifier = block["transactions"][0]["nullifiers"][0].as_str().unwrap();
    assert_eq!(find(nullifier).await.json()["spent_at_height"], claimed_at);
    (find(&"7".repeat(64)).await).fails_with("not found by a search of blocks 0 to");
    network.start(Peer::replica(1)).unwrap();
    network.finish().await;
}

#[tokio::test]
async fn an_account_shows_its_freeze_and_its_latest_transactions() {
    let network = Network::start().await;
    let (mut payer, payee) = (network.account(), network.account());
    let mut ids = Vec::new();
    for amount in 1..=4 {
        ids.insert(
            0,
            network
                .pay(&mut payer, &payee, amount)
                .await
                .intent
                .id()
                .to_string(),
        );
    }
    let (monitor, payer) = (network.dir().join("monitor"), payer.id().to_string());
    network.operator().issue_monitor(&monitor).unwrap();
    let as_monitor = async |args: &[&str]| run([args, &["--dir", text(&monitor)]].concat()).await;
    for (asked, shown) in [("0", 0), ("3", 3), ("10", 4)] {
        let account = network
            .tally(&["account", &payer, "--json", "--latest", asked])
            .await
            .json();
        let listed = account["transactions"].as_array().unwrap().iter();
        assert_eq!(
            Vec::from_iter(listed.map(|it| it["id"].as_str().unwrap())),
            ids[..shown]
        );
    }

    as_monitor(&["control", "freeze", &payer])
        .await
        .fails_with("operator's folder");
    network
        .tally(&["control", "freeze", &payer])
        .await
        .success();
    assert_eq!(
        as_monitor(&["control", "show", "--json"]).await.json()["frozen"][0],
        payer
    );
    let shows = async |account: &str, control: &str| {
        let read = async || network.tally(&["account", account, "--json"]).await.json();
        eventually(control, async || {
            (read().await["control"] == control).then_some(())
        })
        .await;
    };
    shows(&payer, "frozen").await;
    let newcomer = "07".repeat(32);
    network.tally(&["control", "permits", "on"]).await.success();
    shows(&newcomer, "needs_permit").await;
    network
        .tally(&["control", "permit", &newcomer])
        .await
        .success();
    shows(&newcomer, "may_open").await;
    network.finish().await;
}

#[tokio::test]
async fn a_slow_payment_leaves_a_trace_that_says_where_it_waited_and_names_no_account() {
    let (spans, mut collected) = unbounded_channel();
    let collect = move |body: Bytes| {
        let sent = ExportTraceServiceRequest::decode(body)
            .unwrap()
            .resource_spans;
        let scopes = sent.into_iter().flat_map(|it| it.scope_spans);
        scopes
            .flat_map(|it| it.spans)
            .for_each(|it| _ = spans.send(it));
        async {}
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, Router::new().route("/v1/traces", post(collect))).into_future(),
    );

    let network = Network::start_with(|shape, _| (shape.gateways, shape.provers) = (1, 1)).await;
    let (mut payer, payee) = (network.account(), network.account());
    network.kill(Peer::gateway(0));
    let mut gateway = Command::new(TALLY);
    gateway
        .args(["gateway", "--dir"])
        .arg(network.folder_path(Peer::gateway(0)));
    gateway
        .env("OTEL_BSP_SCHEDULE_DELAY", "100")
        .kill_on_drop(true);
    let mistyped = gateway
        .env("OTEL_EXPORTER_OTLP_ENDPOINT", &url["http://".len()..])
        .output();
    let refusal = String::from_utf8(mistyped.await.unwrap().stderr).unwrap();
    assert!(refusal.contains("must be a URL"), "{refusal}");
    let _gateway = gateway
        .env("OTEL_EXPORTER_OTLP_ENDPOINT", url)
        .spawn()
        .unwrap();
    network.tally(&["status", "--wait", "60"]).await.success();

    network.kill(Peer::prover(0));
    let mend_the_pool = async {
        let has_job = async || {
            let metrics = network.operator().metrics(Peer::gateway(0)).await.ok()?;
            (tally_cluster::Reading::parse(&metrics).get("gateway_jobs")? >= 1.0).then_some(())
        };
        eventually("the payment has come", has_job).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        network.start(Peer::prover(0)).unwrap();
    };
    let (paid, ()) = tokio::join!(network.pay(&mut payer, &payee, 5), mend_the_pool);
    let mut trace = Vec::new();
    while trace.len() < 4 {
        trace.push(eventually("a span comes", async || collected.try_recv().ok()).await);
    }
    assert_eq!(
        Vec::from_iter(trace.iter().map(|it| &it.name)),
        ["pool", "batch", "commit", "payment"]
    );
    assert!(
        trace[..3]
            .iter()
            .all(|it| it.parent_span_id == trace[3].span_id)
    );
    assert!(trace[0].end_time_unix_nano - trace[0].start_time_unix_nano >= 1_000_000_000);
    let keys = Vec::from_iter(trace.iter().flat_map(|it| &it.attributes).map(|it| &it.key));
    assert_eq!(
        keys,
        [
            "tally.transaction",
            "tally.block",
            "tally.slow",
            "tally.payment"
        ]
    );
    assert!(format!("{trace:?}").contains(&paid.note.commitment().to_string()));
}
