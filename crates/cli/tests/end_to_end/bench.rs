//! The benchmarks, on loads that two busy cores can carry.

mod bulk;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tally_bench::Accounts;
use tally_cluster::{LocalCluster, NetworkSpec, Shape};
use tally_node::{ProveMode, ProverConfig, Role};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

use crate::harness::{Ran, TALLY, run, text, turn};

const LOAD: &str = "
    wallets = 1400
    payee_skew = [[0, 2, 0.2]]
    rtt_ms = [20, 60]
    reads_per_payment = 1
    slots_per_prover = 8
";

/// The shortest run with races and a fault.
pub const SHORT: &str = r#"
    rate = [[0, 40], [6, 40]]
    give_up_s = 10
    device_race_share = 0.1
    reclaim_race_share = 0.1
    duplicate_share = 0.1
    forged_share = 0.1
    provers = [5, 5, 5]
    fault = [{ at_s = 2, role = "leader", action = "kill", for_s = 1 }]
"#;
/// A report must show this name as text.
const FILE: &str = "<b>load.toml";

type Row = BTreeMap<String, String>;

pub struct Bench {
    dir: TempDir,
}

impl Bench {
    pub fn new(keys: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(FILE), format!("{LOAD}{keys}")).unwrap();
        Self { dir }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub async fn run(&self, options: &[&str]) -> Ran {
        let (file, out) = (self.path(FILE), self.path("out"));
        run([&["bench", text(&file), "--out", text(&out)], options].concat()).await
    }

    /// On a busy machine the generator runs late. The command must then fail for that alone.
    pub async fn measure(&self, options: &[&str]) {
        let ran = self.run(options).await;
        if String::from_utf8_lossy(&ran.0.stderr).contains("the audit found violations") {
            let (audit, late) = (self.read("audit.json"), self.read("unresolved.csv"));
            panic!("the audit found violations:\n{audit}{late}{}", ran.stdout());
        }
        if self.path("out/summary.json").exists() && self.json("summary.json")["valid"] == false {
            ran.fails_with("this run measures nothing");
        } else {
            ran.success();
        }
    }

    /// A network for `--cluster`.
    async fn start_cluster(&self) -> LocalCluster {
        let (accounts, dir) = (Accounts::generate(), self.path("network"));
        let spec = NetworkSpec {
            allow_timer_proofs: true,
            prover: ProverConfig {
                slots: 8,
                mode: ProveMode::Hold,
            },
            funded: Some(accounts.funded(1400)),
            ..NetworkSpec::default()
        };
        let cluster = LocalCluster::create(Path::new(TALLY), &dir, Shape::default(), spec).unwrap();
        accounts.save(cluster.operator()).unwrap();
        cluster.start_all().await.unwrap();
        cluster
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path("out").join(name)).unwrap()
    }

    fn json(&self, name: &str) -> Value {
        serde_json::from_str(&self.read(name)).unwrap()
    }

    fn table(&self, name: &str) -> Vec<Row> {
        let text = self.read(name);
        csv::Reader::from_reader(text.as_bytes())
            .deserialize()
            .map(Result::unwrap)
            .collect()
    }

    /// Returns the payments, each of which was paid, and claimed if that fell due.
    fn assert_clean_and_all_paid(&self) -> Vec<Row> {
        let violations = &self.json("audit.json")["violations"];
        let counts: Vec<_> = violations.as_object().unwrap().values().cloned().collect();
        assert_eq!(counts, vec![Value::from(0); 12], "{violations}");
        let payments = self.table("payments.csv");
        assert!(payments.len() > 50);
        for row in &payments {
            assert!(
                !row["receipt_ms"].is_empty() && row["in_ledger"] == "1",
                "{row:?}"
            );
            let claimed = !row["claim_receipt_ms"].is_empty() && !row["consumed_by"].is_empty();
            assert!(claimed || row["claim_due_ms"].is_empty(), "{row:?}");
        }
        payments
    }
}

