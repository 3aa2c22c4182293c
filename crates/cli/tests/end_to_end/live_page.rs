use std::process::Stdio;

use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use serde_json::json;
use tally_node::Peer;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    process::{Child, Command},
};

use crate::{
    bench::{Bench, SHORT},
    harness::{Network, TALLY, eventually, turn},
};

/// Starts a program, and returns what follows `marker` in its output.
async fn start(command: &mut Command, marker: &str) -> (Child, String) {
    let mut child = command
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    loop {
        let line = lines.next_line().await.unwrap().expect("it ended early");
        if let Some((_, rest)) = line.split_once(marker) {
            let rest = rest.trim_end_matches(['.', '/']).to_owned();
            return (child, rest);
        }
    }
}

async fn serve_page(network: &Network) -> (Child, String) {
    let monitor = network.dir().join("monitor");
    network.operator().issue_monitor(&monitor).unwrap();
    start(
        Command::new(TALLY).args(["page", "--dir"]).arg(monitor),
        "http://",
    )
    .await
}

async fn ask_page(address: &str, request: &str, host: &str) -> String {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let request = format!("{request} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn the_page_finds_an_old_claim_and_an_old_payment_by_whatever_its_receipt_prints() {
    let network = Network::start_with(|_, spec| spec.block_interval_ms = 50).await;
    let (mut payer, payee) = (network.account(), network.account());
    let paid = network.pay(&mut payer, &payee, 5).await;
    network.pay(&mut payer, &payee, 6).await;
    let claim = payee.sign(network.consuming(&payee, &[&paid]).await);
    let claimed_at = network.commit(&claim).await.height();
    let (_page, address) = serve_page(&network).await;
    let (payment, id, height) = (
        paid.note.commitment(),
        paid.intent.id(),
        paid.receipt.height(),
    );
    network.wait_for_height(claimed_at + 520).await;
    let find =
        async |id| ask_page(&address, &format!("GET /api/look-up?q={id}"), "localhost").await;
    let answer = find(claim.intent.id().to_string()).await;
    assert!(
        answer.contains(&format!(r#"["committed_in_block","{claimed_at}"]"#)),
        "{answer}"
    );
    assert!(
        find("7".repeat(64))
            .await
            .contains("not found by a search of blocks 0 to")
    );
    for query in [
        format!("{payment}"),
        format!("{id}"),
        format!("{payment}+{height}"),
        format!("Valid:+5+was+paid+in+block+{height}+at+noon+Payment+id:+{payment}+Memo:+7"),
    ] {
        let answer = ask_page(
            &address,
            &format!("GET /api/look-up?q={query}"),
            "localhost",
        )
        .await;
        let place = format!(r#"["committed_in_block","{height}"]"#);
        assert!(
            answer.contains(&place) && answer.contains(&id.to_string()),
            "{answer}"
        );
    }
    network.finish().await;
}

#[tokio::test]
async fn the_page_is_read_only_and_answers_only_to_its_own_name() {
    let network = Network::start().await;
    let (_page, address) = serve_page(&network).await;
    let ask = async |request: &str, host: &str| ask_page(&address, request, host).await;
    assert!(ask("GET /", &address).await.contains("default-src 'self'"));
    assert!(
        ask("GET /api/look-up?q=0", "localhost")
            .await
            .contains("account_root")
    );
    assert!(
        ask("POST /api/overview", &address)
            .await
            .starts_with("HTTP/1.1 405")
    );
    assert!(
        ask("GET /api/overview", "example.com")
            .await
            .starts_with("HTTP/1.1 403")
    );
    network.finish().await;
}

async fn wait_for_text(browser: &Client, selector: &str, wanted: impl Fn(&str) -> bool) {
    let read = async || {
        browser
            .find(Locator::Css(selector))
            .await
            .ok()?
            .text()
            .await
            .ok()
    };
    let what = format!("{selector} shows what it should");
    eventually(&what, async || read().await.filter(|text| wanted(text))).await;
}

async fn look_up(browser: &Client, query: &str, expected: &str) {
    let field = browser.find(Locator::Id("query")).await.unwrap();
    field.clear().await.unwrap();
    field.send_keys(query).await.unwrap();
    browser
        .find(Locator::Css("#look-up button"))
        .await
        .unwrap()
        .click()
        .await
        .unwrap();
    wait_for_text(browser, "#found", |text| text.contains(expected)).await;
}

async fn use_the_page(network: &Network, browser: &Client, address: &str) {
    let (mut payer, payee) = (network.account(), network.account());
    let paid = network.pay(&mut payer, &payee, 5).await;
    browser.goto(&format!("http://{address}/")).await.unwrap();
    wait_for_text(browser, "#ready", |text| text == "9 of 9").await;
    wait_for_text(browser, "#provers", |text| text == "2").await;
    wait_for_text(browser, "#nodes", |text| text.contains("leader")).await;
    wait_for_text(browser, "#nodes", |text| text.contains("provers 2 serving")).await;
    let roles = ["provers", "gateways", "dispatchers", "replicas", "disks"];
    wait_for_text(browser, "#fullness", |text| {
        roles.iter().all(|it| text.contains(it))
    })
    .await;
    wait_for_text(browser, "#blocks", |text| text.lines().count() > 3).await;

    let is_positive = |text: &str| text.replace(',', "").parse().is_ok_and(|n: u64| n > 0);
    let figures_move = async {
        wait_for_text(browser, "#rate", is_positive).await;
        wait_for_text(browser, "#wait", is_positive).await;
        let undrawn = "return [...document.querySelectorAll('#plots path')].filter(p => !p.getAttribute('d')).length";
        // With no scaler, nothing reports joining provers.
        let drawn = async || (browser.execute(undrawn, vec![]).await.unwrap() == 1).then_some(());
        eventually("every other line of the plots is drawn", drawn).await;
    };
    let pay_on = async {
        loop {
            network.pay(&mut payer, &payee, 1).await;
        }
    };
    tokio::select! {
        () = figures_move => {}
        () = pay_on => {}
    }

    look_up(
        browser,
        &paid.receipt.height().to_string(),
        &paid.intent.id().to_string(),
    )
    .await;
    look_up(
        browser,
        &payee.address.to_string(),
        &payee.state.commitment(&payee.id()).to_string(),
    )
    .await;
    let (payment, id) = (paid.note.commitment(), paid.intent.id().to_string());
    look_up(browser, &format!("Payment id: {payment}"), &id).await;
    look_up(browser, &"09".repeat(32), "none has this id").await;
    look_up(browser, "<img src=x id=markup>", "<img src=x id=markup>").await;
    assert!(
        browser
            .find_all(Locator::Id("markup"))
            .await
            .unwrap()
            .is_empty()
    );

    network.kill(Peer::dispatcher(1));
    wait_for_text(browser, "#nodes .bad", |text| {
        text.starts_with("dispatcher-1 unreachable")
    })
    .await;
    wait_for_text(browser, "#verdict.warning", |it| it.contains("not ready (")).await;
    let run = async |script| browser.execute(script, vec![]).await.unwrap();
    let selected = run("getSelection().selectAllChildren($('blocks').rows[0].cells[4]); return `${getSelection()}`").await;
    network.kill(Peer::dispatcher(0));
    wait_for_text(browser, "#verdict.bad", |it| {
        it.contains("no dispatcher answers")
    })
    .await;
    assert_eq!(selected.as_str().unwrap().len(), 12);
    assert_eq!(run("return `${getSelection()}`").await, selected);
    network
        .wait_for_height(network.tip().await.height + 30)
        .await;
    network.start_all().await.unwrap();
    wait_for_text(browser, "#verdict.warning", |it| {
        it.contains("blocks are stretched")
    })
    .await;
    let shows_outage = |it: &str| it.contains("no dispatcher") && it.contains("work again");
    wait_for_text(browser, "#events", shows_outage).await;
    look_up(browser, selected.as_str().unwrap(), "account_root").await;

    // Its plots are drawn again each second.
    run("document.body.style.width = '360px'").await;
    let text_height = "return document.querySelector('#plots text').getBoundingClientRect().height";
    let readable = async || (run(text_height).await.as_f64()? >= 11.0).then_some(());
    eventually("the plots can be read on a phone", readable).await;
    let elsewhere = "return performance.getEntriesByType('resource').filter(r => !r.name.startsWith(location.origin)).length";
    assert_eq!(browser.execute(elsewhere, vec![]).await.unwrap(), 0);
}

async fn in_a_browser(work: impl AsyncFnOnce(&Client)) {
    let marker = "started successfully on port ";
    let (_driver, port) = start(Command::new("chromedriver").arg("--port=0"), marker).await;
    let mut flags = vec![
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
    ];
    if rustix::process::geteuid().is_root() {
        flags.push("--no-sandbox");
    }
    let options = [("goog:chromeOptions".to_owned(), json!({ "args": flags }))];
    let browser = ClientBuilder::new(HttpConnector::new())
        .capabilities(options.into_iter().collect())
        .connect(&format!("http://127.0.0.1:{port}"))
        .await
        .unwrap();
    // The browser must be closed even if an assertion fails.
    let used = std::panic::AssertUnwindSafe(work(&browser));
    let used = futures::FutureExt::catch_unwind(used).await;
    browser.close().await.unwrap();
    used.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver on PATH; .ci/run includes it"]
async fn a_browser_sees_the_network_live_and_can_look_things_up() {
    let network = Network::start().await;
    let (_page, address) = serve_page(&network).await;
    in_a_browser(async |browser| use_the_page(&network, browser, &address).await).await;
    network.finish().await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver on PATH; .ci/run includes it"]
async fn a_browser_draws_a_benchmarks_report_with_its_fault_marked() {
    let (_turn, bench) = (turn().await, Bench::new(SHORT));
    bench.measure(&[]).await;
    let url = format!("file://{}", bench.path("out/report.html").display());
    in_a_browser(async |browser| {
        browser.goto(&url).await.unwrap();
        wait_for_text(browser, "#name", |text| text.contains("<b>load")).await;
        let count = async |css| browser.find_all(Locator::Css(css)).await.unwrap().len();
        let plots = count("#plots figure").await;
        assert!(plots > 0 && count("#plots path[d^=M]").await >= plots);
        assert_eq!(count("#plots .mark").await, plots);
    })
    .await;
}
