//! Requests, `watch`, receipts and exports.

use serde_json::{Value, json};
use tally_node::testing::Conditions;
use tally_timing::{SLOWEST_BYTES_PER_SECOND, SLOWEST_ROUND_TRIP};
use tally_wallet::{OpenWallet, Options, PaymentProof};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines},
    net::TcpStream,
    process::{Child, ChildStdout},
    time::timeout,
};

use super::{Person, Town};
use crate::harness::PATIENCE;

pub struct Watch {
    pub child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Watch {
    pub fn start(merchant: &Person, cursor: &Value) -> Self {
        let mut child = merchant.spawn(&["watch", "--cursor", &cursor.to_string()]);
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self { child, lines }
    }

    pub async fn exit(&mut self) -> std::process::ExitStatus {
        timeout(PATIENCE, self.child.wait()).await.unwrap().unwrap()
    }

    pub async fn next(&mut self) -> Value {
        let line = timeout(PATIENCE, self.lines.next_line()).await.unwrap();
        serde_json::from_str(&line.unwrap().expect("watch goes on")).unwrap()
    }
}

#[tokio::test]
async fn watch_prints_each_payment_once_across_a_crash_and_lets_a_refund_in() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    issuer
        .pay(&shop, 99, &["--key", "taken back", "--reclaim-after", "0"])
        .await;
    issuer.json(&["reclaim"]).await;
    // The same mailbox and account, but sealed to a key that the shop does not have.
    let mut unreadable: tally_kernel::Address = shop.address.parse().unwrap();
    unreadable.sealing_key = tally_protocol::SealingKey::from_secret(&[1; 32]);
    issuer
        .json(&["pay", &unreadable.to_string(), "50", "--key", "garbled"])
        .await;

    let mut watch = Watch::start(&shop, &json!(0));
    issuer
        .pay(&shop, 1, &["--memo", "order\n1", "--return-address"])
        .await;
    let first = watch.next().await;
    assert_eq!(
        (&first["memo"], &first["return_address"]),
        (&json!("order\n1"), &json!(issuer.address))
    );
    shop.pay(&issuer, 1, &["--memo", "refund"]).await;
    issuer.pay(&shop, 2, &[]).await;
    let second = watch.next().await;
    watch.child.kill().await.unwrap();
    issuer.pay(&shop, 3, &["--reclaim-after", "0"]).await;

    // The script had stored only the first cursor.
    let mut watch = Watch::start(&shop, &first["cursor"]);
    assert_eq!(watch.next().await, second);
    let third = watch.next().await;
    assert_eq!(
        (&second["amount"], &third["amount"]),
        (&json!(2), &json!(3))
    );
    let receipt = town.write(
        "receipt",
        issuer.run(&["receipt", "garbled"]).await.success(),
    );
    assert_eq!(
        shop.json(&["claim", "--receipt", &receipt]).await["amount"],
        50
    );
    let garbled = watch.next().await;
    assert_eq!(garbled["amount"], 50);
    let used = shop.run(&["claim", "--receipt", &receipt]).await;
    used.fails_with("has claimed that payment before");

    let restored = town.restore("restored", &shop).await;
    let mistyped = restored.run(&["watch", "--cursor", "999999"]).await;
    mistyped.fails_with("no payment to this account has the cursor");
    let lines = restored.run(&["watch", "--once"]).await.success();
    let lines: Vec<Value> = lines
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    assert_eq!(lines, [first, second, third, garbled]);
    town.network.finish().await;
}

impl Town {
    /// Pays 50 with a return address, sealed so that `payee` cannot read it. Returns the receipt's path.
    pub(super) async fn wrongly_sealed(&self, payer: &Person, payee: &Person) -> String {
        let mut unreadable: tally_kernel::Address = payee.address.parse().unwrap();
        unreadable.sealing_key = tally_protocol::SealingKey::from_secret(&[1; 32]);
        let to = unreadable.to_string();
        let pay = ["pay", &to, "50", "--key", "garbled", "--return-address"];
        payer.json(&pay).await;
        self.write(
            "receipt",
            payer.run(&["receipt", "garbled"]).await.success(),
        )
    }

