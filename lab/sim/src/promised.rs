//! What gateways have called accepted, and whether anything has released them from that since.
//!
//! An accepted payment commits unless its owner cancels it, the ledger bars it or its time ends. So it
//! is reserved when a phone hears of it, every block keeps that reservation, and in the end it has committed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use tally_api::MAX_WAIT_MS;
use tally_protocol::{AccountId, AccountReservations, Hash, Intent, IntentId};

use crate::{
    network::Node,
    world::{TICK, World},
};

/// A gateway reckons a patience from its own tip, which may be this old.
const PATIENCE_SLACK_MS: u64 = 3000;

/// A replica that has caught up asks one peer for the jobs that it lacks every half second.
const REFILLED_WITHIN: Duration = Duration::from_secs(4);

/// How long a void has to live. Where no wallet speaks for it, only that tells it from a change of keys.
pub const VOID_MS: u64 = 3_600_000;

struct Built {
    intent: Intent,
    /// It is no void that a wallet has made by itself.
    is_asked_for: bool,
    first_call: Option<FirstCall>,
    /// The chain's when a gateway was last sent it.
    last_height: Option<u64>,
    /// The blocks that granted each of its reservations, and that ended it.
    grants: Vec<(u64, Option<u64>)>,
    /// No gateway can help a note that its other party took, or an operator's control.
    was_barred: bool,
}

#[derive(Clone, Copy)]
struct FirstCall {
    patience_ends_ms: u64,
    /// How often most disks had been lost at once by then.
    disasters: usize,
}

#[derive(Default)]
pub struct Promised {
    /// In the order in which they were built. The other fields hold places in this.
    built: Vec<Built>,
    by_id: HashMap<IntentId, usize>,
    by_new_state: HashMap<Hash, usize>,
    /// With the chain clock of its block.
    committed: HashMap<(AccountId, u64), (usize, u64)>,
    accepted: BTreeSet<usize>,
    reserved: HashMap<AccountId, Vec<usize>>,
    replicas: usize,
    /// The replicas that were wiped or rolled back, with the time that each has had to fetch its jobs again.
    lost_disks: BTreeMap<usize, Duration>,
    disasters: usize,
    /// The devices whose users have cancelled an order.
    pub cancellers: BTreeSet<usize>,
    pub height: u64,
    pub clock_ms: u64,
    /// How many have committed after they were accepted.
    pub kept: u64,
}

impl Promised {
    pub fn new(replicas: usize) -> Self {
        Self {
            replicas,
            ..Self::default()
        }
    }

    pub fn built(&mut self, intent: &Intent, is_asked_for: bool) {
        self.by_id.insert(intent.id(), self.built.len());
        (self.by_new_state).insert(intent.new_commitment(), self.built.len());
        self.built.push(Built {
            intent: intent.clone(),
            is_asked_for,
            first_call: None,
            last_height: None,
            grants: Vec::new(),
            was_barred: false,
        });
    }

    /// A gateway has been sent it, or the rogue puts it in the log.
    pub fn arrived(&mut self, id: IntentId, patience_ms: u32) {
        if let Some(&place) = self.by_id.get(&id) {
            let patience_ms = Some(patience_ms)
                .filter(|it| *it > 0)
                .unwrap_or(MAX_WAIT_MS);
            self.built[place].last_height = Some(self.height);
            self.built[place].first_call.get_or_insert(FirstCall {
                patience_ends_ms: self.clock_ms + u64::from(patience_ms),
                disasters: self.disasters,
            });
        }
    }

    pub fn disk_was_lost(&mut self, replica: usize) {
        self.lost_disks.insert(replica, Duration::ZERO);
        self.disasters += usize::from(2 * self.lost_disks.len() > self.replicas);
    }

    /// A gateway has said so under the block at `height`.
    pub fn accepted(&mut self, id: IntentId, height: u64) -> Result<()> {
        let Some(&place) = self.by_id.get(&id) else {
            return Ok(());
        };
        let Built { intent, grants, .. } = &self.built[place];
        let stood =
            |(from, to): &(u64, Option<u64>)| *from <= height && to.is_none_or(|it| height < it);
        ensure!(
            grants.iter().any(stood),
            "block {height} reserves nothing for an accepted payment: {intent:?}"
        );
        self.accepted.insert(place);
        Ok(())
    }

    /// Takes a block's changes to the reservations, after its transactions.
    pub fn follow(&mut self, changed: &[Arc<AccountReservations>]) -> Result<()> {
        for it in changed {
            let places = it.chain.iter().filter_map(|it| self.by_id.get(&it.intent));
            let new = Vec::from_iter(places.copied());
            let old = (self.reserved.insert(it.account, new.clone())).unwrap_or_default();
            for &place in new.iter().filter(|it| !old.contains(it)) {
                self.built[place].grants.push((self.height, None));
            }
            for &place in old.iter().filter(|it| !new.contains(it)) {
                let grant = self.built[place].grants.last_mut();
                grant.expect("it was granted").1 = Some(self.height);
                let may_end = |it| self.is_excused(it) || self.is_out_of_patience(it);
                if self.accepted.contains(&place) && !self.line(place).any(may_end) {
                    return self.fail(place, "has lost its reservation");
                }
            }
        }
        Ok(())
    }

    pub fn barred(&mut self, id: IntentId) {
        if let Some(&place) = self.by_id.get(&id) {
            self.built[place].was_barred = true;
        }
    }

    pub fn committed(&mut self, id: IntentId) {
        if let Some(&place) = self.by_id.get(&id) {
            let intent = &self.built[place].intent;
            (self.committed).insert((intent.account(), intent.nonce()), (place, self.clock_ms));
            self.kept += u64::from(self.accepted.remove(&place));
        }
    }

