//! Faults that someone else inflicted on a running cluster, as `--faults` lists them.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tally_cluster::Layout;
use tally_node::{Peer, Role, files};

use crate::{
    record::InflictedFault,
    workload::{Action, Ms, Target},
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    fault: Vec<ListedFault>,
}

/// Times are in seconds since 1970.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListedFault {
    hit: Vec<Peer>,
    action: Action,
    from: f64,
    until: Option<f64>,
}

/// `start_unix_ms` and `run_end` are the run's.
pub fn read(
    path: &Path,
    layout: &Layout,
    start_unix_ms: u64,
    run_end: Ms,
) -> Result<Vec<InflictedFault>> {
    parse(&files::read_text(path)?, layout, start_unix_ms, run_end)
        .with_context(|| format!("cannot use the faults in {}", path.display()))
}

fn parse(
    text: &str,
    layout: &Layout,
    start_unix_ms: u64,
    run_end: Ms,
) -> Result<Vec<InflictedFault>> {
    let File { fault: told } = toml::from_str(text)?;
    let in_run = |seconds: f64| seconds * 1000.0 - start_unix_ms as f64;
    let strike = |told: ListedFault| {
        let (from, until) = (in_run(told.from), told.until.map(in_run));
        ensure!(
            (0.0..run_end.into()).contains(&from),
            "`from` is outside the run, which began at {} s since 1970",
            start_unix_ms / 1000
        );
        ensure!(
            until.is_none_or(|until| until >= from),
            "`until` is before `from`"
        );
        // A replica may have been removed since.
        for &node in told.hit.iter().filter(|node| node.role != Role::Replica) {
            layout.place(node)?;
        }
        let indexes = |role| {
            let of_role = told.hit.iter().filter(move |node| node.role == role);
            of_role.map(|node| node.index)
        };
        let names: Vec<_> = told.hit.iter().map(Peer::to_string).collect();
        Ok(InflictedFault {
            at_ms: from as Ms,
            role: Target::Named,
            action: told.action,
            hit: names.join(", "),
            gateways: indexes(Role::Gateway).collect(),
            replica: indexes(Role::Replica).next(),
            undone_ms: until.map(|until| until as Ms).filter(|&at| at < run_end),
        })
    };
    let numbered = (1..).zip(told);
    let faults = numbered.map(|(number, it)| strike(it).context(format!("in fault {number}")));
    let mut faults: Vec<_> = faults.collect::<Result<_>>()?;
    faults.sort_by_key(|fault| fault.at_ms);
    Ok(faults)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(fault: &str) -> Result<Vec<InflictedFault>> {
        let nodes = [Role::Replica, Role::Gateway, Role::Gateway].map(|role| (role, "h"));
        let layout = Layout::on_hosts(nodes, 7400)?;
        let text = format!("[[fault]]\naction = 'partition'\n{fault}");
        super::parse(&text, &layout, 1_000_000, 60_000)
    }

    #[test]
    fn a_fault_is_placed_on_the_runs_clock() {
        let faults = parse("hit = ['gateway-1', 'replica-0']\nfrom = 1010.5\nuntil = 1020");
        let [fault] = &faults.unwrap()[..] else {
            panic!("one fault was listed");
        };
        assert_eq!((fault.at_ms, fault.undone_ms), (10_500, Some(20_000)));
        assert_eq!((&fault.gateways[..], fault.replica), (&[1][..], Some(0)));
    }

    #[test]
    fn a_fault_that_cannot_have_happened_is_refused() {
        for (fault, cause) in [
            ("hit = ['gateway-2']\nfrom = 1010", "has no gateway-2"),
            ("hit = ['gateway-0']\nfrom = 10", "outside the run"),
            ("hit = ['gateway-0']\nfrom = 1010\nuntil = 5", "before"),
        ] {
            let error = format!("{:#}", parse(fault).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
    }
}
