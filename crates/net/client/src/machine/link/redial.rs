//! A client's only address may be a load balancer, with a hung gateway behind one connection and a
//! sound one behind the next. So while its session is late, further connections race it.

use std::time::Duration;

use tally_timing::HICCUP;

use super::{LINGER, Scope};
use crate::machine::{Output, Socket, budget::Extra};

/// The time that each connection gets before the next, or two round trips if that is longer.
const STAGGER: Duration = HICCUP.saturating_mul(4);
/// If half the gateways are hung, one client in 32 meets only those, and waits to dial afresh.
const MOST_AT_ONCE: usize = 4;

#[derive(Default)]
pub(super) struct Redial {
    /// `None` unless the link is stuck.
    pub next_turn: Option<Duration>,
    stagger: Duration,
    pub attempts: Vec<Socket>,
    /// When a newer connection last took the place of an open session.
    overtaken_at: Option<Duration>,
}

impl Redial {
    pub fn advance(&mut self, link: &mut Scope) {
        let state = &link.state;
        // A proxy may be holding back a long reply, which would never come if every session were replaced.
        let is_spared =
            state.is_open() && self.overtaken_at.is_some_and(|at| link.now - at < LINGER);
        let is_excused = state.is_resolving || state.liveness.is_in_transfer() || is_spared;
        if !state.liveness.is_late || is_excused {
            self.stop(link);
        } else if self.next_turn.is_none() {
            self.stagger = STAGGER.max(2 * link.round_trip());
            self.next_turn = Some(link.now + self.stagger);
        }
    }

    pub fn handle_timeout(&mut self, link: &mut Scope) {
        self.next_turn = Some(link.now + self.stagger);
        if self.attempts.len() < MOST_AT_ONCE && link.spend(Extra::Redial) {
            let after_silence = true;
            self.attempts.push(link.open(|socket| Output::Dial {
                socket,
                after_silence,
            }));
        }
    }

    /// This connection has shaken hands while the link's own stayed silent, and is now the link's.
    pub fn win(&mut self, link: &mut Scope, socket: Socket) {
        if link.state.is_open() {
            self.overtaken_at = Some(link.now);
        }
        self.attempts.retain(|&it| it != socket);
        self.stop(link);
    }

    pub fn stop(&mut self, link: &mut Scope) {
        self.next_turn = None;
        (self.attempts.drain(..)).for_each(|socket| link.output(Output::Close(socket)));
    }
}
