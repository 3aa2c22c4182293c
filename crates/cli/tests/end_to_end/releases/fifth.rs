//! The data of release 0.5.0, which has a register, a notary, tiers, ruled accounts and holds.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use serde_json::Value;
use tally_cluster::Operator;
use tally_history::{NotaryStore, Settings};
use tally_node::{NodeFolder, files};
use tally_protocol::encode;
use tally_replica::rules::Uptime;

use super::Release;
use crate::{
    getting_started::Up,
    harness::{eventually, run, turn},
};

/// Every field that the release printed is still printed alike, but for the dates to come.
#[track_caller]
fn assert_still_says(now: &Value, then: &Value, place: &str) {
    match then {
        Value::Object(fields) => {
            let stays = |name: &str| name == "time_ms" || !name.ends_with("_ms");
            for (name, then) in fields.iter().filter(|it| stays(it.0)) {
                assert_still_says(&now[name], then, &format!("{place}/{name}"));
            }
        }
        Value::Array(rows) => {
            assert_eq!(now.as_array().unwrap().len(), rows.len(), "{place}: {now}");
            for (index, then) in rows.iter().enumerate() {
                assert_still_says(&now[index], then, &format!("{place}/{index}"));
            }
        }
        _ => assert_eq!(now, then, "{place}"),
    }
}

/// A replica measures an outage by its machine's uptime. So that no test depends on where and when
/// the data was made, each says which machine the replicas start on.
enum Machine {
    /// The chain clock leaps.
    Rebooted,
    /// The release has only just stopped.
    StillUp,
}

impl Release {
    fn start_on(&self, machine: Machine) {
        let read = |path| fs::read_to_string(path).unwrap();
        let boot = read("/proc/sys/kernel/random/boot_id").replace(['-', '\n'], "");
        let boot = u128::from_str_radix(&boot, 16).unwrap();
        let seconds = read("/proc/uptime");
        let seconds: u64 = seconds.split_once('.').unwrap().0.parse().unwrap();
        let uptime = Uptime {
            boot: match machine {
                Machine::Rebooted => !boot,
                Machine::StillUp => boot,
            },
            ms: seconds * 1000,
        };
        let uptime = encode(&uptime);
        for replica in 0..3 {
            let path = self.path(&format!("net/replica-{replica}/chain-clock"));
            let bytes = fs::read(&path).unwrap();
            let note = files::checked(&bytes).unwrap();
            // The uptime is its last field.
            let noted = [&note[..note.len() - uptime.len()], &uptime].concat();
            fs::write(path, files::with_checksum(noted)).unwrap();
        }
    }

    async fn guest(&self, args: &[&str]) -> Value {
        let passphrase = self.path("passphrase");
        let args = [&["--passphrase-file", &passphrase], args].concat();
        self.wallet("guest", &args).await
    }

    async fn leaps(&self) -> u32 {
        let operator = Operator::open(self.path("net").as_ref()).unwrap();
        let tip = operator.reader().unwrap().tip().await.unwrap();
        tip.clock().leaps()
    }

    async fn assert_the_books_read_as_they_did(&self) {
        for report in ["balance", "history", "holds", "limits"] {
            let read = [
                ("guest", self.guest(&[report]).await),
                ("shop", self.wallet("shop", &[report]).await),
            ];
            for (name, now) in read {
                let holds = self.printed(&format!("{name}-holds"));
                let name = format!("{name}-{report}");
                let mut then = self.printed(&name);
                // A balance names the block that it was read at, and what can be spent heeds the daily cap.
                if let Some(balance) = then.as_object_mut() {
                    balance.retain(|name, _| name != "height" && name != "spendable");
                }
                // A capture has the id, the memo and the payer that the release listed for its hold.
                for (index, row) in then.as_array_mut().into_iter().flatten().enumerate() {
                    if row["kind"] == "captured" {
                        let is_its = |it: &&Value| {
                            it["note"] == now[index]["note"] && it["captured"] == row["amount"]
                        };
                        let hold = holds.as_array().unwrap().iter().find(is_its).unwrap();
                        for (field, of_hold) in
                            [("note", "note"), ("memo", "memo"), ("address", "payer")]
                        {
                            row[field] = hold[of_hold].clone();
                        }
                    }
                }
                assert_still_says(&now, &then, &name);
            }
        }
        let policy = self.wallet("shop", &["policy", "show"]).await;
        assert_still_says(&policy, &self.printed("shop-policy"), "policy");
        let tiers = run(["tier", "show", "--json", "--dir", &self.path("net")]).await;
        assert_still_says(&tiers.json(), &self.printed("tiers"), "tiers");
    }

