//! Blocks get their proofs, and tips are fresh, while links are cut and the members change.

use std::time::Duration;

use tally_consensus::{Location, Phase, Position, ReplicaSet, Status};
use tally_ledger::Ledger;
use tally_protocol::{
    Charter, Close, Directive, Entry, Funding, Member, Pace, SigningKey,
    testing::{TestNetwork, key},
};
use tally_replica::{
    machine::{Attestations, Output, Replica},
    summarize,
};

use crate::{jobs, ms};

struct Node {
    machine: Replica,
    ledger: Ledger,
    signer: (u8, SigningKey),
    /// The next attestation on its stream from each peer.
    streams: [u64; 5],
    fresh: bool,
}

/// Five machines that are given the same log. `reaches` says who can dial whom.
struct Cluster {
    network: TestNetwork,
    nodes: Vec<Node>,
    reaches: fn(u32, u32) -> bool,
    now: Duration,
    entries: u64,
}

fn set(digits: &str) -> ReplicaSet {
    digits.chars().filter_map(|it| it.to_digit(10)).collect()
}

impl Cluster {
    fn new(first: u8) -> Self {
        let network = TestNetwork::new(first, |_| {}, |_| Funding::NONE);
        let node = |index: u8| {
            let ledger = Ledger::from_genesis(network.genesis.clone(), Vec::new()).unwrap();
            Node {
                machine: Replica::new(ms(0), index.into(), &network.keyring(), ledger.view()),
                ledger,
                signer: (index, key(10 + index)),
                streams: [1; 5],
                fresh: false,
            }
        };
        let mut cluster = Self {
            nodes: (0..5).map(node).collect(),
            network,
            reaches: |_, _| true,
            now: ms(0),
            entries: 0,
        };
        let voters = ReplicaSet::first(first.into());
        cluster.set_voters("01234", voters, voters);
        cluster
    }

    fn set_voters(&mut self, nodes: &str, voters: ReplicaSet, possible_voters: ReplicaSet) {
        for index in set(nodes).iter() {
            let status = Status {
                phase: Phase::Open,
                caught_up: true,
                voters,
                possible_voters,
                ..Status::default()
            };
            (self.nodes[index as usize].machine).handle_log(self.now, status);
        }
    }

    fn commit(&mut self, nodes: &str, entry: &Entry) {
        self.entries += 1;
        let (term, index) = (1, self.entries);
        let location = Location {
            segment: 0,
            offset: index as u32,
            length: 1,
        };
        for node in set(nodes).iter() {
            let (machine, entry) = (
                &mut self.nodes[node as usize].machine,
                anyhow::Ok(entry.clone()),
            );
            machine.handle_committed(self.now, Position { term, index }, location, entry);
        }
    }

    fn close(&mut self, nodes: &str, blocks: usize) {
        let close = Entry::Close(Close {
            time_ms: self.network.genesis.header().time_ms,
            pace: Some(Pace {
                elapsed_ms: 125,
                interval_ms: 125,
            }),
        });
        for _ in 0..blocks {
            self.commit(nodes, &close);
            self.run_for(125);
        }
    }

    /// Puts a charter in the open block. `seeds` are those of new keys, each with its replica.
    fn order_keys(&mut self, nodes: &str, seeds: &[(u32, u8)]) {
        let mut charter = Charter::clone(&self.network.keyring().keys());
        let mut members = charter.replicas.clone();
        for &(index, seed) in seeds {
            members.retain(|it| it.index != index);
            members.push(Member {
                index,
                key: charter.add_key(key(seed).public()).unwrap(),
                address: String::new(),
                zone: String::new(),
            });
        }
        charter.serial += 1;
        charter.set_replicas(members);
        let network = self.network.genesis.network();
        let signed = Directive::Charter(charter.into()).sign(&network, &self.network.authority);
        self.network
            .keyring()
            .adopt(&signed.to_charter().unwrap())
            .unwrap();
        self.commit(nodes, &Entry::Directive(signed));
    }

