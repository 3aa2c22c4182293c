//! Asks each peer how it is doing, and acts on the answers: serves or not, and leads or hands over.

use std::{collections::BTreeMap, mem, time::Duration};

use tally_consensus::{Phase, ReplicaSet};
use tally_node::NodeStatus;
use tally_timing::{HICCUP, READING_LIFE, SLOWEST_ANSWER};

use super::{Output, Permit, Replica};
use crate::{
    rules::{
        Behind, Callers, ClockNote, Clocks, Delays, Freshness, LOOK_EVERY, Pacer, PeerReport,
        Reading, STALLED_AFTER, Slowness, Stall,
    },
    wire::{ProgressResponse, Reckoning},
};

const PROBE_EVERY: Duration = HICCUP;
/// A probe that takes longer has failed.
pub const PROBE_TIMEOUT: Duration = SLOWEST_ANSWER;
const AWAITS_UPGRADE: &str = "every replica's machine has restarted, so nothing shows how long the \
    outage was. No block is made until the upgrade is finished: run this release on every server, \
    and then `tally upgrade`";
const AWAITS_GATEWAYS: &str = "every replica's machine has restarted, and no block is made until the \
    gateways say how long the outage was. Start or reconnect one. If all are lost, revoke one: any order \
    of the operator's now makes the chain clock leap, which ends the payments that they accepted";

pub struct Health {
    pub clocks: Clocks,
    pub callers: Callers,
    pub permit: Permit,
    /// The last one that the owner was given.
    issued: Permit,
    freshness: Freshness,
    pub slowness: Slowness,
    probes: BTreeMap<u32, Probe>,
    look_at: Duration,
    was_serving: bool,
    was_slow: bool,
    alarm: Option<String>,
    /// Of reaching the tip, and of fetching old blocks.
    stalls: [Stall; 2],
}

#[derive(Clone, Copy)]
enum Probe {
    DueAt(Duration),
    /// With the highest block that this replica had signed by then, if it could tell.
    SentAt(Duration, Option<u64>),
}

impl Health {
    pub fn new(now: Duration, index: u32, height: u64) -> Self {
        Self {
            clocks: Clocks::default(),
            callers: Callers::default(),
            permit: Permit {
                height,
                proved: height,
                ..Permit::default()
            },
            issued: Permit::default(),
            freshness: Freshness::default(),
            slowness: Slowness::new(index, 0),
            probes: BTreeMap::new(),
            look_at: now + LOOK_EVERY,
            was_serving: false,
            was_slow: false,
            alarm: None,
            stalls: Default::default(),
        }
    }

    /// The second of `sets` includes the first.
    pub fn handle_members(&mut self, now: Duration, me: u32, sets: [ReplicaSet; 2]) {
        let [_, members] = sets;
        let probe = |peer| (peer, *self.probes.get(&peer).unwrap_or(&Probe::DueAt(now)));
        self.probes = members.without(me).iter().map(probe).collect();
        self.clocks.handle_members(members);
        self.slowness.handle_members(members);
        self.freshness.handle_members(me, &sets);
        self.confirm();
    }

    pub fn due_at(&self) -> Duration {
        let probes = self.probes.values().filter_map(|probe| match probe {
            Probe::DueAt(at) => Some(*at),
            Probe::SentAt(..) => None,
        });
        probes.fold(self.look_at, Ord::min)
    }

    fn confirm(&mut self) {
        let until = self.freshness.handle_tip(self.permit.height);
        self.permit.fresh_until = until.unwrap_or_default();
    }
}

impl Replica {
    /// `disk_delay` is the age of the oldest write that the log has not synced.
    pub fn handle_timeout(&mut self, now: Duration, disk_delay: Duration) {
        let signed = self.highest_signed();
        for (peer, probe) in &mut self.health.probes {
            if matches!(probe, Probe::DueAt(at) if *at <= now) {
                *probe = Probe::SentAt(now, signed);
                self.health.slowness.handle_asked(now, *peer);
                self.outputs.push_back(Output::Probe(*peer));
            }
        }
        if now >= self.health.look_at {
            self.health.look_at = now + LOOK_EVERY;
            self.look(now, disk_delay);
        }
    }