#[tokio::test]
async fn races_drops_replays_and_forgeries_leave_every_payment_paid_once() {
    let _turn = turn().await;
    let bench = Bench::new(
        "
        rate = [[0, 20], [8, 20]]
        give_up_s = 25
        bursts = [[1, 900, 30, 0]]
        claim = [[0.8, 0, 1]]
        respend_share = 0.2
        self_prove = [0.2, 300, 600]
        drop = [0.1, 0.2, 1]
        impatient = [0.2, 200]
        device_race_share = 0.1
        reclaim_race_share = 0.1
        duplicate_share = 0.2
        forged_share = 0.2
        stale_share = 0.1
        provers = [2, 2, 2]
        cold_share = 0.2
        listening = 50
        ",
    );
    bench.measure(&[]).await;

    let payments = bench.assert_clean_and_all_paid();
    for (column, values) in [
        ("kind", &["rate", "burst", "respend", "second_device"][..]),
        (
            "flags",
            &[
                "can_self_prove",
                "dropped",
                "impatient",
                "device_race",
                "reclaim_race",
                "cold",
            ],
        ),
    ] {
        for value in values {
            assert!(
                payments.iter().any(|row| row[column].contains(value)),
                "no {value}"
            );
        }
    }
    let audit = bench.json("audit.json");
    assert!(audit["forged_sent"].as_u64() >= Some(6) && audit["stale_sent"].as_u64() > Some(0));
    let header = |name| bench.read(name).lines().next().unwrap().to_owned();
    assert_eq!(
        header("payments.csv"),
        "kind,payer,payee,flags,tap_ms,receipt_ms,failed_ms,attempts,in_ledger,claim_flags,\
         claim_due_ms,claim_receipt_ms,consumed_by,noticed_ms"
    );
    assert_eq!(
        header("seconds.csv"),
        "second,provers_serving,provers_joining,pool_proofs,pool_committed,committed,refusals,\
         expiries,reads_served,reads_failed,heights,generator_late_ms,memory_mb,prover_cpu_ms,\
         server_cpu_ms"
    );
    assert_eq!(bench.table("seconds.csv").len(), 33);
}

#[tokio::test]
async fn every_kind_of_fault_costs_no_payment() {
    let _turn = turn().await;
    let bench = Bench::new(
        r#"
        rate = [[0, 15], [24, 15]]
        give_up_s = 20
        provers = [4, 4, 4]
        fault = [
          { at_s = 1, role = "leader", action = "kill", for_s = 1 },
          { at_s = 2, role = "provers", action = "kill", share = 0.3, for_s = 2 },
          { at_s = 3, role = "front_door", action = "pause", for_s = 2 },
          { at_s = 6, role = "leader", action = "partition", for_s = 2 },
          { at_s = 7, role = "coordinator", action = "partition", for_s = 2 },
          { at_s = 11, role = "leader", action = "wipe_disk", for_s = 1 },
          { at_s = 13, role = "front_door", action = "old_disk", for_s = 1 },
          { at_s = 18, role = "follower", action = "old_disk", for_s = 1 },
          { at_s = 23, role = "leader", action = "pause" },
        ]
        "#,
    );
    // With 5, a slow machine's overlapping faults still leave a majority.
    bench.measure(&["--replicas", "5"]).await;

    bench.assert_clean_and_all_paid();
    let faults = bench.json("summary.json")["faults"]
        .as_array()
        .unwrap()
        .clone();
    assert_eq!(faults.len(), 9);
    assert!(bench.read("report.html").contains("kill leader"));
    assert!(
        faults
            .iter()
            .all(|fault| !fault["hit"].as_str().unwrap().starts_with("nothing"))
    );
    let seconds = bench.table("seconds.csv");
    assert!(
        seconds
            .iter()
            .any(|second| second["provers_serving"] == "2")
    );
    assert!(
        seconds.last().unwrap()["heights"]
            .split('+')
            .any(|height| height == "0")
    );
}

