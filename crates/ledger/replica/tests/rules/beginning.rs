//! The chain clock of a new network whose first leader closes one block, and loses the lead.

use std::{array, time::Duration};

use tally_consensus::{Location, Phase, Position, Status};
use tally_ledger::Ledger;
use tally_proof::Verifier;
use tally_protocol::{Amendment, ChainTime, Close, Entry, Keyring, testing::TestNetwork};
use tally_replica::{
    machine::{Offer, Output, Replica},
    summarize,
};

use crate::ms;

const STEP: Duration = Duration::from_millis(5);

#[test]
fn answers_from_before_the_first_block_make_no_leap() {
    let mut net = Network::started_at([0; 3]);
    let first = net.lead(0);
    (0..3).for_each(|replica| net.commit(replica, first));
    net.assert_the_next_leader_keeps_time(first);
}

#[test]
fn a_first_leader_that_applies_its_block_late_and_as_a_follower_makes_no_leap() {
    let mut net = Network::started_at([0; 3]);
    let first = net.lead(0);
    (1..3).for_each(|replica| net.commit(replica, first));
    net.elect(1);
    while net.now < first.at + ms(3000) {
        assert!(net.step().is_none(), "nobody can measure the time yet");
    }
    net.commit(0, first);
    net.assert_the_next_leader_keeps_time(first);
}

#[test]
fn a_replica_that_was_started_an_hour_before_the_first_leader_adds_no_hour() {
    for hears_the_time_first in [false, true] {
        let mut net = Network::started_at([3_600_000, 0, 0]);
        let first = net.lead(0);
        net.commit(0, first);
        // The leader's later closes are lost.
        let hear_the_time = |net: &mut Network| (0..50).for_each(|_| _ = net.step());
        if hears_the_time_first {
            hear_the_time(&mut net);
        }
        (1..3).for_each(|replica| net.commit(replica, first));
        hear_the_time(&mut net);
        net.assert_the_next_leader_keeps_time(first);
    }
}

/// A close, and when it was proposed.
#[derive(Clone, Copy)]
struct Proposed {
    close: Close,
    at: Duration,
}

/// Three machines that probe each other. The test stands in for their log.
struct Network {
    keys: TestNetwork,
    keyring: Keyring,
    replicas: [Replica; 3],
    ledgers: [Ledger; 3],
    now: Duration,
}

impl Network {
    fn started_at(starts_ms: [u64; 3]) -> Self {
        let keys = TestNetwork::default();
        let genesis = &keys.genesis;
        let (keyring, verifier) = (
            Keyring::new(genesis.clone()),
            Verifier::new(genesis.clone()),
        );
        let ledgers = starts_ms.map(|_| Ledger::from_genesis(genesis.clone(), Vec::new()).unwrap());
        // No leader leaps until it has been offered this.
        let opening = Amendment::opening(Vec::new()).sign(&genesis.network(), &keys.authority);
        let opening = Entry::Directive(opening.to_directive()).to_bytes();
        let opening = Offer::directive(&verifier, opening).unwrap();
        let replicas = array::from_fn(|it| {
            let mut replica =
                Replica::new(ms(starts_ms[it]), it as u32, &keyring, ledgers[it].view());
            replica.handle_coming(&opening);
            replica
        });
        let now = ms(starts_ms.into_iter().max().unwrap());
        Self {
            keys,
            keyring,
            replicas,
            ledgers,
            now,
        }
    }

    fn assert_the_next_leader_keeps_time(&mut self, first: Proposed) {
        let second = self.lead(1);
        let moved = ChainTime::from(second.close.pace.unwrap().elapsed_ms);
        assert_eq!(moved.leaps(), 0);
        let error = moved.measured().abs_diff(second.at - first.at);
        assert!(error <= STEP, "the clock is off by {error:?}");
    }

    fn elect(&mut self, leader: u32) {
        for (index, replica) in (0..).zip(&mut self.replicas) {
            let status = Status {
                phase: Phase::Open,
                leader: Some(leader),
                term: u64::from(leader) + 1,
                caught_up: true,
                leading: index == leader,
                ..Status::default()
            };
            replica.handle_log(self.now, status);
        }
    }

    /// Returns that leader's first close.
    fn lead(&mut self, leader: u32) -> Proposed {
        self.elect(leader);
        (0..2000).find_map(|_| self.step()).unwrap()
    }

    fn commit(&mut self, replica: usize, first: Proposed) {
        let location = Location {
            segment: 0,
            offset: 0,
            length: 1,
        };
        let (position, entry) = (Position { term: 1, index: 1 }, Entry::Close(first.close));
        self.replicas[replica].handle_committed(self.now, position, location, anyhow::Ok(entry));
        self.poll(replica);
    }

    fn step(&mut self) -> Option<Proposed> {
        self.now += STEP;
        (self.replicas.iter_mut()).for_each(|it| it.handle_timeout(self.now, ms(0)));
        [0, 1, 2]
            .map(|it| self.poll(it))
            .into_iter()
            .flatten()
            .next()
    }

    fn poll(&mut self, index: usize) -> Option<Proposed> {
        let (now, genesis, mut proposed) = (self.now, &self.keys.genesis, None);
        let date_ms = genesis.header().time_ms + now.as_millis() as u64;
        let answers = self.replicas.each_ref().map(|it| it.progress(now, date_ms));
        let signatures = self.replicas.each_ref().map(|it| it.own_attestation(1));
        let replica = &mut self.replicas[index];
        (signatures.into_iter().flatten()).for_each(|it| replica.handle_attestations(now, it));
        while let Some(output) = replica.poll_output(now, date_ms) {
            match output {
                Output::Apply(block) => {
                    let block = block
                        .apply(&mut self.ledgers[index], &self.keyring)
                        .unwrap();
                    let own = block.sign(index as u8, &self.keys.replicas[index]);
                    replica.handle_signed(&block, own);
                    let summary = summarize(&block);
                    replica.handle_applied(now, block, summary);
                }
                Output::Probe(peer) => {
                    replica.handle_progress(now, peer, Some(answers[peer as usize].clone()));
                }
                Output::RecallHeaders { term, .. } => replica.handle_recalled(term, &[]),
                Output::Propose { mut entries, .. } => {
                    let last = Entry::decode(&genesis.network(), entries.pop().unwrap());
                    if let Ok(Entry::Close(close)) = last {
                        proposed = Some(Proposed { close, at: now });
                    }
                }
                _ => {}
            }
        }
        proposed
    }
}
