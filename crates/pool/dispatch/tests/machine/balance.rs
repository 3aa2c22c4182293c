use tally_dispatch::machine::*;
use tally_pool_link::wire::{self, from_gateway, from_prover, to_prover};

use crate::pool::*;

#[test]
fn even_the_last_prover_is_called_from_a_dispatcher_that_no_gateway_uses() {
    const LAST: LinkId = 999;
    let mut pool = Pool::new(LAST, 4);
    let offer = from_prover::Message::Offer(wire::Offer {
        serving: Some(1),
        slots: 4,
        ..Default::default()
    });
    pool.say(LAST, testing::hello(LAST, 4));
    pool.say(
        LAST,
        wire::FromProver {
            message: Some(offer),
        },
    );
    let call = Some(to_prover::Message::ComeFrom(1));
    let is_call = |it: &Output| matches!(it, Output::ToProver(LAST, told) if told.message == call);
    // One that has just come into reach may serve gateways that have yet to.
    for (now, calls) in [(pool.now, 0), (pool.now + secs(2), 1)] {
        let ping = from_gateway::Message::Ping(wire::Ping {
            share: 2,
            sent_us: now.as_micros() as u64,
            ..Default::default()
        });
        let machine = &mut pool.machine;
        machine.handle_gateway_message(now, GATEWAY, ping.into());
        machine.handle_tick(now);
        assert_eq!(machine.drain(now).filter(is_call).count(), calls);
    }
}