#[tokio::test]
async fn slow_machines_and_half_cut_links_cost_no_payment() {
    let _turn = turn().await;
    let bench = Bench::new(
        r#"
        rate = [[0, 15], [14, 15]]
        give_up_s = 20
        provers = [4, 4, 4]
        fault = [
          { at_s = 1, role = "leader", action = "slow", for_s = 2 },
          { at_s = 1, role = "provers", action = "slow_link", share = 0.5, for_s = 3 },
          { at_s = 4, role = "front_door", action = "cut_from_leader", for_s = 2 },
          { at_s = 5, role = "provers", action = "slow", share = 0.5, for_s = 2 },
          { at_s = 7, role = "leader", action = "slow_link", for_s = 2 },
          { at_s = 8, role = "coordinator", action = "slow_link", for_s = 2 },
          { at_s = 10, role = "follower", action = "cut_from_leader", for_s = 2 },
          { at_s = 12, role = "front_door", action = "slow" },
        ]
        "#,
    );
    bench.measure(&[]).await;

    bench.assert_clean_and_all_paid();
    let summary = bench.json("summary.json");
    let faults = summary["faults"].as_array().unwrap();
    let missed = |fault: &Value| fault["hit"].as_str().unwrap().starts_with("nothing");
    assert!(faults.len() == 8 && !faults.iter().any(missed), "{summary}");
}

#[tokio::test]
async fn cold_phones_pay_for_their_round_trips_and_listeners_are_told_of_every_note() {
    let _turn = turn().await;
    let bench = Bench::new(
        "
        rate = [[0, 20], [5, 20]]
        give_up_s = 15
        claim = []
        cold_share = 0.5
        listening = 200
        provers = [4, 4, 4]
        ",
    );
    bench.measure(&["--set", "rtt_ms=[300,300]"]).await;

    let number = |row: &Row, column: &str| row[column].parse::<u32>().unwrap();
    let (mut cold, mut told) = (0, 0);
    for row in bench.assert_clean_and_all_paid() {
        let listens = (1000..1200).contains(&number(&row, "payee"));
        let is_noticed = !row["noticed_ms"].is_empty();
        match number(&row, "payee") {
            ..1000 => assert!(is_noticed || row["claim_due_ms"].is_empty(), "{row:?}"),
            _ => assert_eq!(is_noticed, listens, "{row:?}"),
        }
        assert!(!listens || row["claim_flags"].is_empty(), "{row:?}");
        // No phone can beat one round trip and a proof.
        assert!(number(&row, "receipt_ms") >= number(&row, "tap_ms") + 500);
        cold += u32::from(row["flags"] == "cold");
        told += u32::from(listens);
    }
    assert!(cold > 10 && told > 10);
    // Without datagrams, TCP takes a round trip before the payment can ride in the TLS hello.
    bench
        .measure(&["--set", "rtt_ms=[300,300]", "--block-udp"])
        .await;
    bench.assert_clean_and_all_paid();
    assert!(bench.json("summary.json")["cold"]["p50_ms"].as_f64() >= Some(2.0 * 300.0 + 200.0));
}

#[tokio::test]
async fn a_slow_link_delays_both_of_a_provers_links() {
    let _turn = turn().await;
    let bench = Bench::new(
        r#"
        rate = [[0, 15], [6, 15]]
        give_up_s = 15
        provers = [4, 4, 4]
        fault = [{ at_s = 0, role = "provers", action = "slow_link" }]
        "#,
    );
    bench.measure(&[]).await;

    let number = |row: &Row, column: &str| row[column].parse::<u32>().unwrap();
    for row in bench.assert_clean_and_all_paid() {
        let (tap, receipt) = (number(&row, "tap_ms"), number(&row, "receipt_ms"));
        assert!(tap < 3000 || receipt >= tap + 100 + 200 + 100, "{row:?}");
    }
}

