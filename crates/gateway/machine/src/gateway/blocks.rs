//! What the replicas say of the chain: their heights, its blocks and its accounts.

use std::time::Instant;

use tally_api::{AccountRow, Call, Cause, Refusal};
use tally_pool_link::Command;
use tally_protocol::RegisteredNode;

use super::{Gateway, ITSELF};
use crate::{
    Block, Caller, FIRST_MIRROR, Probed, StreamId, chain::Chain, offers::Offers, outbox::Purpose,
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
        // What it has taken up before its first block was not judged by the old history.
        self.jobs.send_away(out, &refusal, self.chain.is_some());
        self.listeners.refuse_all(out, &refusal);
        out.relayed = Default::default();
        self.chain = None;
        self.jobs.peers.start_afresh(now);
        self.feed.forget(now);
        self.offers = Offers::new(now);
        self.replicas.forget_heights();
        self.judge();
    }

    pub fn handle_block(&mut self, now: Instant, mut block: Block) {
        self.out.now = now;
        if !self.is_of_this_history(block.header.restored_ms) {
            return;
        }
        if (self.chain.as_ref()).is_some_and(|chain| chain.is_replaced_by(&block.header)) {
            return self.forget_chain();
        }
        if let Some(requirements) = block.requirements.as_ref()
            && !block.gateways.is_empty()
        {
            block.gateways.retain(|it| *it != self.index);
            (self.jobs.peers).hear_register(now, requirements.revision, &block.gateways);
        }
        let (header, signed) = (block.header.clone(), block.signed.clone());
        let chain = match &mut self.chain {
            // A stream's first summary lists every revoked key, even if its block is known.
            Some(chain) if header.height <= chain.height() => {
                chain.require(block.requirements);
                return chain.revoked.extend(block.revoked);
            }
            Some(chain) if header.parent == chain.tip().hash() => {
                let jobs = self.jobs.figures(now).jobs;
                self.out.backlog.reads_wait(self.out.reads.len());
                (self.out.backlog).block_came(now, chain.tip(), &header, jobs);
                chain.push(now, header, signed, block.notes.take());
                chain
            }
            chain => {
                let known = chain.take().map(|old| (old.revoked, old.requirements));
                self.feed.stop_loading();
                self.jobs.doubt_all();
                let chain = chain.insert(Chain::new(now, header, signed));
                (chain.revoked, chain.requirements) = known.unwrap_or_default();
                chain
            }
        };
        let (height, out) = (chain.height(), &mut self.out);
        chain.revoked.extend(&block.revoked);
        chain.require(block.requirements.take());
        let charter = self.keyring.keys();
        self.replicas.grow(now, charter.index_limit());
        self.jobs.peers.may_be_more = !self.has_gateway_list
            || (charter.added_gateways.iter()).any(|it| it.datagram_key != self.datagram_key);
        chain.compare(now, &self.replicas);
        chain.measure_lag(&self.replicas);
        _ = chain.accounts.merge(height, &block.changes);
        self.jobs.peers.block_came(height, &block.changes);
        let foreign = self.jobs.settle(chain, out, &block);
        self.jobs.advance(chain, out);
        self.listeners.match_tip(chain, out);
        out.commands.push(Command::Tip { height });
        if self.listeners.need_notes(now) && !chain.has_paths() && !self.is_asking_for_paths {
            let call = Call::BlockPath {
                block: height.saturating_sub(1),
            };
            self.is_asking_for_paths = out.ask(ITSELF, call.at_least(height), Purpose::Paths);
        }
        self.feed.block_came(now, block.leader);
        self.offers.leader_is(now, block.leader);
        self.fitness
            .block_came(now, foreign > 0, self.offers.stuck_since());
        self.judge();
        self.steer();
    }

    pub fn handle_accounts(
        &mut self,
        now: Instant,
        stream: StreamId,
        height: u64,
        rows: &[AccountRow],
    ) {
        if let Some(chain) = self.chain.as_mut().filter(|_| self.feed.is_loading(stream))
            && !chain.accounts.load(height, rows)
        {
            self.feed.stream_ended(now, stream);
        }
    }

    pub fn handle_accounts_loaded(&mut self, stream: StreamId) {
        if let Some(chain) = self.chain.as_mut().filter(|_| self.feed.is_loading(stream)) {
            chain.accounts.set_whole();
            self.feed.stop_loading();
        }
    }
}
