//! Notices that the chain has lost blocks which the wallet saw, and starts over on what is left.

use std::{cmp::Ordering, mem, time::Duration};

use tally_api::{Call, Cause, Refusal, pb::OldBlock};
use tally_protocol::{ChainTime, CheckedHeader, Hash, SignedHeader, decode, list_tree};
use tally_timing::SLOWEST_ANSWER;

use super::{
    BlockMark, CallId, Change, Core, Event, Progress,
    calls::{Question, Topic},
    chain::Serial,
    clock::to_ms,
    work::{Step, Work, unsound},
};
use crate::Time;

/// A subscription that has failed this often in a row has met an outage, and not one dead gateway.
const OUTAGE_FAILURES: u32 = 3;
/// A calm chain's blocks are late by less than this part of their interval, on average.
const LATE_PART: u64 = 16;
/// A leap stands for an outage of unknown length. This is long enough to count as a gap.
const GAP_OF_A_LEAP: Duration = Duration::from_hours(24);

#[derive(Clone, Default)]
pub(super) struct Checks {
    /// Blocks that are yet to be found in the chain. Until they are, the mailbox is not read.
    open: Vec<BlockMark>,
    /// The restore that the wallet has come through unharmed, if they all are.
    restored_ms: u64,
    /// Orders that came before this call have had the notes' block checked.
    for_orders: CallId,
    /// Gaps up to this lag have been checked for.
    lag_s: u32,
    /// Since the notes' block was read, a subscription has failed, or there was none.
    pub was_interrupted: bool,
    /// When the notes' block was last found in the chain.
    notes_found_at: Option<Time>,
    /// Earlier calls were about a chain that is gone.
    first_call: CallId,
}

impl Checks {
    pub fn add(&mut self, mark: BlockMark) {
        if mark.is_known() && mark.height > 0 && !self.open.contains(&mark) {
            self.open.push(mark);
        }
    }

    pub fn are_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn are_for_a_loss(&self, progress: &Progress) -> bool {
        self.restored_ms > progress.restored_ms
    }

    pub fn voids(&self, call: CallId) -> bool {
        call < self.first_call
    }
}

impl Work {
    pub fn retry(&mut self, core: &Core, now: Time, mut question: Question, hint: Duration) {
        if question.topic == Topic::Subscription {
            self.checks.was_interrupted = true;
            // Only an answer's header can show a restore, and no note may come to bring one.
            if let Call::Notes { wait_ms, .. } = &mut question.call {
                *wait_ms = 1;
            }
            if question.failures + 1 >= OUTAGE_FAILURES {
                self.checks.add(core.progress.notes_block);
            }
        }
        self.calls.retry(now, question, hint);
    }
}

