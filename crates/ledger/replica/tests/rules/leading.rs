use tally_consensus::{Location, Phase, Position, Status};
use tally_ledger::Ledger;
use tally_protocol::{Close, Entry, Keyring, Pace, testing::TestNetwork};
use tally_replica::{
    machine::{Output, Replica},
    summarize,
    wire::ProgressResponse,
};

use crate::ms;

#[test]
fn a_leader_that_has_only_replayed_old_blocks_leaves_no_time_out_of_the_chain_clock() {
    let network = TestNetwork::default();
    let (genesis, tip_ms) = (&network.genesis, network.genesis.header().time_ms + 125);
    let mut ledger = Ledger::from_genesis(genesis.clone(), Vec::new()).unwrap();
    let keyring = Keyring::new(genesis.clone());
    let mut replica = Replica::new(ms(0), 0, &keyring, ledger.view());
    let status = |leading| Status {
        phase: Phase::Open,
        leader: Some(0),
        term: 2,
        caught_up: true,
        leading,
        ..Status::default()
    };
    // It has passed what was committed at its start. The block that follows is 20 s old by now.
    replica.handle_log(ms(0), status(false));
    let close = Entry::Close(Close {
        time_ms: tip_ms,
        pace: Some(Pace {
            elapsed_ms: 125,
            interval_ms: 125,
        }),
    });
    let location = Location {
        segment: 0,
        offset: 0,
        length: 1,
    };
    let position = Position { term: 1, index: 1 };
    replica.handle_committed(ms(0), position, location, anyhow::Ok(close));

    for now in (0..2000).step_by(25) {
        let (now, date_ms) = (ms(now), tip_ms + 20_000 + now);
        replica.handle_timeout(now, ms(0));
        while let Some(output) = replica.poll_output(now, date_ms) {
            match output {
                Output::Apply(block) => {
                    let block = block.apply(&mut ledger, &keyring).unwrap();
                    replica.handle_signed(&block, block.sign(0, &network.replicas[0]));
                    let summary = summarize(&block);
                    replica.handle_applied(now, block, summary);
                    replica.handle_log(now, status(true));
                }
                Output::Probe(peer) => {
                    let answer = ProgressResponse {
                        signed: Some(1),
                        clock_ms: date_ms,
                        ..ProgressResponse::default()
                    };
                    replica.handle_progress(now, peer, Some(answer));
                }
                Output::RecallHeaders { term, .. } => replica.handle_recalled(term, &[]),
                Output::Propose { mut entries, .. } => {
                    let last = Entry::decode(&genesis.network(), entries.pop().unwrap());
                    let Ok(Entry::Close(close)) = last else {
                        panic!("nothing was offered");
                    };
                    return assert_eq!(close.pace.unwrap().elapsed_ms, date_ms - tip_ms);
                }
                _ => {}
            }
        }
    }
    panic!("it closed no block");
}