    /// Claims such a payment as 71001ba does, so that other devices cannot read it.
    pub(super) async fn claim_without_marks(&self, payer: &Person, payee: &Person) {
        let receipt = std::fs::read_to_string(self.wrongly_sealed(payer, payee).await).unwrap();
        let alone = Options {
            alone: true,
            ..Options::default()
        };
        let open = OpenWallet::open(&payee.file, alone).await.unwrap();
        let receipt = PaymentProof::from_json(&receipt).unwrap();
        open.claim_receipt(&receipt).await.unwrap();
        open.close().await;
    }
}

#[tokio::test]
async fn another_device_lists_and_refunds_a_wrongly_sealed_note_without_watching() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    let till = town.restore("till", &shop).await;
    let tablet = town.restore("tablet", &shop).await;
    let receipt = town.wrongly_sealed(&issuer, &shop).await;
    shop.json(&["claim", "--receipt", &receipt]).await;

    let statement = async || till.run(&["history", "--csv"]).await.success();
    let first = statement().await;
    let printed = till.run(&["watch", "--once"]).await.success();
    assert_eq!(statement().await, first);
    let last: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    let note = last["note"].as_str().unwrap();
    tablet.json(&["refund", note, "5"]).await;
    town.network.finish().await;
}

#[tokio::test]
async fn every_device_prints_a_wrongly_sealed_note_that_one_has_claimed() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let till = town.restore("till", &shop).await;
    let mut unreadable: tally_kernel::Address = shop.address.parse().unwrap();
    unreadable.sealing_key = tally_protocol::SealingKey::from_secret(&[1; 32]);
    let to = unreadable.to_string();
    // The first opens the account, and the second fills its claim's record.
    for (key, memo) in [("first", "tea".to_owned()), ("long", "x".repeat(100))] {
        let pay = ["pay", &to, "50", "--key", key, "--memo", &memo];
        issuer.json(&pay).await;
        let receipt = town.write("receipt", issuer.run(&["receipt", key]).await.success());
        shop.json(&["claim", "--receipt", &receipt]).await;
        let printed = till.run(&["watch", "--once"]).await.success();
        assert!(printed.contains(&memo), "it printed {printed:?}");
    }
    let printed = shop.run(&["watch", "--once"]).await.success();
    assert_eq!(printed.lines().count(), 2);
    let restored = town.restore("restored", &shop).await;
    assert_eq!(restored.run(&["watch", "--once"]).await.success(), printed);
    for device in [&shop, &till, &restored] {
        assert_eq!(device.money().await, [100, 0, 0]);
        assert_eq!(device.json(&["history"]).await.as_array().unwrap().len(), 2);
    }
    town.network.finish().await;
}