    /// Call it after each [`Self::handle_timeout`].
    pub fn pace(&mut self, now: Duration, pacer: &mut Pacer) {
        pacer.handle_lateness(now, self.health.slowness.lateness());
        self.health.slowness.handle_load(pacer.can_shed());
    }

    /// This replica's answer to a probe.
    pub fn progress(&self, now: Duration, date_ms: u64) -> ProgressResponse {
        let own = self.health.slowness.own_report();
        let chain_clock = (self.timeline.reckoning(now)).or(self.health.clocks.recalled(now));
        let calls = |role| match self.timeline.needs_outage() {
            true => self.health.callers.own(now, role),
            false => Vec::new(),
        };
        let [gateway_calls, dispatcher_calls, mirror_calls] = Callers::ROLES.map(calls);
        ProgressResponse {
            serving_tip: self.serves(now).then_some(self.height()),
            attested: self.attested(),
            signed: self.highest_signed(),
            applied: self.signed(),
            possible_voters: self.log.possible_voters.bits(),
            clock_ms: date_ms,
            chain_clock,
            gateway_calls,
            dispatcher_calls,
            mirror_calls,
            dated_clock: (self.health.clocks.dated(date_ms))
                .filter(|_| self.timeline.needs_outage()),
            delays_us: own.delays.0.map(|delay| delay.as_micros() as u64).into(),
            distance_us: own.distance.as_micros() as u64,
            judging_us: own.judging.map(|it| it.as_micros() as u64),
            resting: own.is_resting,
            padding: Default::default(),
        }
    }

    /// The date by the replicas' clocks together. `date_ms` is this machine's.
    pub fn present_ms(&self, now: Duration, date_ms: u64) -> u64 {
        (self.health.clocks).present_ms(now, date_ms, self.timeline.date_ms())
    }

    /// What the chain clock reads now, by this replica's note from before its start.
    pub fn handle_reckoning(&mut self, now: Duration, reckoning: Reckoning) {
        self.health.clocks.handle_reckoning(now, reckoning);
    }

    /// That note, with the date that this machine had then.
    pub fn handle_dated_note(&mut self, note: ClockNote, date_ms: u64) {
        self.health.clocks.handle_dated_note(note, date_ms);
    }

    /// What to note for the next start, once this process has followed the chain clock.
    pub fn chain_clock(&self, now: Duration) -> Option<Reckoning> {
        self.timeline.reckoning(now)
    }

    /// `None` if the probe failed.
    pub fn handle_progress(&mut self, now: Duration, peer: u32, answer: Option<ProgressResponse>) {
        let health = &mut self.health;
        let Some(&Probe::SentAt(asked_at, own)) = health.probes.get(&peer) else {
            return;
        };
        (health.probes).insert(peer, Probe::DueAt(asked_at + PROBE_EVERY));
        let Some(answer) = answer else {
            return;
        };
        let delays_us = std::array::from_fn(|at| answer.delays_us.get(at).copied().unwrap_or(0));
        let report = PeerReport {
            delays: Delays(delays_us.map(Duration::from_micros)),
            distance: Duration::from_micros(answer.distance_us),
            judging: answer.judging_us.map(Duration::from_micros),
            is_serving: answer.serving_tip.is_some(),
            is_resting: answer.resting,
        };
        health.slowness.handle_answer(now, peer, report);
        let reading = Reading {
            date_ms: answer.clock_ms,
            reckoning: answer.chain_clock,
            dated: answer.dated_clock,
            height: answer.signed.map(|_| answer.attested),
        };
        (health.clocks).handle_reading(now, peer, asked_at, reading);
        if now < asked_at + READING_LIFE {
            let calls = [
                &answer.gateway_calls,
                &answer.dispatcher_calls,
                &answer.mirror_calls,
            ];
            for (role, calls) in Callers::ROLES.into_iter().zip(calls) {
                health.callers.handle_peers(now, peer, role, calls);
            }
        }
        if let Some(reckoning) = answer.chain_clock
            && self.is_caught_up
            && now < asked_at + READING_LIFE
        {
            self.timeline.handle_reckoning(now, reckoning);
        }
        // With voters that this replica has not heard of, others may be a majority without the two.
        let unheard_of = ReplicaSet::from_bits(answer.possible_voters) - self.log.possible_voters;
        let theirs = answer.signed.filter(|_| unheard_of.is_empty());
        (health.freshness).handle_answer(now, peer, asked_at, [own, theirs]);
        health.confirm();
        self.handle_peers_blocks(now, peer, &answer);
    }

