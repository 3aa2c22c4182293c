//! A client's only address may be a load balancer, with a hung gateway behind one connection and a
//! sound one behind the next. So while its session is late, further connections race it.

use std::{io, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tally_api::frames::FILLER;
use tally_timing::HICCUP;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::{
    Shared,
    state::{LINGER, State},
};
use crate::{budget::Extra, wire::Wire};

/// The time that each connection gets before the next, or two round trips if that is longer.
const STAGGER: Duration = HICCUP.saturating_mul(4);
/// If half the gateways are hung, one client in 32 meets only those, and waits to dial afresh.
const MOST_AT_ONCE: usize = 4;

/// Returns a connection that has shaken hands while the link's own stayed silent.
pub(super) async fn overtake(link: &Shared) -> Box<Wire> {
    loop {
        link.until(|state| is_stuck(state).then_some(())).await;
        tokio::select! {
            biased;
            () = link.until(|state| (!is_stuck(state)).then_some(())) => {}
            wire = Box::pin(race(link)) => {
                let mut state = link.state.lock();
                if state.is_open {
                    state.overtaken_at = Some(Instant::now());
                }
                return wire;
            }
        }
    }
}

/// A proxy may be holding back a long reply, which would never come if every session were replaced.
fn is_stuck(state: &State) -> bool {
    let is_spared = state.is_open && state.overtaken_at.is_some_and(|at| at.elapsed() < LINGER);
    state.liveness.is_late && !(state.is_resolving || state.liveness.is_in_transfer() || is_spared)
}

async fn race(link: &Shared) -> Box<Wire> {
    let stagger = STAGGER.max(2 * link.memory.lock().round_trip().smoothed());
    let mut turns = interval_at(Instant::now() + stagger, stagger);
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut attempts = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(attempt) = attempts.next() => if let Ok(wire) = attempt {
                return Box::new(wire);
            },
            _ = turns.tick() => if attempts.len() < MOST_AT_ONCE && link.spend(Extra::Retry) {
                attempts.push(dial(link));
            }
        }
    }
}

async fn dial(link: &Shared) -> io::Result<Wire> {
    let stream = link
        .dialer
        .connect(link.dialer.packets.after_silence)
        .await?;
    link.dialer.secure(stream, FILLER, Vec::new()).await
}