#[tokio::test]
async fn watch_and_the_statement_go_on_past_a_note_that_only_another_device_could_read() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let till = town.restore("till", &shop).await;
    let mut unreadable: tally_kernel::Address = shop.address.parse().unwrap();
    unreadable.sealing_key = tally_protocol::SealingKey::from_secret(&[1; 32]);
    let pay = ["pay", &unreadable.to_string(), "50", "--key", "garbled"];
    issuer.json(&pay).await;
    let receipt = issuer.run(&["receipt", "garbled"]).await.success();
    // Like an earlier release, it voids no marks.
    let alone = Options {
        alone: true,
        ..Options::default()
    };
    let open = OpenWallet::open(&shop.file, alone).await.unwrap();
    let receipt = PaymentProof::from_json(&receipt).unwrap();
    open.claim_receipt(&receipt).await.unwrap();
    open.close().await;
    issuer.pay(&shop, 7, &[]).await;

    for device in [&till, &town.restore("restored", &shop).await] {
        let printed = device.run(&["watch", "--once"]).await.success();
        assert!(printed.contains(r#""amount":7"#), "it printed {printed:?}");
        let csv = device.run(&["history", "--csv"]).await.success();
        let rows = csv::Reader::from_reader(csv.as_bytes()).into_records();
        let changes: Vec<_> = rows.map(|row| row.unwrap()[4].to_owned()).collect();
        assert_eq!(changes, ["50", "7"]);
    }
    town.network.finish().await;
}

#[tokio::test]
async fn a_request_is_paid_once_and_its_receipt_convinces_a_stranger_offline() {
    let (town, issuer) = Town::start().await;
    let (shop, memo) = (town.person("shop").await, "=HYPERLINK(\"x\");@A1 \u{1b}[2J");
    let drawn = shop
        .run(&["request", "250", "--memo", memo])
        .await
        .success();
    let (drawing, uri) = drawn.trim_end().rsplit_once('\n').unwrap();
    assert_eq!(scan(drawing), uri);
    issuer
        .run(&["pay", uri, "25"])
        .await
        .fails_with("asks for 250");
    let ann = town.person("ann").await;
    ann.run(&["pay", uri]).await.fails_with("overdraft");
    issuer.pay(&ann, 500, &[]).await;
    let paid = ann.json(&["pay", uri, "--again"]).await;
    for device in [&ann, &town.restore("tablet", &ann).await] {
        let (code, answer) = device.refusal(&["pay", uri]).await;
        assert_eq!((code, &answer["key"]), (5, &paid["key"]));
    }

    shop.json(&["claim"]).await;
    let csv = shop.run(&["history", "--csv"]).await.success();
    let rows: Vec<_> = csv::Reader::from_reader(csv.as_bytes())
        .into_records()
        .flatten()
        .collect();
    assert_eq!(
        (rows.len(), &rows[0][4], &rows[0][7]),
        (1, "250", "'=HYPERLINK(\"x\");'@A1 \u{1b}[2J")
    );
    assert!(!shop.run(&["history"]).await.success().contains('\u{1b}'));

    let receipt = ann
        .run(&["receipt", paid["key"].as_str().unwrap()])
        .await
        .json();
    town.network.tally(&["audit"]).await.success();
    town.network.kill_all();
    let verify = async |receipt: &Value, to: &Person| {
        // As PowerShell's `>` saves it.
        let text = format!("\u{feff}{receipt}");
        let utf16: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        let file = town.write("receipt", utf16);
        town.network
            .tally(&[
                "receipt",
                "verify",
                &file,
                "--to",
                &to.address,
                "--json",
                "--offline",
            ])
            .await
    };
    let proved = verify(&receipt, &shop).await.json();
    assert_eq!(
        (&proved["amount"], &proved["memo"]),
        (&json!(250), &json!(memo))
    );
    verify(&receipt, &issuer)
        .await
        .fails_with("another address");
    // The note's amount, the intent's nonce and the header's parent.
    for (part, byte, cause) in [
        ("note", 32, "did not make"),
        ("statement", 37, "not for this"),
        ("receipt", 40, "not attested"),
    ] {
        let mut hex = receipt[part].as_str().unwrap().to_owned();
        let digit = if &hex[2 * byte..][..1] == "1" {
            "2"
        } else {
            "1"
        };
        hex.replace_range(2 * byte..=2 * byte, digit);
        let mut forged = receipt.clone();
        forged[part] = hex.into();
        verify(&forged, &shop).await.fails_with(cause);
    }
}

/// Reads a QR code that is drawn in half blocks, light on dark.
fn scan(drawing: &str) -> String {
    const PIXELS: usize = 4;
    let rows: Vec<Vec<char>> = drawing.lines().map(|line| line.chars().collect()).collect();
    let light = |x: usize, y: usize| {
        let half = if (y / PIXELS).is_multiple_of(2) {
            '\u{2580}'
        } else {
            '\u{2584}'
        };
        let cell = rows[y / PIXELS / 2][x / PIXELS];
        if cell == '\u{2588}' || cell == half {
            255
        } else {
            0
        }
    };
    let side = rows[0].len() * PIXELS;
    let mut image = rqrr::PreparedImage::prepare_from_greyscale(side, side, light);
    image.detect_grids()[0].decode().unwrap().1
}

#[tokio::test]
async fn watch_steps_aside_while_nobody_reads_its_output() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let row = |n| format!("{},1,{n:x>130}\n", shop.address);
    let rows = String::from_iter((0..300).map(row));
    let file = town.write("rows.csv", format!("address,amount,memo\n{rows}"));
    issuer.json(&["payout", &file]).await;
    shop.json(&["claim"]).await;
    for command in [&["watch", "--once"][..], &["watch"]] {
        let mut child = shop.spawn(command);
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut watch = Watch { child, lines };
        let mut cursors = vec![watch.next().await["cursor"].as_u64()];
        shop.pay(&issuer, 1, &[]).await;
        while cursors.len() < 300 {
            cursors.push(watch.next().await["cursor"].as_u64());
        }
        assert!(cursors.is_sorted_by(|a, b| a < b));
    }
    town.network.finish().await;
}

