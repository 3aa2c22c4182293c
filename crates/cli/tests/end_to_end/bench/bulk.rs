//! `tally bench --bulk`.

use super::{Bench, Row, soon};
use crate::harness::{text, turn};

fn total(rows: &[Row], column: &str) -> f64 {
    rows.iter()
        .map(|it| it[column].parse::<f64>().unwrap())
        .sum()
}

#[tokio::test]
async fn the_bulk_plays_races_drops_and_a_dead_gateway_and_every_payment_is_paid_once() {
    let _turn = turn().await;
    let bench = Bench::new(
        r#"
        rate = [[0, 30], [8, 30]]
        give_up_s = 20
        payer_skew = [[1037, 1, 0.03], [1098, 1, 0.03]]
        bursts = [[1, 900, 30, 0]]
        claim = [[0.8, 0, 1]]
        respend_share = 0.2
        self_prove = [0.1, 300, 600]
        drop = [0.05, 0.2, 1]
        device_race_share = 0.1
        reclaim_race_share = 0.1
        duplicate_share = 0.2
        forged_share = 0.1
        provers = [4, 4, 4]
        cold_share = 0.8
        listening = 30
        gateways = 3
        dispatchers = 1
        fault = [{ at_s = 3, role = "front_door", action = "kill", for_s = 2 }]
        "#,
    );
    bench.measure(&["--bulk", "--cold-reads"]).await;

    let payments = bench.assert_clean_and_all_paid();
    let (summary, waits) = (bench.json("summary.json"), bench.table("waits.csv"));
    let is_real = |row: &&Row| row["payer"].parse::<u32>().unwrap() % 61 == 0;
    let cold = || (payments.iter()).filter(|it| it["kind"] == "rate" && it["flags"] == "cold");
    let real = cold().filter(is_real).count();
    assert!(real > 0);
    assert_eq!(summary["cold"]["count"], real);
    assert_eq!(summary["bulk"]["cold"]["count"], cold().count() - real);
    assert_eq!(total(&waits, "count"), cold().count() as f64);
    assert!(
        bench
            .table("gateways.csv")
            .iter()
            .any(|it| it["gateway"] == "2")
    );
}

#[tokio::test]
async fn two_bulks_share_a_run_with_holds_which_is_judged_by_its_taps() {
    let _turn = turn().await;
    let bench =
        Bench::new("rate = [[0, 20], [5, 20]]\ngive_up_s = 12\ncold_share = 0.5\nhold_share = 0.5");
    let (_cluster, dir) = (bench.start_cluster().await, bench.path("network"));
    let (cluster, start) = (["--bulk", "--cluster", text(&dir)], soon());
    let part = async |part| {
        let options = [&cluster[..], &["--start-at", &start, "--part", part]].concat();
        bench.run(&options).await.success().trim().to_owned()
    };
    let (first, second) = tokio::join!(part("0/2"), part("1/2"));
    let merge = [&cluster[..], &["--merge", &first, &second]].concat();
    bench.measure(&merge).await;

    bench.assert_clean_and_all_paid();
    let summary = bench.json("summary.json");
    assert_eq!(summary["valid"], summary["valid_by_taps"]);
    assert_eq!(summary["late_tap_shares"].as_array().unwrap().len(), 1);
}
