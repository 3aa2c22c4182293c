use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;

use super::*;

/// Finishes writes only when told to.
#[derive(Default)]
struct ManualDisk(Mutex<Vec<(Write, OnDurable)>>);

impl ManualDisk {
    fn sync(&self) {
        for (write, on_durable) in std::mem::take(&mut *self.0.lock()) {
            let count = if let Write::Append(entries) = write {
                entries.len()
            } else {
                0
            };
            on_durable(Ok(vec![None; count]));
        }
    }
}

impl Disk for ManualDisk {
    fn submit(&self, write: Write, on_durable: OnDurable) {
        self.0.lock().push((write, on_durable));
    }

    fn read(&self, _: Vec<Location>) -> BoxFuture<'static, io::Result<Vec<Bytes>>> {
        async { Err(io::ErrorKind::NotFound.into()) }.boxed()
    }

    fn close(&self) -> BoxFuture<'static, ()> {
        async {}.boxed()
    }
}

fn at(term: u64, index: u64) -> Position {
    Position { term, index }
}

/// A log whose entries, from index 0, have these terms.
fn open(terms: &[u64], checkpoint: Option<Position>) -> (Log, Arc<ManualDisk>) {
    let entries = (0..)
        .zip(terms)
        .map(|(index, term)| (at(*term, index), None))
        .collect();
    let recovered = Recovered {
        entries,
        ..Recovered::default()
    };
    let checkpoint = checkpoint.map(|position| Checkpoint {
        position,
        files: Vec::new(),
    });
    let disk = Arc::new(ManualDisk::default());
    (
        Log::new(
            0,
            ReplicaSet::first(3),
            disk.clone(),
            recovered,
            checkpoint,
            Halt::default(),
        )
        .unwrap(),
        disk,
    )
}

#[test]
fn a_committed_entry_is_delivered_only_once_it_is_durable_here() {
    let (log, disk) = open(&[], None);
    log.append(
        vec![Entry {
            members: None,
            position: at(1, 0),
            payload: None,
        }],
        drop,
    );
    log.state.update(|state| state.committed = Some(at(1, 0)));
    assert!(log.state.get().deliverable().is_empty());
    assert_eq!(log.state.get().flushed(), None);
    disk.sync();
    assert_eq!(log.state.get().deliverable().len(), 1);
}

#[test]
fn a_crash_between_install_and_purge_leaves_a_log_that_resumes_at_the_checkpoint() {
    // Shorter than the checkpoint, in conflict with it, and shorter but with a later term.
    for terms in [&[1, 1][..], &[1, 1, 1, 1, 1, 1], &[1, 3]] {
        let (log, _) = open(terms, Some(at(2, 3)));
        let state = log.state.get();
        assert_eq!(
            [state.purged, state.last(), state.flushed()],
            [Some(at(2, 3)); 3]
        );
    }
    let (log, _) = open(&[1, 2, 2, 2, 2], Some(at(2, 3)));
    assert_eq!(log.state.get().last(), Some(at(2, 4)));
}

#[test]
fn two_logs_part_at_their_first_conflict() {
    let shared = |ours: &[u64], theirs: &[u64]| {
        let ends = open(theirs, None).0.state.get().term_ends();
        open(ours, None).0.state.get().last_shared(&ends)
    };
    assert_eq!(
        shared(&[1, 1, 2, 2, 5], &[1, 1, 2, 2, 2, 3]),
        Some(at(2, 3))
    );
    assert_eq!(shared(&[1, 1, 1, 4], &[1, 1, 2, 3]), Some(at(1, 1)));
    assert_eq!(shared(&[1, 1, 1], &[1]), Some(at(1, 0)));
    assert_eq!(shared(&[2, 2], &[1, 1]), None);
}

#[tokio::test]
async fn a_committed_entry_is_never_truncated() {
    let (log, _) = open(&[1, 2, 2], Some(at(2, 1)));
    log.truncate_after(Some(at(1, 0))).await.unwrap_err();
    assert_eq!(log.state.get().last(), Some(at(2, 2)));
}

#[test]
fn the_log_names_every_segment_that_it_points_into() {
    for seed in 0..200u64 {
        let (mut entries, mut expected) = (Vec::new(), Vec::new());
        for segment in [9, 2, 7, 4] {
            for _ in 0..=(seed * segment) % 37 {
                let index = entries.len() as u64;
                let location = Location {
                    segment,
                    offset: 0,
                    length: 1,
                };
                let location = Some(location).filter(|_| !(index + seed).is_multiple_of(7));
                expected.extend(location.map(|at| at.segment));
                entries.push((at(1, index), location));
            }
        }
        let mut named =
            LogState::new(Vote::for_nobody(1), Roster::default(), None, entries, None).segments();
        named.dedup();
        expected.dedup();
        assert_eq!(named, expected);
    }
}

#[test]
fn a_checkpoint_with_no_log_starts_in_its_own_term() {
    let (log, _) = open(&[], Some(at(6, 40)));
    assert_eq!(log.state.get().vote, Vote::for_nobody(6));
}