    fn run_for(&mut self, millis: u64) {
        for _ in 0..millis / 25 {
            self.now += ms(25);
            for index in 0..5 {
                self.nodes[index].machine.handle_timeout(self.now, ms(0));
                self.gather(index);
                while let Some(output) = self.nodes[index].machine.poll_output(self.now, 0) {
                    self.carry_out(index, output);
                }
                let node = &mut self.nodes[index];
                node.fresh = node.machine.progress(self.now, 0).serving_tip.is_some();
            }
        }
    }

    /// A stream brings each of a peer's signatures once.
    fn gather(&mut self, index: usize) {
        let reaches = self.reaches;
        for peer in (0..5).filter(|it| *it != index && reaches(index as u32, *it as u32)) {
            while let Some(own) =
                (self.nodes[peer].machine).own_attestation(self.nodes[index].streams[peer])
                && own.height <= self.nodes[index].machine.signed()
            {
                self.nodes[index].streams[peer] += 1;
                self.nodes[index].machine.handle_attestations(self.now, own);
            }
        }
    }

    fn carry_out(&mut self, index: usize, output: Output) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        match output {
            Output::Apply(block) => {
                let block = block
                    .apply(&mut node.ledger, &self.network.keyring())
                    .unwrap();
                let own = block.sign(node.signer.0, &node.signer.1);
                let summary = summarize(&block);
                node.machine.handle_signed(&block, own);
                node.machine.handle_applied(now, block, summary);
            }
            Output::Attested(block, _) => {
                let header = block.signed.check(&self.network.keyring()).unwrap();
                node.machine.handle_published(header.height);
            }
            Output::Probe(peer) => {
                let request = node.machine.probe(peer);
                let answer = (self.reaches)(index as u32, peer).then(|| {
                    let machine = &mut self.nodes[peer as usize].machine;
                    for message in &request.missed {
                        let checked = Attestations::check(&self.network.keyring().keys(), message);
                        machine.handle_attestations(now, checked.unwrap());
                    }
                    machine.progress(now, 0)
                });
                self.nodes[index].machine.handle_progress(now, peer, answer);
            }
            _ => {}
        }
    }

    fn heights(&self, nodes: &str) -> Vec<u64> {
        let height = |index: u32| self.nodes[index as usize].machine.height();
        set(nodes).iter().map(height).collect()
    }

    /// Three have become five in the charter, and the newcomers do not vote yet.
    fn growing() -> Self {
        let mut cluster = Self::new(3);
        cluster.order_keys("01234", &[(3, 13), (4, 14)]);
        cluster.close("01234", 4);
        assert_eq!(cluster.heights("01234"), [4; 5]);
        cluster
    }
}

#[test]
fn followers_that_reach_only_the_leader_get_its_proofs() {
    let mut cluster = Cluster::new(5);
    cluster.reaches = |from, to| from.min(to) == 0 && from.max(to) < 3;
    cluster.close("012", 40);
    cluster.run_for(500);
    assert_eq!(cluster.heights("012"), [40; 3]);
}

#[test]
fn a_block_is_passed_over_only_once_too_few_peers_could_sign_it() {
    let mut cluster = Cluster::new(3);
    cluster.reaches = |from, to| from.min(to) > 0;
    cluster.close("012", 20);
    for height in 1..=12 {
        for peer in [1, 2] {
            let machine = &mut cluster.nodes[0].machine;
            assert_eq!(machine.attested(), height - 1);
            machine.handle_lacking(cluster.now, peer, height);
            cluster.run_for(25);
        }
    }
    assert_eq!(cluster.heights("012"), [0, 20, 20]);

    cluster.nodes[0].streams = [13; 5];
    cluster.reaches = |_, _| true;
    cluster.run_for(500);
    assert_eq!(cluster.heights("012"), [20; 3]);
}

