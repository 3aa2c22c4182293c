//! A listening phone that sleeps, while its own clock stands still.

use std::time::Duration;

use rand::{SeedableRng, rngs::StdRng};
use tally_api::{Call, MAX_WAIT_MS};
use tally_client::{
    Patience,
    machine::{Heard, Known, Machine, Output, Received},
};
use tally_protocol::Tag;

const EPOCH: Duration = Duration::from_secs(1_000_000);
const MINUTE: Duration = Duration::from_secs(60);

/// Plays a gateway that answers at once and has no note. Returns whether it was pinged.
fn serve(machine: &mut Machine, now: Duration) -> bool {
    let mut is_pinged = false;
    while let Some(output) = machine.poll_output() {
        match output {
            Output::Dial { socket, .. } => machine.handle_connected(now, socket),
            Output::ShakeHands { socket, .. } => machine.handle_secured(now, socket),
            Output::Writable(socket) => {
                while let Some(message) = machine.poll_message(now, socket) {
                    if message.ping {
                        let pong = Received {
                            bytes: 27,
                            last: Heard::Message,
                            has_pong: true,
                            replies: Vec::new(),
                        };
                        machine.handle_received(now, socket, pong);
                        is_pinged = true;
                    }
                }
            }
            Output::Bind(_) | Output::Close(_) | Output::Changed(_) => {}
            _ => panic!("a listener without UDP gave {output:?}"),
        }
    }
    is_pinged
}

/// The phone is suspended a minute after it subscribes. Returns how long after waking it pings.
fn ping_after(suspension: Option<Duration>) -> Duration {
    let known = Known {
        udp_blocked: true,
        has_directory: true,
        ..Known::default()
    };
    let mut machine = Machine::phone(EPOCH, 1, Patience::PHONE, known, StdRng::seed_from_u64(0));
    let subscription = Call::Notes {
        tag: Tag(Default::default()),
        from_position: 0,
        limit: 1,
        wait_ms: MAX_WAIT_MS,
    };
    machine.send(EPOCH, subscription.at_least(0).into());
    serve(&mut machine, EPOCH);
    let woke = EPOCH + MINUTE;
    while let Some(now) = machine.poll_timeout().filter(|it| *it < woke) {
        machine.handle_timeout(now);
        serve(&mut machine, now);
    }
    if let Some(length) = suspension {
        machine.handle_suspension(woke, length);
    }
    loop {
        let now = machine.poll_timeout().expect("it listens").max(woke);
        assert!(now < woke + 10 * MINUTE, "it never pings");
        machine.handle_timeout(now);
        if serve(&mut machine, now) {
            return now - woke;
        }
    }
}

#[test]
fn a_ping_that_fell_due_during_suspend_goes_out_soon_after_it() {
    let awake = ping_after(None);
    let left = Patience::PHONE.idle_ping - MINUTE;
    assert_eq!(awake.as_secs(), left.as_secs());
    assert_eq!(ping_after(Some(MINUTE)), awake - MINUTE);
    assert_eq!(ping_after(Some(60 * MINUTE)), Duration::ZERO);
}
