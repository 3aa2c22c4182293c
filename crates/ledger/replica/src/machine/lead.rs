//! Runs a [`Sequencer`] for as long as this replica leads the log.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use tally_api::{Refusal, pb::BlockAge};
use tally_consensus::Position;
use tally_ledger::View;
use tally_node::Peer;
use tally_protocol::{Change, Directive, Entry, Header, LIFETIME_BLOCKS};
use tally_timing::RESTART;

use super::{Offer, Output, Replica};
use crate::rules::{
    Closer, LOOK_EVERY, MAX_UNPROVED_BLOCKS, NoCredit, Outage, Promising, Sequencer, Standing,
    StreamId, Timeline,
};

/// The last term that this replica was elected in. It may lose the lead and regain it in that term.
#[derive(Default)]
pub struct Lead {
    term: u64,
    elected_at: Duration,
    pub sequencer: Option<Sequencer>,
    /// Made with the sequencer.
    pub promising: Promising,
    /// Zero, but in a simulation. See [`Sequencer::with_scale`].
    pub scale: u64,
    /// Of the last sequencer that was stopped, whose closes may yet commit.
    stopped: Option<Closer>,
    /// The entries that the sequencer has taken and the log has not delivered, in the log's order.
    checked: VecDeque<Entry>,
    is_recalling: bool,
    /// Proposals whose outcome is still to come.
    unanswered: usize,
    /// The end of the last one that was stored.
    stored: Option<Position>,
    /// Keeps a log that says it leads and takes nothing from being asked in a tight loop.
    resume_at: Duration,
    /// The chain clock has to leap, and some server may not know what a leap is.
    pub awaits_upgrade: bool,
    /// It has to leap, unless a node that is yet to call has measured the outage.
    pub awaits_gateways: bool,
}

impl Lead {
    pub fn term(&self) -> u64 {
        self.term
    }

    /// Every gateway that can reach the replicas has called by now.
    pub fn is_overdue(&self, now: Duration) -> bool {
        now >= self.elected_at + RESTART
    }

    pub fn due_at(&self) -> Option<Duration> {
        self.sequencer.as_ref()?.due_at()
    }

    /// The last block of `timeline` was closed in `term`.
    pub fn handle_applied(&mut self, term: u64, timeline: &mut Timeline) {
        match (&mut self.sequencer, &mut self.stopped) {
            (Some(sequencer), _) => sequencer.handle_applied(timeline),
            (None, Some(closer)) if term == self.term => closer.handle_applied(timeline),
            (None, _) => {}
        }
    }

    pub fn take(&mut self, now: Duration, stream: StreamId, entry: Entry) -> Result<(), NoCredit> {
        let sequencer = self.sequencer.as_mut().ok_or(NoCredit)?;
        if entry.needs_own_block() {
            let is_officers =
                matches!(&entry, Entry::Directive(it) if it.directive.officer().is_some());
            return sequencer.handle_entry_for_own_block(stream, entry.to_bytes(), is_officers);
        }
        sequencer.handle_entry(now, stream, entry.to_bytes())?;
        self.checked.push_back(entry);
        Ok(())
    }
}

impl Replica {
    /// How the oldest unanswered [`Output::Propose`] of `term` ended: stored up to a position, or not.
    pub fn handle_outcome(&mut self, now: Duration, term: u64, stored: Option<Position>) {
        let lead = &mut self.lead;
        if term != lead.term {
            return;
        }
        lead.unanswered -= 1;
        lead.stored = lead.stored.max(stored);
        match (&mut lead.sequencer, stored) {
            (Some(sequencer), Some(_)) => sequencer.handle_stored(now),
            _ => self.stop_leading(now),
        }
    }

    /// Those of the headers that the archive has.
    pub fn handle_recalled(&mut self, term: u64, headers: &[Header]) {
        if term == self.lead.term {
            headers
                .iter()
                .for_each(|it| self.timeline.handle_promise(it));
            self.lead.is_recalling = false;
        }
    }

    /// Call it before the stream for a directive is opened: a leader that waits to leap takes no stream.
    pub fn handle_coming(&mut self, offer: &Offer) {
        let is_rulebook = |change: &Change| matches!(change, Change::Rulebook(_));
        for entry in offer.entries() {
            if let Entry::Directive(signed) = entry
                && signed.directive.officer().is_none()
            {
                let amendment = signed.to_amendment();
                // A replica gives these by itself: the register's opening, and a lost order.
                let is_own = amendment.as_ref().is_some_and(|it| it.expects.number == 0)
                    || matches!(signed.directive, Directive::Reinstate { .. });
                self.has_operators_order |= !is_own;
                self.may_leap |= amendment.is_some_and(|it| it.changes.iter().any(is_rulebook));
            }
        }
    }

    /// A gateway, dispatcher or mirror says how old its newest block is.
    pub fn handle_call(&mut self, now: Duration, caller: Peer, block: Option<BlockAge>) {
        self.health.callers.handle_call(now, caller, block);
    }