#[tokio::test]
async fn a_run_whose_generator_was_late_fails() {
    let _turn = turn().await;
    let bench = Bench::new("rate = [[0, 200], [4, 200]]\ngive_up_s = 10\nprovers = [20, 20, 20]");
    let mut process = Command::new(TALLY)
        .args([
            "bench",
            text(&bench.path(FILE)),
            "--out",
            text(&bench.path("out")),
        ])
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    while !lines
        .next_line()
        .await
        .unwrap()
        .unwrap()
        .contains("running for")
    {}
    let pid = Pid::from_raw(process.id().unwrap() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    kill_process(pid, Signal::CONT).unwrap();

    let mut last = String::new();
    while let Some(line) = lines.next_line().await.unwrap() {
        last = line;
    }
    assert!(last.contains("this run measures nothing"), "{last}");
    assert!(!process.wait().await.unwrap().success());
    assert!(bench.read("report.html").contains("MEASURES NOTHING"));
}

#[tokio::test]
async fn killing_every_process_at_once_loses_no_receipted_payment() {
    let _turn = turn().await;
    let bench = Bench::new("rate = [[0, 20], [16, 20]]\ngive_up_s = 25\nprovers = [4, 4, 4]");
    bench.measure(&["--blackouts", "3"]).await;

    bench.assert_clean_and_all_paid();
    assert_eq!(
        bench.json("summary.json")["faults"]
            .as_array()
            .unwrap()
            .len(),
        3
    );
}

#[tokio::test]
async fn a_floods_calls_are_counted_by_the_second_and_a_recovery_is_reported() {
    let _turn = turn().await;
    let bench = Bench::new(
        r#"
        rate = [[0, 20], [9, 20]]
        give_up_s = 15
        provers = [4, 4, 4]
        cold_share = 0.5
        flood = [2, 4, 10]
        fault = [{ at_s = 5, role = "follower", action = "kill", for_s = 1 }]
        "#,
    );
    bench.measure(&["--gateways", "3"]).await;

    let (payments, calls) = (bench.assert_clean_and_all_paid(), bench.table("calls.csv"));
    let sum = |rows: &[Row], column: &str| -> usize {
        let numbers = rows.iter().map(|row| row[column].parse::<usize>().unwrap());
        numbers.sum()
    };
    assert_eq!(sum(&calls, "taps"), payments.len());
    // Each tap brings a payment and a read, and in the flood about nine more of both.
    assert!(sum(&calls, "calls_asked") > 2 * payments.len() + 9 * sum(&calls[2..4], "taps"));
    assert!(sum(&calls, "calls_sent") >= sum(&calls, "calls_asked"));
    let summary = bench.json("summary.json");
    assert_eq!(summary["recoveries"][0]["until_ms"], 6000);
    assert!(summary["recoveries"][0]["first_block_after_ms"].is_u64());
    assert_eq!(
        summary["flood"]["during"]["count"],
        sum(&calls[2..4], "taps")
    );
}

/// A start time that leaves room for the set-up.
fn soon() -> String {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    (now.as_secs() + 10).to_string()
}

#[tokio::test]
async fn a_run_on_a_running_cluster_allows_for_the_faults_that_it_is_told_of() {
    let _turn = turn().await;
    let bench = Bench::new("rate = [[0, 20], [6, 20]]\ngive_up_s = 25\ncold_share = 0.2");
    let (cluster, start) = (bench.start_cluster().await, soon());
    let (dir, faults) = (text(cluster.dir()), bench.path("faults.toml"));
    let from = start.parse::<u64>().unwrap() + 3;
    let hold_every_gateway = async {
        let wait = (UNIX_EPOCH + Duration::from_secs(from)).duration_since(SystemTime::now());
        tokio::time::sleep(wait.unwrap_or_default()).await;
        let gateways = cluster.nodes_of(Role::Gateway);
        gateways.iter().for_each(|&it| cluster.pause(it).unwrap());
        tokio::time::sleep(Duration::from_secs(8)).await;
        gateways.iter().for_each(|&it| cluster.resume(it).unwrap());
    };
    let part = ["--cluster", dir, "--start-at", &start, "--part", "0/1"];
    let (ran, ()) = tokio::join!(bench.run(&part), hold_every_gateway);
    let record = ran.success().trim().to_owned();

    let until = from + 8;
    let fault = format!("hit = ['gateway-0', 'gateway-1']\nfrom = {from}\nuntil = {until}");
    fs::write(&faults, format!("[[fault]]\naction = 'pause'\n{fault}")).unwrap();
    let told = ["--faults", text(&faults), "--merge", &record];
    bench
        .measure(&[&["--cluster", dir], &told[..]].concat())
        .await;
    bench.assert_clean_and_all_paid();
    let fault = &bench.json("summary.json")["faults"][0];
    assert_eq!(fault["at_ms"], 3000);
    for kind in ["ordinary_next_10s", "cold_next_10s"] {
        assert!(fault[kind]["max_ms"].as_f64().unwrap() > 5000.0, "{fault}");
    }
}

#[tokio::test]
async fn phones_that_leave_once_accepted_are_paid_for() {
    let _turn = turn().await;
    // Twice what the pool can prove, so that it queues, once the new gateways can say "accepted".
    let bench =
        Bench::new("rate = [[0, 1], [15, 1], [15.01, 80], [18, 80]]\ngive_up_s = 20\nclaim = []");
    let phones = ["--offline-when-accepted", "--set", "wallets=20000"];
    bench.measure(&phones).await;
    let summary = bench.json("summary.json");
    assert!(summary["accepted"].as_u64().unwrap() > 20, "{summary}");
    assert_eq!(summary["accepted_but_not_committed"], 0);
    let payments = bench.table("payments.csv");
    assert!(payments.iter().any(|row| row["flags"] == "dropped"));
}

#[tokio::test]
async fn two_generators_share_the_ledgers_benchmark() {
    let _turn = turn().await;
    let bench = Bench::new("");
    let (cluster, out, start) = (bench.start_cluster().await, bench.path("out"), soon());
    let ledger = async |options: &[&str]| {
        let load = "bench-ledger --accounts 4000 --rate 200 --seconds 3 --seed 5".split(' ');
        let place = ["--out", text(&out), "--cluster", text(cluster.dir())];
        let words: Vec<_> = load.chain(place).chain(options.iter().copied()).collect();
        run(words).await.success().trim().to_owned()
    };
    let part = async |part| ledger(&["--start-at", &start, "--part", part]).await;
    let (first, second) = tokio::join!(part("0/2"), part("1/2"));
    ledger(&["--merge", &first, &second]).await;
    let summary = bench.json("summary.json");
    assert_eq!(summary["violations"], 0);
    assert!(
        summary["committed_per_s"].as_u64().unwrap() > 0,
        "{summary}"
    );
}

#[tokio::test]
async fn two_generators_share_one_workload_on_a_running_cluster() {
    let _turn = turn().await;
    let bench =
        Bench::new("rate = [[0, 20], [5, 20]]\ngive_up_s = 15\ncold_share = 0.2\nlistening = 50");
    let (_cluster, dir) = (bench.start_cluster().await, bench.path("network"));
    let start = soon();
    let part = async |part| {
        let ran = bench
            .run(&[
                "--cluster",
                text(&dir),
                "--start-at",
                &start,
                "--part",
                part,
            ])
            .await;
        ran.success().trim().to_owned()
    };
    let (first, second) = tokio::join!(part("0/2"), part("1/2"));
    let merge = ["--cluster", text(&dir), "--merge", &second];
    bench
        .run(&merge)
        .await
        .fails_with("each of the run's 2 records exactly once");
    bench.measure(&[&merge[..], &[&first]].concat()).await;

    let payments = bench.assert_clean_and_all_paid();
    let number = |row: &Row, column: &str| row[column].parse::<u32>().unwrap();
    assert!(
        payments
            .iter()
            .any(|row| number(row, "payer") % 2 != number(row, "payee") % 2)
    );
    let too_many = bench
        .run(&["--cluster", text(&dir), "--skip-wallets", "1"])
        .await;
    too_many.fails_with("needs 1401 funded accounts");
    let again = bench.run(&["--cluster", text(&dir)]).await;
    again.fails_with("an earlier run has used wallet");
}

#[tokio::test]
async fn a_run_from_a_large_ledger_claims_notes_of_eras_on_disk_and_audits_clean() {
    let _turn = turn().await;
    let bench = Bench::new(SHORT);
    let data = bench.path("cluster");
    let size = ["--idle-accounts", "5000", "--spent-notes", "25000"];
    let eras = ["--era-size", "10000", "--resident-eras", "0"];
    let options = [&["--data", text(&data)], &size[..], &eras].concat();
    bench.measure(&options).await;

    let summary = bench.json("summary.json");
    let claims = &summary["phone_claim_lag"];
    assert!(
        claims["count"].as_u64() > claims["unfinished"].as_u64(),
        "{summary}"
    );
    let files = fs::read_dir(data.join("replica-0/data/ledger")).unwrap();
    let names: Vec<_> = files.map(|file| file.unwrap().file_name()).collect();
    for era in ["era0-", "era1-", "era2-"] {
        let mut names = names.iter().filter_map(|name| name.to_str());
        assert!(names.any(|name| name.starts_with(era) && name.ends_with(".pages")));
    }
}

#[tokio::test]
async fn the_ledgers_own_benchmark_commits_and_audits_clean() {
    let _turn = turn().await;
    let bench = Bench::new("");
    let out = bench.path("out");
    // So few accounts bound what the search can offer.
    let load = ["--accounts", "400", "--seconds", "3"];
    run([&["bench-ledger", "--out", text(&out)], &load[..]].concat())
        .await
        .success();
    let summary = bench.json("summary.json");
    assert_eq!(summary["violations"], 0);
    for figure in [
        "committed_per_s",
        "p50_ms",
        "p99_ms",
        "bytes_per_tx",
        "lost_conflicts_per_s",
    ] {
        assert!(summary[figure].as_f64().unwrap() > 0.0, "{summary}");
    }
}

#[tokio::test]
async fn a_gateway_holds_a_crowd_of_connections_and_takes_them_back_after_a_crash() {
    let _turn = turn().await;
    let bench = Bench::new("");
    let out = bench.path("out");
    let load = ["--connections", "200", "--seconds", "1"];
    run([&["bench-connections", "--out", text(&out)], &load[..]].concat())
        .await
        .success();
    let summary = bench.json("summary.json");
    assert_eq!(summary["watching"]["open"], 200);
    assert!(summary["restart"]["max_ms"].as_u64().unwrap() > 0);
}

#[tokio::test]
async fn cutting_off_the_leaders_region_costs_no_payment() {
    let _turn = turn().await;
    let bench = Bench::new(
        r#"
        rate = [[0, 20], [8, 20]]
        give_up_s = 15
        provers = [3, 3, 3]
        cold_share = 0.5
        zone_rtt_ms = [30, 50, 70]
        fault = [{ at_s = 2, role = "zone", action = "partition", for_s = 4 }]
        "#,
    );
    bench.measure(&["--gateways", "1", "--cold-reads"]).await;

    bench.assert_clean_and_all_paid();
    let summary = bench.json("summary.json");
    assert!(
        ["a", "b", "c"]
            .map(Value::from)
            .contains(&summary["faults"][0]["hit"])
    );
    let loads = bench.table("gateways.csv");
    for gateway in ["0", "1", "2"] {
        assert!(
            loads
                .iter()
                .any(|row| row["gateway"] == gateway && row["calls"] != "0")
        );
    }
}
