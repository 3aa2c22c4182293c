//! A link's own timer: checks while the server owes an answer, and pings while it does not.

use std::{mem, ops::ControlFlow, time::Duration};

use tally_timing::SLOWEST_ROUND_TRIP;

use super::{
    Notice, SILENT, Scope,
    liveness::{Nap, Urgency, Verdict},
    probe::Scout,
    state::Idling,
};
use crate::machine::Output;

/// The least that keeps a day in the background under 200 KB. Twice this is inside the four minutes
/// for which a common load balancer remembers a connection.
const PROBE_AFTER: Duration = Duration::from_secs(115);

#[derive(Default)]
pub(super) enum Watch {
    /// A phone's link has no call and no session. Another link has failed, and waits to dial again.
    #[default]
    Off,
    /// `advance` will choose between idling and checking.
    Starting,
    /// The server owes nothing.
    Idle {
        plan: Idling,
        step: IdleStep,
        until: Duration,
    },
    /// `advance` will set the next check, once the client has acted on the last.
    Checked,
    Checking {
        at: Duration,
    },
    Napping {
        nap: Nap,
        urgency: Urgency,
    },
}

/// What ends at an idle link's timer.
pub(super) enum IdleStep {
    /// A probe takes half a ping's bytes, but keeps no router from forgetting the connection.
    BeforeProbe,
    /// If the gateway does not answer it, a ping is due at once.
    Probing(Scout),
    BeforeTurn,
    BeforePing,
}

impl Watch {
    pub fn advance(&mut self, link: &mut Scope) {
        let owed = link.owed();
        match *self {
            Self::Idle { plan, .. } if owed.is_none() && plan == link.idling() => {}
            Self::Starting | Self::Idle { .. } if owed.is_none() => {
                self.stop(link);
                *self = idle(link);
            }
            Self::Starting | Self::Idle { .. } | Self::Checked => {
                self.stop(link);
                let at = link.now + link.state.liveness.period(link.memory.round_trip());
                *self = begin_nap(link).unwrap_or(Self::Checking { at });
            }
            Self::Napping { nap, urgency }
                if owed != Some(urgency) || !link.state.liveness.is_napping() =>
            {
                link.state.liveness.end_nap(link.now);
                *self = Self::Checking {
                    at: nap.end_early(link.now),
                };
            }
            Self::Off | Self::Checking { .. } | Self::Napping { .. } => {}
        }
    }

    pub fn stop(&mut self, link: &mut Scope) {
        if let Some(scout) = mem::take(self).scout() {
            link.output(Output::Close(scout.socket));
        }
    }

    pub fn scout(&mut self) -> Option<&mut Scout> {
        match self {
            Self::Idle {
                step: IdleStep::Probing(scout),
                ..
            } => Some(scout),
            _ => None,
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        match self {
            Self::Off | Self::Starting | Self::Checked => None,
            Self::Idle { until: at, .. } | Self::Checking { at } => Some(*at),
            Self::Napping { nap, .. } => Some(nap.end()),
        }
    }

    /// Breaks with why the link has failed, or with nothing once it is no longer needed.
    pub fn handle_timeout(&mut self, link: &mut Scope) -> ControlFlow<Option<&'static str>> {
        let Self::Idle { step, until, .. } = self else {
            link.state.liveness.end_nap(link.now);
            *self = match check(link) {
                Verdict::Idle => Self::Starting,
                Verdict::Waiting | Verdict::Late => Self::Checked,
                Verdict::Dead => return ControlFlow::Break(Some(SILENT)),
            };
            return ControlFlow::Continue(());
        };
        match step {
            IdleStep::BeforeProbe => {
                let socket = link.open(Output::Bind);
                *step = IdleStep::Probing(Scout {
                    socket,
                    probe: None,
                });
                *until = link.now + link.memory.round_trip().late_after() + SLOWEST_ROUND_TRIP;
            }
            IdleStep::Probing(_) => self.end_probe(link, false),
            IdleStep::BeforeTurn => {
                *step = IdleStep::BeforePing;
                link.notify(Notice::AwaitsTurn);
            }
            IdleStep::BeforePing if link.state.end_idling(link.now) => {
                *self = Self::Starting;
                if link.common.patience.is_frugal {
                    link.memory.pings.handle_sent();
                }
                link.notify(Notice::Pings);
            }
            IdleStep::BeforePing => return ControlFlow::Break(None),
        }
        ControlFlow::Continue(())
    }

    pub fn end_probe(&mut self, link: &mut Scope, is_answered: bool) {
        if let Self::Idle { plan, .. } = *self {
            self.stop(link);
            let missed = &mut link.state.missed_probes;
            *missed = if is_answered { 0 } else { *missed + 1 };
            // Or the change of plan would begin the rest anew, with no ping.
            let plan = Idling {
                probes: link.idling().probes,
                ..plan
            };
            let until = link.now + PROBE_AFTER * u32::from(is_answered);
            *self = Self::Idle {
                plan,
                step: last_step(plan),
                until,
            };
        }
    }

    /// Moves the end of a rest.
    pub fn move_rest(&mut self, to: impl FnOnce(Duration) -> Duration) {
        if let Self::Idle { step, until, .. } = self
            && !matches!(step, IdleStep::Probing(_))
        {
            *until = to(*until);
        }
    }
}

fn idle(link: &Scope) -> Watch {
    let plan = link.idling();
    let (step, time) = match plan.probes && link.memory.trusts_probes() {
        true => (IdleStep::BeforeProbe, PROBE_AFTER),
        false => (last_step(plan), plan.time),
    };
    let until = link.now + time;
    Watch::Idle { plan, step, until }
}

fn last_step(plan: Idling) -> IdleStep {
    match plan.takes_turns {
        true => IdleStep::BeforeTurn,
        false => IdleStep::BeforePing,
    }
}

/// Only a phone naps. Other links are few and busy, and judge their reads at every check.
fn begin_nap(link: &mut Scope) -> Option<Watch> {
    let urgency = link.owed().filter(|_| link.state.on_demand)?;
    let (longest, round_trip) = (
        link.state.time_to_overdue(link.now),
        link.memory.round_trip(),
    );
    let nap = (link.state.liveness).begin_nap(link.now, longest, urgency, round_trip)?;
    Some(Watch::Napping { nap, urgency })
}

fn check(link: &mut Scope) -> Verdict {
    let (now, owed, state) = (link.now, link.owed(), &mut *link.state);
    let was_late = state.liveness.is_late;
    state.liveness.probes_rarely = state.has_only_held_datagrams();
    let verdict = match state.liveness.check(now, owed, link.memory.round_trip()) {
        Verdict::Dead if state.is_resolving => Verdict::Late,
        verdict => verdict,
    };
    let is_listening = state.owed() == Some(Urgency::Listener);
    if verdict == Verdict::Late && !was_late && is_listening && link.common.patience.hushes {
        link.memory.pings.handle_late();
    }
    match verdict {
        Verdict::Late => report_silence(link),
        Verdict::Waiting => link.notify(Notice::Alive),
        Verdict::Idle | Verdict::Dead => {}
    }
    verdict
}

fn report_silence(link: &mut Scope) {
    let (now, server) = (link.now, link.state.server);
    if let Some(opened_at) = link.state.opened_at {
        link.memory.black_hole.handle_late_session(now, opened_at);
    }

    link.memory.silent_since.get_or_insert(now);
    let direct = link.state.give_up_direct_calls();
    link.fail(direct, SILENT);
    let notices = link.state.race_all().map(|it| (server, Notice::Silent(it)));
    link.common.notices.extend(notices);
}