    /// Gives no promise credit for a while, and returns how many reservations stand or may yet be granted.
    pub fn pause_promises(&mut self, now: Duration) -> Result<usize, Refusal> {
        match self.lead.sequencer {
            Some(_) => Ok(self.lead.promising.pause(now, &self.standing)),
            None => Err(self.not_leader()),
        }
    }

    /// The ledger has come as far as `view`.
    pub(super) fn follow_reservations(&mut self, now: Duration, view: &View) {
        self.standing = Standing::of(view);
        self.lead.promising.handle_applied(now, view.height());
    }

    /// The log's next entry, if this replica has checked it as leader.
    pub fn take_checked(&mut self, payload: &Bytes) -> Option<Entry> {
        let is_same = |own: Bytes| std::ptr::eq(&*own, &**payload) || own == payload;
        (self.lead.checked).pop_front_if(|next| is_same(next.to_bytes()))
    }

    pub(super) fn start_leading(&mut self, now: Duration, date_ms: u64) {
        (self.lead.awaits_upgrade, self.lead.awaits_gateways) = (false, false);
        if !self.log.leading || self.lead.sequencer.is_some() {
            return;
        }
        let term = self.log.term;
        if self.lead.term != term {
            let heights = Vec::from_iter(self.timeline.unknown_promises());
            self.lead = Lead {
                term,
                elected_at: now,
                is_recalling: !heights.is_empty(),
                scale: self.lead.scale,
                ..Lead::default()
            };
            if self.lead.is_recalling {
                (self.outputs).push_back(Output::RecallHeaders { term, heights });
            }
        }
        // To lead the same term again, it must know which of its closes stand.
        let lead = &self.lead;
        let knows_its_closes = lead.unanswered == 0 && self.has_settled(lead.stored);
        if lead.is_recalling || !knows_its_closes || now < lead.resume_at {
            return;
        }
        let (last, clocks) = (self.timeline.last(), &self.health.clocks);
        let outage = (clocks.outage(now, last, lead.elected_at)).map(|it| match it {
            Outage::Unmeasured => self.health.callers.outage(now, date_ms, last, clocks),
            measured => measured,
        });
        let must_leap = self.timeline.needs_outage() && outage == Some(Outage::Unmeasured);
        self.lead.awaits_upgrade = must_leap && !self.may_leap;
        self.lead.awaits_gateways = must_leap && self.may_spare_payments(now);
        if self.lead.awaits_upgrade || self.lead.awaits_gateways {
            return;
        }
        if must_leap {
            tracing::warn!("no replica could measure the outage, so the chain clock leaps");
        }
        let gateways = self.health.callers.expected_gateways();
        self.lead.sequencer = Closer::new(now, &self.timeline, outage)
            .map(|closer| Sequencer::new(self.index, &self.timeline, closer, gateways))
            .map(|it| it.with_scale(self.lead.scale));
        self.lead.promising = Promising::new(now, self.timeline.height());
    }

    /// Whether a node that has not called yet may measure the outage, and so spare the payments under way.
    fn may_spare_payments(&self, now: Duration) -> bool {
        // A resume leaps in any case. Otherwise the operator's order counts once the alarm says so.
        let is_waived = self.has_operators_order
            && (self.health.permit.hold.is_some() || self.lead.is_overdue(now));
        // Gateways of release 0.6.0 keep promises of their own.
        let has_promises = self.standing.count > 0 || !self.standing.are_allowed;
        // In a ledger's first blocks no gateway may have been started yet.
        (self.health.callers).are_awaited(now, &self.health.clocks, has_promises)
            && (self.timeline.height() > LIFETIME_BLOCKS || self.standing.count > 0)
            && !is_waived
    }

    pub(super) fn stop_leading(&mut self, now: Duration) {
        if let Some(sequencer) = self.lead.sequencer.take() {
            self.lead.stopped = Some(sequencer.into_closer());
            self.lead.checked.clear();
            self.lead.resume_at = now + LOOK_EVERY;
            self.end_taken_streams();
        }
    }

    pub(super) fn sequence(&mut self, now: Duration, date_ms: u64) {
        let Some(sequencer) = &mut self.lead.sequencer else {
            return;
        };
        let agreed_ms = || (self.health.clocks).agreed_ms(now, date_ms, self.timeline.date_ms());
        if let Some(entries) = sequencer.poll_group(now, agreed_ms) {
            let (term, closed) = (self.lead.term, sequencer.closed_height());
            let entries = [self.lead.promising.take_waiting(closed), entries].concat();
            self.lead.unanswered += 1;
            self.outputs.push_back(Output::Propose { term, entries });
        }
        let unproved = (sequencer.closed_height()).saturating_sub(self.health.permit.proved);
        let is_behind = unproved >= MAX_UNPROVED_BLOCKS as u64;
        while let Some((stream, mut grant)) = sequencer.poll_grant(now) {
            (self.lead.promising).complete(now, (stream, &mut grant), &self.standing, is_behind);
            if self.copying.is_on(now) {
                grant.copy_to = self.members.without(self.index).bits();
            }
            self.outputs.push_back(Output::Grant(stream, grant));
        }
    }
}
