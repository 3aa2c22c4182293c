//! The benchmarks' commands, at a rate that two cores can carry. Nothing here is timed.

use std::{fs, path::Path};

use serde_json::Value;

use crate::harness::{run, text, turn};

const WORKLOAD: &str = r#"
wallets = 3000
rate = [[0, 40], [6, 40]]
give_up_s = 10
reads_per_payment = 1
device_race_share = 0.1
reclaim_race_share = 0.1
duplicate_share = 0.1
forged_share = 0.1
provers = [10, 10, 10]
slots_per_prover = 4

[[fault]]
at_s = 2
role = "leader"
action = "kill"
for_s = 1
"#;

fn json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Runs a short workload with races and one fault, and leaves its results in `out`.
pub async fn bench(out: &Path) {
    let (_turn, file) = (turn().await, out.join("<b>short.toml"));
    fs::write(&file, WORKLOAD).unwrap();
    run(["bench", text(&file), "--out", text(out)])
        .await
        .success();
}

#[tokio::test]
async fn a_workload_with_races_and_a_fault_audits_clean_and_writes_every_result() {
    let out = tempfile::tempdir().unwrap();
    let out = out.path();
    bench(out).await;

    let audit = json(&out.join("audit.json"));
    let violations = audit["violations"].as_object().unwrap();
    assert!(violations.values().all(|count| count == 0), "{audit}");
    assert_ne!(audit["forged_sent"], 0);
    let summary = json(&out.join("summary.json"));
    assert_eq!(summary["faults"].as_array().unwrap().len(), 1);

    let mut payments = csv::Reader::from_path(out.join("payments.csv")).unwrap();
    let column = |name| payments.headers().unwrap().iter().position(|it| it == name);
    let [receipt, in_ledger] = ["receipt_ms", "in_ledger"].map(column).map(Option::unwrap);
    let rows: Vec<_> = payments.records().map(Result::unwrap).collect();
    assert_eq!(summary["all_taps"]["count"], rows.len());
    let paid: Vec<_> = rows.iter().filter(|it| !it[receipt].is_empty()).collect();
    assert!(!paid.is_empty() && paid.iter().all(|row| &row[in_ledger] == "1"));

    let seconds = fs::read_to_string(out.join("seconds.csv")).unwrap();
    assert!(seconds.lines().count() > 6);
    let report = fs::read_to_string(out.join("report.html")).unwrap();
    assert!(report.contains("kill leader"));
}

#[tokio::test]
async fn a_run_from_a_large_ledger_claims_notes_of_eras_on_disk_and_audits_clean() {
    let (_turn, out) = (turn().await, tempfile::tempdir().unwrap());
    let (file, data) = (out.path().join("load.toml"), out.path().join("cluster"));
    fs::write(&file, WORKLOAD).unwrap();
    let places = ["--out", text(out.path()), "--data", text(&data)];
    let size = ["--idle-accounts", "5000", "--spent-notes", "25000"];
    let eras = ["--era-size", "10000", "--resident-eras", "0"];
    run([&["bench", text(&file)], &places[..], &size, &eras].concat())
        .await
        .success();

    let claims = &json(&out.path().join("summary.json"))["phone_claim_lag"];
    assert!(claims["count"].as_u64() > claims["unfinished"].as_u64());
    let files = fs::read_dir(data.join("replica-0/data/ledger")).unwrap();
    let names: Vec<_> = files.map(|file| file.unwrap().file_name()).collect();
    for era in ["era0-", "era1-", "era2-"] {
        let mut names = names.iter().filter_map(|name| name.to_str());
        assert!(names.any(|name| name.starts_with(era) && name.ends_with(".pages")));
    }
}

#[tokio::test]
async fn the_ledgers_own_benchmark_commits_and_audits_clean() {
    let (_turn, out) = (turn().await, tempfile::tempdir().unwrap());
    let load = ["--accounts", "5000", "--seconds", "3", "--rate", "300"];
    run([&["bench-ledger", "--out", text(out.path())], &load[..]].concat())
        .await
        .success();
    let summary = json(&out.path().join("summary.json"));
    assert_eq!(summary["violations"], 0);
    for figure in ["committed_per_s", "p50_ms", "p99_ms", "bytes_per_tx"] {
        assert!(summary[figure].as_f64().unwrap() > 0.0, "{summary}");
    }
}