    pub fn count_built(&self) -> usize {
        self.built.len()
    }

    /// How many were accepted and have not committed, whatever the reason.
    pub fn count_uncommitted(&self) -> usize {
        self.accepted.len()
    }

    /// Those that were accepted, have not committed, and have not been cancelled.
    pub fn open(&self) -> impl Iterator<Item = &Intent> {
        let open = self.accepted.iter().filter(|it| !self.is_cancelled(**it));
        open.map(|it| &self.built[*it].intent)
    }

    /// Every accepted payment has committed, or has met one of the promise's stated limits.
    pub fn check_kept(&self) -> Result<()> {
        let is_owed = |it: &&usize| !self.line(**it).any(|it| self.is_excused(it));
        let owed = self.accepted.iter().find(is_owed);
        owed.map_or(Ok(()), |place| self.fail(*place, "has not committed"))
    }

    fn fail(&self, place: usize, what: &str) -> Result<()> {
        let Built { intent, grants, .. } = &self.built[place];
        match self.line(place).find_map(|it| self.winner(it)) {
            Some((rival, clock_ms)) => bail!(
                "a rival beat an accepted payment at {clock_ms} ms: {:?} beat {intent:?}",
                self.built[rival].intent
            ),
            None => bail!("an accepted payment {what}: {intent:?}, reserved in blocks {grants:?}"),
        }
    }

    /// Its deadline came first, or a cancel that was sent after the grant, or the ledger barred it. Or most
    /// replicas have been without their disks at once since it came, which only the simulation's own log outlives.
    fn is_excused(&self, place: usize) -> bool {
        let (own, winner) = (&self.built[place], self.winner(place));
        let is_cancel = |(rival, _): (usize, u64)| {
            let rival = &self.built[rival];
            let is_later = |(granted_at, _): &(u64, _)| rival.last_height >= Some(*granted_at);
            rival.is_asked_for
                && rival.intent.may_pass_reservation()
                && own.grants.first().is_some_and(is_later)
        };
        let decided = (self.committed).get(&(own.intent.account(), own.intent.nonce()));
        let is_late = own.intent.deadline() <= decided.map_or(self.clock_ms, |(_, at)| *at);
        let has_committed = decided.is_some() && winner.is_none();
        let is_lost = (own.first_call).is_some_and(|it| it.disasters < self.disasters);
        !has_committed && (is_late || own.was_barred || is_lost || winner.is_some_and(is_cancel))
    }

    fn is_out_of_patience(&self, place: usize) -> bool {
        let own = &self.built[place];
        let is_over = |it: FirstCall| it.patience_ends_ms < self.clock_ms + PATIENCE_SLACK_MS;
        let slot = (own.intent.account(), own.intent.nonce());
        own.first_call.is_some_and(is_over) && !self.committed.contains_key(&slot)
    }

    /// Those that were accepted, and are still reserved.
    fn standing(&self) -> impl Iterator<Item = &Built> {
        let accepted = self.accepted.iter().map(|it| &self.built[*it]);
        accepted.filter(|it| it.grants.last().is_some_and(|(_, ended)| ended.is_none()))
    }

    /// A rival that was built later has taken its nonce or an ancestor's. An earlier one is no excuse.
    fn is_cancelled(&self, place: usize) -> bool {
        (self.line(place)).any(|it| self.winner(it).is_some_and(|(rival, _)| rival > it))
    }

    /// The rival that has committed in its place, and when.
    fn winner(&self, place: usize) -> Option<(usize, u64)> {
        let intent = &self.built[place].intent;
        let decided = self.committed.get(&(intent.account(), intent.nonce()));
        decided.copied().filter(|(it, _)| *it != place)
    }

    /// It, and then its ancestors.
    fn line(&self, place: usize) -> impl Iterator<Item = usize> {
        let parent = |it: &usize| (self.by_new_state).get(&self.built[*it].intent.old_commitment());
        std::iter::successors(Some(place), move |it| parent(it).copied())
    }
}

impl World {
    /// Once in each tick. A lost disk stops counting once its replica could have refilled it, whether or not it has.
    pub fn forget_lost_disks(&mut self) {
        let (promised, nodes) = (&mut self.oracle.promised, 0..self.replicas.len());
        let height = promised.height;
        promised.lost_disks.retain(|&index, time| {
            let reaches = |it| self.net.connects(Node::Replica(index), Node::Replica(it));
            let can_refill =
                self.replicas[index].height() + 2 >= height && nodes.clone().all(reaches);
            *time += TICK * u32::from(can_refill);
            *time < REFILLED_WITHIN
        });
    }

    /// Call it when gateways have had time to adopt. One whose deadline is near may have been dropped.
    pub fn check_promises_are_run(&self) -> Result<()> {
        let up = (0..self.gateways.len()).filter(|it| {
            let node = Node::Gateway(*it);
            self.net.is_running(node) && !self.net.cuts.contains(&(node, Node::Replica(0)))
        });
        let promised = &self.oracle.promised;
        for Built { intent, .. } in promised.standing() {
            let place = promised.by_id[&intent.id()];
            let may_end = |it| promised.is_excused(it) || promised.is_out_of_patience(it);
            let is_run = up.clone().any(|it| self.gateways[it].machine.keeps(intent));
            if !is_run
                && intent.deadline() > promised.clock_ms + PATIENCE_SLACK_MS
                && !promised.line(place).any(may_end)
            {
                return promised.fail(place, "is at no gateway");
            }
        }
        Ok(())
    }
}
