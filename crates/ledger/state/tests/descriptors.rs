//! A program of its own, since the limit on open files is the whole process's.

#[allow(dead_code)]
#[path = "ledger/support.rs"]
mod support;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use support::{Chain, account, notes, nullifier};
use tally_files::MAX_OPEN_FILES;
use tally_ledger::{Checkpoints, Ledger};
use tally_protocol::IntentFields;

#[test]
fn a_ledger_reads_more_eras_than_it_may_open_files() {
    let limit = MAX_OPEN_FILES + 100;
    let (eras, mut chain) = (2 * limit, Chain::new(2, 1));
    let outputs = notes(eras);
    chain.commit(&[&IntentFields {
        outputs,
        ..chain.next(account(0))
    }]);
    let spent: Vec<_> = (0..eras as u32).map(|era| nullifier(era, 1)).collect();
    assert_eq!(chain.commit(&[&chain.spend(1, &spent)]), [Ok(())]);

    let (before, current) = (getrlimit(Resource::Nofile), Some(limit as u64));
    setrlimit(Resource::Nofile, Rlimit { current, ..before }).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let mut checkpoints = Checkpoints::open(dir.path()).unwrap();
    let checkpoint = checkpoints.write(chain.view(), Vec::new()).unwrap();
    let genesis = chain.view().genesis().clone();
    let restarted = Ledger::from_checkpoint(genesis.clone(), &checkpoint).unwrap();
    for nullifier in &spent {
        assert_eq!(restarted.view().spent_at(nullifier).unwrap(), Some(2));
    }

    let current = Some(0);
    setrlimit(Resource::Nofile, Rlimit { current, ..before }).unwrap();
    let refused = Ledger::from_checkpoint(genesis, &checkpoint);
    setrlimit(Resource::Nofile, before).unwrap();
    assert!(!refused.unwrap_err().is_damage());
}