    async fn assert_the_old_rules_and_keys_bind(&self) {
        let (bo, file) = (self.made("bo", "address"), self.path("wrong"));
        fs::write(&file, "barley").unwrap();
        let wrong = ["--passphrase-file", &file, "balance"];
        let opened = self.try_wallet("guest", &wrong).await;
        assert!(!opened.0.status.success() && opened.stdout().contains("passphrase"));

        let passphrase = self.path("passphrase");
        let over_the_cap = ["--passphrase-file", &passphrase, "pay", &bo, "1001"];
        for (name, order, code) in [
            ("guest", &over_the_cap[..], "over_limit"),
            ("till", &["pay", &bo, "1"], "forbidden"),
        ] {
            let refused = self.try_wallet(name, order).await;
            assert!(refused.stdout().contains(code), "{}", refused.stdout());
        }

        let mandate = self.made("mandate", "hold");
        let again = ["mandate", "charge", &mandate, "20", "--key", "first-month"];
        assert_eq!(self.wallet("shop", &again).await["repeat"], true);
    }

    /// The shop owed 8 in fees. With 10 and 4 more they reach the 20 at which they are paid.
    async fn assert_the_shop_trades_on(&self) {
        let [held, mandate] = ["held", "mandate"].map(|it| self.made(it, "hold"));
        self.wallet("till", &["capture", &held, "100"]).await;
        self.guest(&["mandate", "cancel", &mandate]).await;
        let shop = self.wallet("shop", &["address"]).await;
        let shop = shop["address"].as_str().unwrap();
        self.guest(&["pay", shop, "40", "--key", "second"]).await;
        let settled = async || {
            self.wallet("shop", &["claim"]).await;
            self.guest(&["claim"]).await;
            let guest = self.guest(&["balance"]).await;
            let parts = ["balance", "held", "mandated"].map(|it| guest[it].as_u64());
            let has_its_rest = parts == [1510 + 50 + 60 - 40, 0, 0].map(Some);
            let is_paid = self.money("shop").await == [272 + 90 + 36, 0, 0];
            (has_its_rest && is_paid && self.money("collector").await == [0, 22, 0]).then_some(())
        };
        eventually("all three have their money", settled).await;

        // The next period begins where the closed one ended.
        let to = humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_secs(2));
        let (to, out) = (to.to_string(), self.path("next.csv"));
        let close = ["close-period", "--to", &to, "--out", &out];
        let closed = async || {
            let status = self.try_wallet("shop", &close).await.0.status;
            status.success().then_some(())
        };
        eventually("the period is over", closed).await;
        let rows = csv::Reader::from_path(out).unwrap().into_records();
        let changes = rows.map(|row| row.unwrap()[12].parse::<i64>().unwrap());
        assert_eq!(changes.sum::<i64>(), 398 - 200);
    }

    async fn assert_all_of_the_fifth_carries_over(&self) {
        self.assert_the_books_read_as_they_did().await;
        self.assert_the_old_rules_and_keys_bind().await;
        self.assert_the_shop_trades_on().await;
        self.assert_controls_and_all_else_carry_over().await;
    }
}