#[tokio::test]
async fn a_tills_own_key_is_not_taken_for_a_payrolls_row_and_its_own_row_is() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    issuer.pay(&ann, 1, &["--key", "order:1"]).await;
    let [first, edited] = [777, 778].map(|amount| {
        let sheet = format!("address,amount\n{},{amount}\n", ann.address);
        town.write(&format!("{amount}.csv"), sheet)
    });
    issuer.json(&["payout", &first]).await;
    issuer.refusal(&["payout", &edited]).await;
    assert_eq!(ann.money().await, [0, 778, 0]);
}

#[tokio::test]
async fn watch_steps_aside_in_an_outage() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 5).await;
    let mut watch = Watch::start(&shop, &json!(0));
    watch.next().await;
    town.network.kill_all();
    let pay = ["pay", &issuer.address, "1", "--key", "k", "--timeout", "1"];
    assert_eq!(shop.refusal(&pay).await.0, 3);
    // So that `watch` has the wallet again.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(shop.refusal(&["cancel", "k", "--timeout", "1"]).await.0, 3);
}

#[tokio::test]
async fn watch_prints_on_a_slow_link_while_others_keep_wanting_the_wallet() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 5).await;
    let conditions = Conditions {
        round_trip: SLOWEST_ROUND_TRIP,
        ..Conditions::default()
    };
    let _link = town.link(&shop, conditions).await;
    shop.json(&["balance"]).await;
    assert_eq!(first_line_beside_other_commands(&shop).await["amount"], 5);
}

#[tokio::test]
async fn watch_waits_for_a_page_that_is_coming_in_while_others_keep_wanting_the_wallet() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 5).await;
    let rows = format!("{},1\n", shop.address).repeat(200);
    let payroll = town.write("payroll.csv", format!("address,amount\n{rows}"));
    issuer.json(&["payout", &payroll]).await;
    let conditions = Conditions {
        bytes_per_second: Some(SLOWEST_BYTES_PER_SECOND as u32),
        ..Conditions::default()
    };
    let _link = town.link(&shop, conditions).await;
    assert_eq!(first_line_beside_other_commands(&shop).await["amount"], 5);
}

#[tokio::test]
async fn watch_finishes_a_slow_claim_while_others_keep_wanting_the_wallet() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let rows = format!("{},1\n", shop.address).repeat(300);
    let payroll = town.write("payroll.csv", format!("address,amount\n{rows}"));
    issuer.json(&["payout", &payroll]).await;
    assert_eq!(shop.money().await, [0, 300, 0]);
    let conditions = Conditions {
        bytes_per_second: Some(2 * SLOWEST_BYTES_PER_SECOND as u32),
        ..Conditions::default()
    };
    let _link = town.link(&shop, conditions).await;
    assert_eq!(first_line_beside_other_commands(&shop).await["amount"], 1);
}

