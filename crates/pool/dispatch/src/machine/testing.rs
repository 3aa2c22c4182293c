//! A dispatcher on the test network, and what its provers say, for tests and simulations.

use std::sync::LazyLock;

use bytes::Bytes;
use tally_pool_link::wire::{self, answer, from_prover::Message};
use tally_protocol::testing::{TestNetwork, key};
use tally_protocol::{BlockPath, CheckedHeader, Grant, encode};

use super::{Config, Dispatcher, JobKey, LinkId, Task, Time};

pub const TICKET_KEY: &[u8] = &[9; 32];

static NETWORK: LazyLock<TestNetwork> = LazyLock::new(TestNetwork::default);

/// It knows block 0.
pub fn dispatcher(index: u32, config: Config) -> Dispatcher {
    let genesis = &NETWORK.genesis;
    let mut dispatcher = Dispatcher::new(index, genesis, config, TICKET_KEY);
    let (tip, header, path) = (CheckedHeader::genesis(genesis), genesis.header(), vec![]);
    let started = dispatcher.handle_start(Time::ZERO, &tip, &BlockPath { header, path }, &tip);
    started.expect("block 0 needs no path");
    dispatcher
}

pub fn hello(prover: LinkId, slots: u32) -> wire::FromProver {
    let hello = wire::Hello {
        release: tally_protocol::RELEASE.into(),
        name: format!("node-{prover}"),
        slots,
        credential: encode(&NETWORK.certify(Grant::Prover, &key(1))).into(),
    };
    Message::Hello(hello).into()
}

/// To dispatcher 0. With no slots, the prover is stopping.
pub fn offer(slots: u32) -> wire::FromProver {
    let offer = wire::Offer {
        serving: (slots > 0).then_some(0),
        slots,
        ..Default::default()
    };
    Message::Offer(offer).into()
}

pub fn answer(job: JobKey, task: Task, result: answer::Result) -> wire::FromProver {
    let answer = wire::Answer {
        job: Bytes::copy_from_slice(&job.to_le_bytes()),
        check: task == Task::Check,
        result: Some(result),
        reference_height: 0,
        reference_hash: Bytes::from_static(&[0; 32]),
    };
    Message::Answer(answer).into()
}
