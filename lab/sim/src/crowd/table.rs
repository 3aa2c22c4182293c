//! Every scene of overload, by name.

use std::time::Duration;

use clap::ValueEnum;

use super::{Narrow, Scene};

/// Each group's scenes share a limit, which is still to be measured.
pub fn table_of_scenes() -> Vec<Vec<(String, Scene)>> {
    let mut groups = Vec::new();
    for &narrow in Narrow::value_variants() {
        let stage = narrow.to_possible_value().expect("none is hidden");
        for cold in [0.1, 0.8] {
            let name = |what: String| format!("{} cold-{cold} {what}", stage.get_name());
            let (mut new, mut old) = (Vec::new(), Vec::new());
            for seconds in [8, 120] {
                let deadline = Duration::from_secs(seconds);
                let scene = |peak| Scene::past_the_limit(narrow, peak, cold, deadline);
                for peak in [2.0, 4.0, 10.0] {
                    new.push((name(format!("deadline-{seconds} x{peak}")), scene(peak)));
                }
                if matches!(narrow, Narrow::Pool | Narrow::GatewayCores) {
                    let outage = Scene::outage(narrow, cold, deadline);
                    new.push((name(format!("deadline-{seconds} outage")), outage));
                }
                if narrow.is_gateway() || narrow == Narrow::Pool {
                    let scene = scene(4.0).with_old_clients();
                    old.push((name(format!("deadline-{seconds} x4 old")), scene));
                }
            }
            if !matches!(narrow, Narrow::Pool | Narrow::Dispatchers) {
                let storm = Scene::storm_of_reads(narrow, cold);
                new.push((name("deadline-8 reads".into()), storm));
            }
            groups.extend([new, old]);
        }
    }
    for (what, scene) in [
        ("listeners", Scene::reconnection()),
        ("pings", Scene::pings()),
    ] {
        groups.push(vec![(
            format!("gateway-cores cold-0.8 deadline-8 {what}"),
            scene,
        )]);
    }
    groups
}