#[tokio::test]
async fn watch_waits_for_a_page_that_comes_in_bursts_while_others_keep_wanting_the_wallet() {
    let (town, issuer) = Town::start().await;
    let shop = town.person("shop").await;
    let rows = format!("{},1\n", shop.address).repeat(300);
    let payroll = town.write("payroll.csv", format!("address,amount\n{rows}"));
    issuer.json(&["payout", &payroll]).await;
    let (listener, address) = tally_node::testing::loopback_listener();
    let gateway = town.network.client_file().gateways.remove(0);
    town.reach_at(&shop, address).await;
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(relay_in_bursts(near, gateway.clone()));
        }
    });
    assert_eq!(first_line_beside_other_commands(&shop).await["amount"], 1);
}

/// Holds back each piece of a reply for as long as it takes to cross the slowest link.
async fn relay_in_bursts(mut near: TcpStream, gateway: String) -> std::io::Result<()> {
    let mut far = TcpStream::connect(gateway).await?;
    let ((mut calls, mut back), (mut replies, mut forth)) = (near.split(), far.split());
    let down = async {
        let mut piece = vec![0; 1 << 16];
        while let length @ 1.. = replies.read(&mut piece).await? {
            let ms = 1000 * length as u64 / SLOWEST_BYTES_PER_SECOND;
            tokio::time::sleep(std::time::Duration::from_millis(ms)).await;
            back.write_all(&piece[..length]).await?;
        }
        Ok(())
    };
    tokio::select! {
        sent = tokio::io::copy(&mut calls, &mut forth) => sent.map(drop),
        ended = down => ended,
    }
}

async fn first_line_beside_other_commands(shop: &Person) -> Value {
    let mut watch = Watch::start(shop, &json!(0));
    let others = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            shop.open().await.close().await;
        }
    };
    tokio::select! {
        never = others => never,
        line = watch.next() => line,
    }
}

#[tokio::test]
async fn watch_fetches_an_unseen_claim_through_the_one_gateway_that_is_up() {
    let (town, issuer) = Town::start().await;
    let till = town.person("till").await;
    let tablet = town.restore("tablet", &till).await;
    // To the till, this is as a note that its gateway leaves out.
    let mut unseen: tally_kernel::Address = till.address.parse().unwrap();
    unseen.tag.0[0] ^= 1;
    let pay = ["pay", &unseen.to_string(), "700", "--key", "k"];
    issuer.json(&pay).await;
    let receipt = town.write("receipt", issuer.run(&["receipt", "k"]).await.success());
    tablet.json(&["claim", "--receipt", &receipt]).await;
    issuer.pay(&till, 5, &[]).await;
    let gateways = town.network.nodes_of(tally_node::Role::Gateway);
    gateways[1..].iter().for_each(|it| town.network.kill(*it));
    let mut watch = Watch::start(&till, &json!(0));
    for amount in [700, 5] {
        assert_eq!(watch.next().await["amount"], amount);
    }
}

#[tokio::test]
async fn a_note_that_an_earlier_release_spelt_out_in_voided_keys_is_read_by_another_device() {
    let (town, issuer) = Town::start().await;
    let shop = town.funded(&issuer, "shop", 10).await;
    town.claim_without_marks(&issuer, &shop).await;
    let paid = tally_wallet::Book::open(&issuer.file)
        .unwrap()
        .fate(&"garbled".parse().unwrap());
    let Ok(Some(tally_wallet::Fate::Committed(commit))) = paid else {
        panic!("{paid:?}")
    };
    let note = commit.note.unwrap();
    // It is the chain's second note. An overdraft voids its key.
    let bytes = tally_protocol::encode(&note);
    for (index, part) in bytes[32..].chunks(22).enumerate() {
        let digits = String::from_iter(part.iter().map(|it| format!("{it:02x}")));
        let mark = format!("note mark 1 {:.6}{index:02}{digits}", note.commitment());
        shop.refusal(&["pay", &issuer.address, "999", "--key", &mark])
            .await;
    }
    let till = town.restore("till", &shop).await;
    let printed = till.run(&["watch", "--once"]).await.success();
    assert!(printed.contains(&note.commitment().to_string()) && printed.contains(&issuer.address));
    town.network.finish().await;
}