#[test]
fn a_follower_that_cannot_dial_the_leader_gets_its_proofs() {
    let mut cluster = Cluster::new(3);
    cluster.reaches = |from, to| matches!((from, to), (0, 1) | (1, 2) | (2, 1) | (2, 0));
    cluster.close("01", 40);
    cluster.run_for(500);
    assert_eq!(cluster.heights("01"), [40; 2]);
}

#[test]
fn blocks_that_were_signed_with_an_ended_key_are_signed_again_with_the_new_one() {
    let mut cluster = Cluster::new(3);
    cluster.reaches = |from, to| from.max(to) < 2;
    cluster.order_keys("01", &[(0, 50)]);
    cluster.close("01", 3);
    assert_eq!(cluster.heights("01"), [0; 2]);

    cluster.nodes[0].signer = (3, key(50));
    (cluster.nodes[0].machine).handle_signer(cluster.now, 3, &key(50));
    cluster.close("01", 20);
    assert_eq!(cluster.heights("01"), [23; 2]);
}

#[test]
fn blocks_that_wait_for_a_majority_are_shown_once_the_voters_make_it_one() {
    let mut cluster = Cluster::growing();
    cluster.reaches = |from, to| [from, to].iter().all(|it| set("034").contains(*it));
    cluster.set_voters("034", set("0123"), set("01234"));
    cluster.close("034", 3);
    assert_eq!(cluster.heights("034"), [4; 3]);

    cluster.set_voters("034", set("01234"), set("01234"));
    cluster.run_for(25);
    // The newest waits a block for a proof by the first replicas.
    assert_eq!(cluster.heights("034"), [6; 3]);
}

#[test]
fn two_of_the_first_three_are_not_fresh_once_either_has_stored_a_newcomers_vote() {
    let mut cluster = Cluster::growing();
    cluster.reaches = |from, to| set("12").contains(from) == set("12").contains(to);
    cluster.run_for(3000);
    assert!(cluster.nodes[1].fresh && cluster.nodes[2].fresh);

    cluster.set_voters("1", set("012"), set("0123"));
    cluster.run_for(1600);
    assert!(!cluster.nodes[1].fresh && !cluster.nodes[2].fresh);
}

#[test]
fn a_held_replica_asks_the_resumes_voters_for_their_clocks_and_not_its_old_ledgers() {
    let mut cluster = Cluster::new(3);
    cluster.nodes[2].machine.handle_hold(Some("a loss"));
    cluster.set_voters("2", set("234"), set("234"));
    let machine = &mut cluster.nodes[2].machine;
    machine.handle_timeout(ms(0), ms(0));
    let outputs = std::iter::from_fn(|| machine.poll_output(ms(0), 0));
    let probed = outputs.filter_map(|output| match output {
        Output::Probe(peer) => Some(peer),
        _ => None,
    });
    assert_eq!(probed.collect::<ReplicaSet>(), set("34"));
}

#[test]
fn a_replica_whose_reservations_differ_shows_no_block_and_stops() {
    let mut cluster = Cluster::new(5);
    cluster.commit("01234", &jobs::opening(&cluster.network));
    cluster.close("01234", 2);
    let order = jobs::reserve(&jobs::Chain::new().intent(0), u64::MAX, u64::MAX);
    let orders = Entry::Orders(jobs::signed(&cluster.network, 1, &[order]));
    cluster.commit("0123", &orders);
    cluster.close("01234", 4);
    assert_eq!(cluster.heights("01234"), [6, 6, 6, 6, 2]);
    let headers = Vec::from_iter(
        cluster
            .nodes
            .iter()
            .map(|it| it.ledger.view().header_hash()),
    );
    assert_eq!(headers, [headers[0]; 5]);
    let status = cluster.nodes[4].machine.status(cluster.now, 0, Vec::new());
    assert_eq!(status.state, "diverged");
    assert!(status.alarm.unwrap().contains("other reservations"));
}
