//! What the replicas say of the chain: their heights, and the slices of its blocks.

use std::time::Instant;

use tally_api::{Call, Cause, Refusal};
use tally_pool_link::Command;
use tally_protocol::RegisteredNode;

use super::{Gateway, ITSELF};
use crate::{
    Block, Caller, FIRST_MIRROR, Probed, Slice, StreamId, accounts::key_of, chain::ChainView,
    offers::Offers, outbox::Purpose,
};

impl<C: Caller> Gateway<C> {
    /// Those of every zone, as of the newest block.
    pub fn registered_mirrors(&self) -> &[RegisteredNode] {
        self.chain
            .as_ref()
            .map_or(&[], |it| &it.requirements.mirrors)
    }

    /// The mirrors to use from now on, numbered from [`FIRST_MIRROR`]. No later output names another.
    pub fn set_mirrors(&mut self, now: Instant, mirrors: &[usize]) {
        self.out.now = now;
        self.replicas.set_mirrors(now, mirrors);
        self.steer();
    }

    pub fn handle_probe(&mut self, now: Instant, replica: usize, mut probed: Probed) {
        self.out.now = now;
        if let Probed::Tip { restored_ms, .. } = probed
            && match replica {
                ..FIRST_MIRROR => !self.is_of_this_history(restored_ms),
                _ => restored_ms != self.restored_ms,
            }
        {
            probed = Probed::Refused;
        }
        self.replicas.end_probe(now, replica, probed);
        if let Some(chain) = &mut self.chain {
            chain.compare(now, &self.replicas);
        }
        self.steer();
    }

    /// A restore that lost blocks starts a new history, and all that was known of the old one goes.
    fn is_of_this_history(&mut self, restored_ms: u64) -> bool {
        if restored_ms > self.restored_ms {
            self.restored_ms = restored_ms;
            self.forget_chain();
        }
        restored_ms == self.restored_ms
    }

    fn forget_chain(&mut self) {
        let (now, out) = (self.out.now, &mut self.out);
        let refusal = Refusal::new(
            Cause::Unavailable,
            "the ledger has been restored from a backup",
        );
        self.jobs.send_away(out, &refusal, true);
        self.listeners.refuse_all(out, &refusal);
        out.relayed = Default::default();
        self.chain = None;
        self.feed.forget(out);
        self.offers = Offers::new(now);
        self.replicas.forget_heights();
        self.judge();
    }

    pub fn handle_slice(&mut self, now: Instant, stream: StreamId, mut slice: Slice) {
        self.out.now = now;
        if !self.feed.slice_came(stream) {
            return;
        }
        let has_block = slice.block.is_some();
        let is_sound = slice.block.take().is_none_or(|it| self.take_block(it));
        // Rows of any other block than the tip would not be exact.
        let is_level = Some(slice.height) == self.chain.as_ref().map(ChainView::height);
        match is_sound && (is_level || slice.serial == 0) {
            true => self.start_watches(slice),
            false => self.feed.stream_ended(stream, &mut self.out),
        }
        if has_block {
            self.measure_room(now);
            self.judge();
            self.steer();
        }
    }

    /// Makes the keys live that the slice puts in force, and lets those go on who waited for them.
    fn start_watches(&mut self, slice: Slice) {
        let (Some(chain), out) = (&mut self.chain, &mut self.out) else {
            return;
        };
        let mut tags = out.watches.answered(slice.serial);
        tags.retain(|tag| chain.start_mailbox(*tag));
        let mut rows = slice.first_rows;
        rows.retain(|it| out.watches.is_in_force(&it.account));
        rows.iter().for_each(|it| chain.accounts.start(it));
        for reserved in slice.first_reservations {
            if out.watches.is_in_force(&key_of(&reserved.account)) {
                chain.accounts.set_reservations(reserved);
            }
        }
        for row in &rows {
            self.jobs.row_came(&row.account);
            self.jobs.reservations_came(chain, out, row.account);
        }
        (slice.kept.into_iter()).for_each(|it| self.jobs.may_keep(chain, out, it));
        self.jobs.advance(chain, out);
        self.listeners.tags_started(chain, out, tags);
        self.sort_waiting_calls();
    }

    /// False if its stream is of no more use.
    fn take_block(&mut self, mut block: Block) -> bool {
        let now = self.out.now;
        if !self.is_of_this_history(block.header.restored_ms) {
            return false;
        }
        if (self.chain.as_ref()).is_some_and(|chain| chain.is_replaced_by(&block.header)) {
            self.forget_chain();
            return false;
        }
        let (header, signed) = (block.header.clone(), block.signed.clone());
        let chain = match &mut self.chain {
            // A stream's first block lists every revoked key, even if its block is known.
            Some(chain) if header.height <= chain.height() => {
                chain.require(block.requirements);
                chain.revoked.extend(block.revoked);
                return true;
            }
            Some(chain) if header.parent == chain.tip().hash() => {
                let jobs = self.jobs.figures().jobs;
                self.out.backlog.reads_wait(self.out.reads.len());
                (self.out.backlog).block_came(now, chain.tip(), &header, jobs);
                chain.push(now, header, signed, block.notes.take());
                chain
            }
            // Only a new stream gives every key a fresh start.
            _ if self.out.watches.is_answered() => return false,
            chain => {
                let known = chain.take().map(|old| (old.revoked, old.requirements));
                self.jobs.doubt_all();
                self.out.watches.restart_wait(now);
                let chain = chain.insert(ChainView::new(now, header, signed));
                (chain.revoked, chain.requirements) = known.unwrap_or_default();
                chain
            }
        };
        let (height, out) = (chain.height(), &mut self.out);
        chain.revoked.extend(&block.revoked);
        chain.require(block.requirements.take());
        let charter = self.keyring.keys();
        self.replicas.grow(now, charter.index_limit());
        chain.compare(now, &self.replicas);
        chain.measure_lag(&self.replicas);
        chain.accounts.apply(&block.changes);
        (block.overflowed_tags.iter()).for_each(|tag| chain.overflow_mailbox(*tag));
        let mut reserved = Vec::new();
        for new in std::mem::take(&mut block.reservations) {
            let account = key_of(&new.account);
            self.jobs.mark_reserved(account, &new.chain);
            (self.jobs).mark_reserved(account, &chain.accounts.set_reservations(new));
            reserved.push(account);
        }
        out.lost_races.hear(now, &block.lost_races);
        let foreign = self.jobs.settle(chain, out, &block);
        (reserved.into_iter()).for_each(|it| self.jobs.reservations_came(chain, out, it));
        self.jobs.inherit(chain, out);
        self.jobs.advance(chain, out);
        self.listeners.match_tip(chain, out, &block.overflowed_tags);
        out.commands.push(Command::Tip { height });
        if out.watches.tags.len() > 0 && !chain.has_paths() && !self.is_asking_for_paths {
            let call = Call::BlockPath {
                block: height.saturating_sub(1),
            };
            self.is_asking_for_paths = out.ask(ITSELF, call.at_least(height), Purpose::Paths);
        }
        self.feed.block_came(now);
        self.replicas.leader_is(block.leader);
        self.offers.leader_is(now, block.leader);
        self.fitness
            .block_came(now, foreign > 0, self.offers.stuck_since());
        true
    }
}