async fn unpack(machine: Machine) -> Release {
    let release = Release::unpack(5).await;
    let network = release.path("net/client.json");
    for name in ["shop", "till", "collector"] {
        release.wallet(name, &["network", &network]).await;
    }
    release.guest(&["network", &network]).await;
    release.start_on(machine);
    release
}

#[tokio::test]
async fn a_network_of_the_fifth_release_opens_pays_and_audits_after_a_restart() {
    let (_turn, release) = (turn().await, unpack(Machine::StillUp).await);
    let up = Up::start(release.path("net").as_ref()).await;
    assert_eq!(release.leaps().await, 0);
    release.assert_all_of_the_fifth_carries_over().await;
    up.ctrl_c().await;
}

#[tokio::test]
async fn a_network_of_the_fifth_release_opens_pays_and_audits_after_a_reboot() {
    let (_turn, release) = (turn().await, unpack(Machine::Rebooted).await);
    let up = Up::start(release.path("net").as_ref()).await;
    release.assert_all_of_the_fifth_carries_over().await;
    assert_eq!(release.leaps().await, 1);
    up.ctrl_c().await;
}

#[tokio::test]
async fn both_kinds_of_backup_of_the_fifth_release_bring_its_network_back() {
    let (_turn, release) = (turn().await, unpack(Machine::Rebooted).await);
    release.lose_every_disk().await;
    let up = Up::start(release.path("net").as_ref()).await;
    release.assert_all_of_the_fifth_carries_over().await;
    up.ctrl_c().await;
}

#[tokio::test]
async fn a_drill_restores_both_kinds_of_backup_of_the_fifth_release() {
    let (_turn, release) = (turn().await, Release::unpack_folders(5, "network"));
    release.drill_both_kinds_of_backup().await;
}

#[tokio::test]
async fn the_notary_of_the_fifth_release_has_its_last_payment() {
    let release = Release::unpack_folders(5, "network");
    let folder = NodeFolder::open(release.path("net/replica-0")).unwrap();
    let notary = NotaryStore::open(&folder, &Settings::of(&folder).unwrap(), None).unwrap();
    let head = notary.head().unwrap().unwrap();
    let paid_at = release.printed("last")["height"].as_u64().unwrap();
    assert!(head.tip.unwrap().height >= paid_at);
}

#[tokio::test]
async fn payments_that_only_the_fifth_releases_gateways_had_commit_once() {
    let (_turn, release) = (turn().await, Release::unpack_folders(5, "accepted"));
    let network = release.path("net/client.json");
    let accepted: Vec<u64> = serde_json::from_value(release.printed("accepted")).unwrap();
    release.wallet("bo", &["network", &network]).await;
    release.start_on(Machine::StillUp);
    let up = Up::start(release.path("net").as_ref()).await;

    // No payer's wallet has been opened yet.
    let received = async || {
        release.wallet("bo", &["claim"]).await;
        let history = release.wallet("bo", &["history"]).await;
        let rows = history.as_array().unwrap().iter();
        let mut amounts = Vec::from_iter(rows.map(|it| it["amount"].as_u64().unwrap()));
        amounts.sort_unstable();
        amounts
    };
    let all = async || Some(received().await).filter(|it| accepted.iter().all(|a| it.contains(a)));
    let before = eventually("every accepted payment has arrived", all).await;

    let bo = release.wallet("bo", &["address"]).await;
    for amount in accepted {
        let (payer, bo) = (format!("payer-{amount}"), bo["address"].as_str().unwrap());
        release.wallet(&payer, &["network", &network]).await;
        let repeat = ["pay", bo, &amount.to_string(), "--key", "accepted"];
        assert_eq!(release.wallet(&payer, &repeat).await["status"], "committed");
        assert_eq!(release.money(&payer).await, [100 - amount, 0, 0]);
    }
    assert_eq!(received().await, before);
    assert_eq!(release.audit().await["supply"], 10_000);
    up.ctrl_c().await;
}
