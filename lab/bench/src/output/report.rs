//! `report.html`: the summary and the run's plots, in one file that needs no network.

use serde_json::{Value, json};

use super::{
    Run, Summary, Tap,
    tables::Second,
    text::name,
    waits::{Waits, within},
};

const PAGE: &str = include_str!("report.html");

pub(super) fn render(run: &Run, taps: &[Tap], seconds: &[Second], summary: &Summary) -> String {
    let series = |name: &str, value: &dyn Fn(&Second) -> Option<f64>| {
        let points: Vec<_> = seconds
            .iter()
            .map(|second| json!([second.second, value(second)]))
            .collect();
        json!({ "name": name, "points": points })
    };
    let column =
        |name, value: fn(&Second) -> u64| series(name, &|second| Some(value(second) as f64));
    let tapped = |second: &Second| within(taps, second.second * 1000..(second.second + 1) * 1000);
    let ordinary = |second: &Second| Waits::ordinary(tapped(second));
    let height = |replica: usize| {
        let behind = |second: &Second| {
            let heights = &run.record.servers.get(second.second as usize)?.heights;
            let own = heights.get(replica).filter(|&&height| height > 0)?;
            Some((heights.iter().max()? - own) as f64)
        };
        series(&format!("replica-{replica}"), &behind)
    };
    let plots = json!([
        { "title": "Rate", "unit": "/s", "series": [
            series("taps", &|second| Some(tapped(second).len() as f64)),
            column("transactions committed", |second| second.committed),
            column("pool proofs", |second| second.pool_proofs),
            column("refusals", |second| second.refusals.into()),
        ]},
        { "title": "Wait, by time of tap", "unit": "ms", "log": true, "series": [
            series("ordinary p50", &|second| Some(ordinary(second)?.p50_ms)),
            series("ordinary p99", &|second| Some(ordinary(second)?.p99_ms)),
            series("claim lag p99", &|second| Some(Waits::of(tapped(second).iter().filter_map(Tap::claim_lag))?.p99_ms)),
        ]},
        { "title": "Provers", "unit": "nodes", "series": [
            column("serving", |second| second.provers_serving.into()),
            column("joining", |second| second.provers_joining.into()),
        ]},
        { "title": "Behind the tip (a gap: down)", "unit": "blocks",
          "series": (0..run.workload.replicas.0 as usize).map(height).collect::<Value>() },
        { "title": "Reads", "unit": "/s", "series": [
            column("served", |second| second.reads_served.into()),
            column("failed", |second| second.reads_failed.into()),
        ]},
        { "title": "Servers' memory", "unit": "MB", "series": [
            series("resident", &|second| Some(second.memory_mb? as f64)),
        ]},
        { "title": "Generator's lateness", "unit": "ms", "series": [
            column("worst", |second| second.generator_late_ms.into()),
        ]},
    ]);
    let marks = run.record.faults.iter().map(|fault| {
        let label = format!("{} {}", name(fault.action), name(fault.role));
        json!({ "x": f64::from(fault.at_ms) / 1000.0, "label": label })
    });
    let data = json!({ "name": run.name, "verdicts": summary.verdicts(), "summary": summary.to_string(), "plots": plots, "marks": marks.collect::<Value>() });
    // The file's name is the user's text, and must not be able to close the script.
    let data = data.to_string().replace('<', "\\u003c");
    PAGE.replace("/*STYLE*/", tally_page::STYLE_CSS)
        .replace("/*PLOT*/", tally_page::PLOT_JS)
        .replace("/*DATA*/", &data)
}
