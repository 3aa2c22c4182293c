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

/// As a partition heals, a gateway of the other side may come before that side's dispatcher does.
#[test]
fn no_prover_is_taken_for_unused_from_a_dispatcher_that_a_gateway_uses_and_that_has_not_been_heard()
{
    let mut machine = testing::dispatcher(0, Config::default());
    for (prover, serving) in [(0, 0), (1, 1)] {
        let offer = from_prover::Message::Offer(wire::Offer {
            serving: Some(serving),
            slots: 4,
            ..Default::default()
        });
        for message in [testing::hello(prover, 4), offer.into()] {
            machine.handle_prover_message(Time::ZERO, prover, message);
        }
    }
    for (link, share, used) in [(GATEWAY, wire::WHOLE_SHARE, 0), (GATEWAY - 1, 0, 1)] {
        let ping = from_gateway::Message::Ping(wire::Ping {
            share,
            uses: wire::bit(used),
            ..Default::default()
        });
        machine.handle_gateway_joined(link);
        machine.handle_gateway_message(ms(900), link, ping.into());
    }
    machine.handle_tick(ms(900));
    let call = Some(to_prover::Message::ComeFrom(1));
    let is_call = |it: Output| matches!(it, Output::ToProver(_, told) if told.message == call);
    assert!(!machine.drain(ms(900)).any(is_call));
}

/// Prover 0 answers each echo 2 ms later, and the other nine 50 ms later.
fn told_prover_delay(first_is_near: bool) -> Time {
    let mut machine = testing::dispatcher(0, Config::default());
    machine.handle_gateway_joined(GATEWAY);
    for prover in 0..10 {
        let offer = from_prover::Message::Offer(wire::Offer {
            serving: Some(u32::from(prover > 0)),
            slots: 4,
            is_near: prover == 0 && first_is_near,
            ..Default::default()
        });
        for message in [testing::hello(prover, 4), offer.into()] {
            machine.handle_prover_message(Time::ZERO, prover, message);
        }
    }
    for now in (1..30).map(|tick| ms(100) * tick) {
        machine.handle_tick(now);
        for output in Vec::from_iter(machine.drain(now)) {
            if let Output::ToProver(prover, told) = output
                && let Some(to_prover::Message::Echo(sent)) = told.message
            {
                let back = now + ms(if prover == 0 { 2 } else { 50 });
                machine.handle_prover_message(
                    back,
                    prover,
                    from_prover::Message::Echo(sent).into(),
                );
            }
        }
    }
    let ping = from_gateway::Message::Ping(wire::Ping::default());
    machine.handle_gateway_message(secs(3), GATEWAY, ping.into());
    let delay = machine.drain(secs(3)).find_map(|output| match output {
        Output::ToGateway(_, told) => match told.message {
            Some(wire::to_gateway::Message::Status(status)) => Some(status.prover_delay_us),
            _ => None,
        },
        _ => None,
    });
    Time::from_micros(delay.expect("a ping is answered"))
}

#[test]
fn provers_in_other_regions_count_against_a_dispatcher_only_if_it_has_none_of_its_own() {
    assert_eq!([true, false].map(told_prover_delay), [ms(2), ms(50)]);
}
