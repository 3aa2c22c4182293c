//! No block shows a reservation, so a replay must take any sound transaction that was rejected for one that
//! was held back. The wallets know more: a gateway reserves only for a caller whom it then tells so.

use crate::{record::Record, workload::Workload};

/// How many of the run's `held_back` transactions no reservation can explain.
pub(super) fn unexplained(held_back: u64, workload: &Workload, record: &Record) -> u64 {
    let may_have_missed_it = !record.faults.is_empty() || workload.drop.share > 0.0;
    match record.evidence.promises > 0 || may_have_missed_it {
        true => 0,
        false => held_back,
    }
}

#[test]
fn a_sound_transaction_may_be_rejected_only_if_somebody_was_or_may_have_been_promised() {
    use crate::{
        record::InflictedFault,
        workload::{Action, Target},
    };

    let workload = |keys| Workload::parse(&format!("rate = [[0, 1]]\n{keys}"), &[]).unwrap();
    let [calm, mut promised, mut faulty] = std::array::from_fn(|_| Record::default());
    promised.evidence.promises = 1;
    faulty.faults.push(InflictedFault {
        at_ms: 0,
        role: Target::Leader,
        action: Action::Kill,
        hit: String::new(),
        gateways: Vec::new(),
        replica: None,
        undone_ms: None,
    });
    assert_eq!(unexplained(3, &workload(""), &calm), 3);
    assert_eq!(unexplained(3, &workload(""), &promised), 0);
    assert_eq!(unexplained(3, &workload(""), &faulty), 0);
    assert_eq!(unexplained(3, &workload("drop = [0.1, 1, 2]"), &calm), 0);
}