    /// A padded probe has left for the peer.
    pub fn handle_large_asked(&mut self, now: Duration, peer: u32) {
        if self.health.probes.contains_key(&peer) {
            self.health.slowness.handle_large_asked(now, peer);
        }
    }

    pub fn handle_large_answer(&mut self, now: Duration, peer: u32) {
        if self.health.probes.contains_key(&peer) {
            self.health.slowness.handle_large_answer(now, peer);
        }
    }

    /// This replica or a peer holds a proof of block `height`.
    pub fn handle_proved(&mut self, now: Duration, height: u64) {
        self.health.permit.proved = height.max(self.health.permit.proved);
        if let Some(sequencer) = &mut self.lead.sequencer {
            sequencer.handle_proved(now, height);
        }
    }

    /// Reads are now answered from block `height`.
    pub fn handle_published(&mut self, height: u64) {
        self.health.permit.height = height;
        self.health.confirm();
    }

    /// While there is a reason, no client is answered and no batch is taken. Blocks go on.
    pub fn handle_hold(&mut self, reason: Option<&'static str>) {
        self.health.permit.hold = reason;
    }

    pub fn raise_alarm(&mut self, alarm: String) {
        tracing::error!("{alarm}");
        if !self.health.permit.has_diverged {
            self.health.alarm = Some(alarm);
        }
    }

    /// The tip's.
    pub fn height(&self) -> u64 {
        self.health.permit.height
    }

    /// The process has read this much of checkpoints by now.
    pub fn handle_read(&mut self, now: Duration, bytes: u64) {
        self.health.stalls[0].handle_read(now, bytes);
    }

    /// What `tally status` shows. The archive lacks `missing` blocks, and the stores have `alarms`.
    pub fn status(&mut self, now: Duration, missing: u64, alarms: Vec<String>) -> NodeStatus {
        let is_overdue = self.lead.awaits_gateways && self.lead.is_overdue(now);
        let doubt = self.lead.awaits_upgrade.then_some(AWAITS_UPGRADE);
        let doubt = (doubt.or(is_overdue.then_some(AWAITS_GATEWAYS))).map(str::to_owned);
        let ready = self.is_ready(now);
        let stall = self.handle_missing(now, missing);
        let stall = doubt.or(stall);
        let (log, health) = (&self.log, &self.health);
        let state = match log.phase {
            _ if health.permit.has_diverged => "diverged".to_owned(),
            Phase::Open if self.is_caught_up && !self.members.contains(self.index) => {
                "not a member".to_owned()
            }
            Phase::Open if log.leading => "leader".to_owned(),
            Phase::Open if ready => "follower".to_owned(),
            Phase::Open if log.leader.is_some() => "catching up".to_owned(),
            Phase::Open => "no leader".to_owned(),
            phase => phase.to_string(),
        };
        let alarms: Vec<_> = (health.alarm.clone().into_iter())
            .chain(stall)
            .chain(log.alarms.clone())
            .chain(alarms)
            .collect();
        let slow: Vec<_> = (health.slowness.slow())
            .map(|(index, delay, by)| serde_json::json!({"replica": index, "why": delay.to_string(), "ms": by.as_millis() as u64}))
            .collect();
        let [voters, members] = [log.voters, log.members].map(|set| Vec::from_iter(set.iter()));
        NodeStatus {
            ready,
            state,
            height: Some(self.height()),
            leader: log.leading,
            waiting_for: log.waiting_for.clone(),
            alarm: (!alarms.is_empty()).then(|| alarms.join("; ")),
            details: serde_json::json!({
                "term": log.term,
                "leader": log.leader,
            "voters": voters,
            "members": members,
                "slow": slow,
                "clock_leaps": self.timeline.last().clock().leaps(),
                "awaits_upgrade": self.lead.awaits_upgrade,
                "blocks_missing": missing,
            }),
            ..NodeStatus::default()
        }
    }