impl Step<'_> {
    pub fn check_blocks(&mut self) {
        for index in 0..self.work.checks.open.len() {
            let block = self.work.checks.open[index].height;
            self.ask_once(Topic::Check(block), Call::Header { block: Some(block) });
        }
    }

    /// Checks the block that the notes rest on, once for an order that came at `since`.
    pub fn check_notes_block(&mut self, since: CallId) {
        if self.work.checks.for_orders <= since {
            self.work.checks.for_orders = self.core.next_call + 1;
            self.work.checks.add(self.core.progress.notes_block);
        }
    }

    fn lag_s(&self, header: &CheckedHeader) -> u32 {
        let steady_ms = header
            .height
            .saturating_mul(to_ms(self.genesis().shortest_interval()));
        let clock = ChainTime::from(self.genesis().clock_at(header));
        let lag_ms =
            to_ms(clock.measured() + GAP_OF_A_LEAP * clock.leaps()).saturating_sub(steady_ms);
        (lag_ms / 1000).try_into().unwrap_or(u32::MAX)
    }

    /// Even a restore that nobody announces shows as time in which the chain made no blocks. So
    /// the notes' block is checked after any such gap, and a calm chain costs no call. Late blocks
    /// add up and could hide a short gap, so only a wallet that has listened throughout allows for them.
    pub fn check_after_a_gap(&mut self, question: &Question, tip: &CheckedHeader) {
        let read_at = question.sent_at.filter(|_| question.wait().is_zero());
        let found_at = self.work.checks.notes_found_at;
        if found_at.is_some_and(|at| read_at.unwrap_or(self.now) <= at + SLOWEST_ANSWER) {
            return;
        }
        let (progress, lag_s) = (&self.core.progress, self.lag_s(tip));
        let shortest_ms = to_ms(self.genesis().shortest_interval());
        let usual_ms =
            u64::from(tip.interval_ms).saturating_sub(shortest_ms) + shortest_ms / LATE_PART;
        let blocks = match self.work.checks.was_interrupted {
            true => 0,
            false => tip.height.saturating_sub(progress.notes_block.height),
        };
        let gap_s = lag_s.saturating_sub(progress.notes_lag_s.max(self.work.checks.lag_s));
        if u64::from(gap_s) > SLOWEST_ANSWER.as_secs() + blocks.saturating_mul(usual_ms) / 1000 {
            self.work.checks.add(progress.notes_block);
            self.work.checks.lag_s = lag_s;
        }
    }

    /// What the wallet knows of its notes now rests on `tip`.
    pub fn rest_on(&mut self, tip: &CheckedHeader) {
        if tip.height > self.core.progress.notes_block.height {
            self.core.progress.notes_block = BlockMark::of(tip);
            self.core.progress.notes_lag_s = self.lag_s(tip);
            self.work.checks.was_interrupted = false;
        }
        self.save_progress();
    }

    /// The attempt's anchor could not be shown in the chain.
    pub fn check_anchor(&mut self, serial: Serial) {
        if let Some(inputs) = self
            .work
            .chain
            .get(serial)
            .and_then(|it| it.inputs.as_ref())
        {
            self.work.checks.add(BlockMark::of(&inputs.paths.anchor));
        }
    }

    pub fn check_answer(
        &mut self,
        height: u64,
        question: &Question,
        header: SignedHeader,
    ) -> Result<(), Refusal> {
        let header = self.headers.check(header).map_err(unsound)?;
        if !matches!(question.call, Call::Header { block } if block == Some(header.height)) {
            return Err(unsound("it gives another block than was asked for"));
        }
        // If the first block after those that were given up records no new loss, none was replaced.
        let stands_in =
            header.height > height && header.restored_ms <= self.core.progress.restored_ms;
        self.close_checks(height, |mark| stands_in || *mark == BlockMark::of(&header))
    }

    /// What to ask next, unless the refusal proves the block's hash.
    pub fn check_refused(&mut self, height: u64, refusal: &Refusal) -> Option<Call> {
        let old = refusal.old_block.as_deref();
        if let Some(hash) = old.and_then(|it| self.proved_hash(height, it)) {
            _ = self.close_checks(height, |mark| mark.hash_prefix == hash.0[..8]);
            return None;
        }
        let block = Some(height.max(old.map_or(0, |it| it.given_up_until)));
        Some(Call::Header { block })
    }

    fn proved_hash(&self, height: u64, old: &OldBlock) -> Option<Hash> {
        let tip = self.headers.check(decode("tip", &old.tip).ok()?).ok()?;
        let hashes = old.hashes.iter().map(|it| decode("hash", it).ok());
        let hashes = hashes.collect::<Option<Vec<Hash>>>()?;
        let (hash, path) = hashes.split_first()?;
        list_tree::includes(&tip.chain_root, tip.height, height, hash, path).then_some(*hash)
    }

    /// The wallet starts over unless each of its marks at `height` `is_in_chain`.
    fn close_checks(
        &mut self,
        height: u64,
        is_in_chain: impl Fn(&BlockMark) -> bool,
    ) -> Result<(), Refusal> {
        let is_found = |mark: &BlockMark| mark.height == height && is_in_chain(mark);
        let checks = &mut self.work.checks;
        if is_found(&self.core.progress.notes_block) {
            checks.notes_found_at = Some(self.now);
        }
        checks.open.retain(|mark| !is_found(mark));
        if checks.open.iter().any(|mark| mark.height == height) {
            return Err(self.start_over());
        }
        if !checks.are_open() && checks.are_for_a_loss(&self.core.progress) {
            self.core.progress.restored_ms = checks.restored_ms;
            self.save_progress();
        }
        Ok(())
    }

    pub fn probe_answer(&mut self, tip: SignedHeader) -> Result<(), Refusal> {
        let tip = self.headers.check(tip).map_err(unsound)?;
        self.check_same_chain(&tip)
    }

    /// Along one chain, heights and clocks rise together and `restored_ms` never falls.
    pub fn check_same_chain(&mut self, header: &CheckedHeader) -> Result<(), Refusal> {
        let Progress {
            seen,
            seen_clock_ms,
            restored_ms,
            notes_block,
            ..
        } = self.core.progress;
        if seen.height == 0 {
            // Nothing says whether an order is older than the loss.
            let Progress {
                state, rereading, ..
            } = self.core.progress;
            if header.restored_ms > 0 && state.is_none() && !rereading {
                self.withdraw_after_loss();
            }
            return Ok(());
        }
        let by_height = header.height.cmp(&seen.height);
        let by_clock = self.genesis().clock_at(header).cmp(&seen_clock_ms);
        let by_restore = header.restored_ms.cmp(&restored_ms);
        let replaced = by_height.is_eq() && seen.is_known() && BlockMark::of(header) != seen;
        let forked = replaced || by_height != by_clock;
        match by_restore {
            Ordering::Greater if forked || by_height.is_le() || !seen.is_known() => {
                Err(self.start_over())
            }
            Ordering::Greater => {
                if mem::replace(&mut self.work.checks.restored_ms, header.restored_ms)
                    < header.restored_ms
                {
                    self.withdraw_after_loss();
                }
                self.work.checks.add(seen);
                self.work.checks.add(notes_block);
                let why = "the network was restored, and the wallet is checking what it holds";
                Err(Refusal::new(Cause::Unavailable, why))
            }
            Ordering::Equal if forked && by_clock.is_ge() => Err(self.start_over()),
            _ if forked || (by_restore.is_lt() && by_height.is_ge()) => {
                Err(unsound("it follows a chain that has been replaced"))
            }
            _ => Ok(()),
        }
    }

    /// Forgets all that it has read, and withdraws the unfinished orders.
    ///
    /// The refusal is for the answer that showed the loss.
    pub fn start_over(&mut self) -> Refusal {
        self.drop_attempts(0);
        self.withdraw_after_loss();
        if !self.core.is_alone {
            // The void that stopped one may be gone.
            (self.work.orders).owe_voids(|it| it.limit.ends_in_a_void());
        }
        let old = mem::take(&mut self.core.progress);
        // A lost transaction no longer stands in the way of its rivals.
        let exposure = self
            .work
            .orders
            .expose_again(self.work.chain.forget_commits());
        self.core.progress = Progress {
            clock_offset_ms: old.clock_offset_ms,
            exposure,
            rereading: true,
            ..Progress::default()
        };
        (self.core.notes, self.core.tip) = Default::default();
        let work = &mut *self.work;
        (work.calls, work.account, work.paths) = Default::default();
        work.checks = Checks {
            first_call: self.core.next_call,
            ..Checks::default()
        };
        work.turn.forget_states();
        (work.mailbox.read, work.mailbox.ahead) = Default::default();
        work.mailbox.unread.clear();
        work.undated.clear();
        work.mailbox.searches.start_again();
        work.read_everything(self.core);
        self.save(Change::StartOver);
        self.keep_succession(self.core.succession().after_a_loss(&self.core.keys, &old));
        self.save_progress();
        self.tell(Event::BlocksLost {
            seen_height: old.seen.height,
        });
        Refusal::new(Cause::Unavailable, "the chain has lost blocks")
    }
}