    pub(super) fn renew_permit(&mut self) {
        let permit = self.health.permit;
        if mem::replace(&mut self.health.issued, permit) != permit {
            self.outputs.push_back(Output::Permit(permit));
        }
    }

    fn is_ready(&self, now: Duration) -> bool {
        self.serves(now) && self.log.leader.is_some() && !self.lead.awaits_upgrade
    }

    pub(super) fn serves(&self, now: Duration) -> bool {
        self.health.permit.check(now).is_ok()
    }

    /// `None` until the replay has passed all that this replica may have signed before its start, and
    /// while it is held: it may have signed blocks that are lost.
    fn highest_signed(&self) -> Option<u64> {
        (self.is_caught_up && self.health.permit.hold.is_none()).then(|| self.signed())
    }

    fn look(&mut self, now: Duration, disk_delay: Duration) {
        let (serves, health) = (self.serves(now), &mut self.health);
        let behind_for = health.freshness.behind_for(now);
        (health.slowness).handle_look(now, disk_delay, behind_for, serves);
        if mem::replace(&mut health.was_serving, serves) && !serves {
            self.outputs.push_back(Output::EndFeeds);
        }
        let verdict = (health.slowness.slow()).find(|(slow, ..)| *slow == self.index);
        if mem::replace(&mut health.was_slow, verdict.is_some()) != verdict.is_some() {
            self.outputs.push_back(Output::Slow(verdict.is_some()));
        }
        if self.log.leading
            && let Some(successor) = health.slowness.poll_successor(now)
        {
            let own = health.slowness.own_report();
            match verdict {
                Some((_, delay, by)) => {
                    tracing::warn!(successor, ?by, ?own.judging, "handing over the lead, since {delay}")
                }
                None => {
                    tracing::info!(successor, ?own.distance, ?own.judging, "handing over the lead to a replica that is better placed")
                }
            }
            self.outputs.push_back(Output::PassLead(successor));
        }
    }

    /// The archive lacks `missing` blocks. Returns the alarm for a stall, which only shows over many
    /// calls, so call it every second or so whether or not anybody asks for the status.
    pub fn handle_missing(&mut self, now: Duration, missing: u64) -> Option<String> {
        let ready = self.is_ready(now);
        let Permit { height, proved, .. } = self.health.permit;
        let behind = |blocks, fetched_bytes| Behind {
            blocks,
            height,
            fetched_bytes,
        };
        let lag = behind(proved.saturating_sub(height), self.log.fetched_bytes);
        let [tip, old_blocks] = &mut self.health.stalls;
        let tip = tip.handle_look(now, (!ready).then_some(lag));
        let old_blocks = old_blocks.handle_look(now, (missing > 0).then(|| behind(missing, 0)));
        let what = match (tip, old_blocks) {
            (true, _) => format!("is not serving, at block {height}"),
            (_, true) => format!("lacks {missing} old blocks"),
            _ => return None,
        };
        Some(stalled(&what))
    }
}

/// The alarm of a replica that `what`, and gets nowhere.
pub fn stalled(what: &str) -> String {
    format!(
        "this replica {what}, and has made no progress for over {STALLED_AFTER:?}: \
         check the other replicas, its links to them and its disk"
    )
}
