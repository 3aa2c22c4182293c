//! Which nodes exist, and the orders that bring their number to a wanted size.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{NodeId, Policy, Time, policy};

/// How long after a start command its nodes may still be absent from the provider's list.
const LISTING_LAG: Duration = Duration::from_secs(15);
/// A node that is away for longer is not just moving to another dispatcher: order its replacement.
const REPLACE_AFTER: Duration = Duration::from_secs(10);
/// A node that is away for longer is not just restarting: stop it, which frees its place.
const DEAD_AFTER: Duration = Duration::from_secs(60);
/// Added to twice the usual join time, before a node is given up.
const JOIN_GRACE: Duration = Duration::from_secs(60);
/// No witness outlives this, so a node that still has not drained holds nothing of value.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// A node that is still listed this long after it was stopped is stopped again.
const STOP_RETRY: Duration = Duration::from_secs(30);
/// Up to this share too many is kept: giving a node back and ordering it again costs a join time.
const TOLERATED_EXCESS: f64 = 0.03;

/// What the shell must do, in this order. Save [`Fleet::roster`] first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Answer with [`Fleet::handle_started`], whether or not it worked.
    Start(Vec<NodeId>),
    /// Answer each with [`Fleet::handle_drained`] once it holds no job.
    Drain(Vec<NodeId>),
    Stop(Vec<NodeId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Stage {
    /// The start command has not returned.
    Ordering,
    Joining,
    Serving,
    /// It has served, and no dispatcher has it now.
    Missing,
    Draining,
    Stopping,
}

#[derive(Clone, Copy, Debug)]
struct Node {
    stage: Stage,
    since: Time,
    /// The provider has shown it at least once.
    listed: bool,
}

impl Node {
    /// It should have joined, come back, drained or gone by now, counting from `since`.
    fn is_overdue(&self, now: Time, since: Time, policy: &Policy) -> bool {
        let limit = match self.stage {
            Stage::Ordering | Stage::Serving => return false,
            Stage::Joining => policy.join_time * 2 + JOIN_GRACE,
            Stage::Missing => DEAD_AFTER,
            Stage::Draining => DRAIN_TIMEOUT,
            Stage::Stopping => STOP_RETRY,
        };
        since + limit <= now
    }

    /// It should be serving, and no dispatcher that answers has it.
    fn is_absent(&self) -> bool {
        self.stage == Stage::Missing || (self.stage == Stage::Joining && self.listed)
    }
}

/// What a restarted scaler must know so as not to order the same capacity again.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    next_id: u32,
    nodes: Vec<(NodeId, Stage)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub serving: u32,
    pub joining: u32,
    pub missing: u32,
    /// Draining or stopping.
    pub leaving: u32,
}

impl Counts {
    pub fn staying(&self) -> u32 {
        self.serving + self.joining + self.missing
    }
}

pub struct Fleet {
    nodes: BTreeMap<NodeId, Node>,
    /// Names are not used again, so a late command cannot hit a newer node.
    next_id: u32,
    /// The nodes that may be drained now. It builds up while the pool is too large.
    shrink_allowance: f64,
    /// When a dispatcher last failed to answer.
    doubted: Time,
    actions: VecDeque<Action>,
}

impl Fleet {
    /// An order that was under way counts as placed until the provider has had time to list it.
    pub fn new(now: Time, roster: Roster) -> Self {
        let restore = |&(id, stage): &(NodeId, Stage)| {
            let stage = if stage == Stage::Ordering {
                Stage::Joining
            } else {
                stage
            };
            (
                id,
                Node {
                    stage,
                    since: now,
                    listed: stage != Stage::Joining,
                },
            )
        };
        let mut fleet = Self {
            nodes: roster.nodes.iter().map(restore).collect(),
            next_id: roster.next_id,
            shrink_allowance: 0.0,
            doubted: Time::ZERO,
            actions: VecDeque::new(),
        };
        fleet.order(
            now,
            Stage::Draining,
            fleet.select(|node| node.stage == Stage::Draining),
        );
        fleet
    }

    pub fn roster(&self) -> Roster {
        let nodes = self
            .nodes
            .iter()
            .map(|(&id, node)| (id, node.stage))
            .collect();
        Roster {
            next_id: self.next_id,
            nodes,
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn counts(&self) -> Counts {
        let mut counts = Counts::default();
        for node in self.nodes.values() {
            *match node.stage {
                Stage::Ordering | Stage::Joining => &mut counts.joining,
                Stage::Serving => &mut counts.serving,
                Stage::Missing => &mut counts.missing,
                Stage::Draining | Stage::Stopping => &mut counts.leaving,
            } += 1;
        }
        counts
    }

    /// The nodes that the provider had, joining ones included, when it was asked at `asked`.
    pub fn handle_listing(&mut self, asked: Time, mut listed: Vec<NodeId>) {
        listed.sort_unstable();
        for &id in &listed {
            let stranger = Node {
                stage: Stage::Joining,
                since: asked,
                listed: true,
            };
            self.nodes.entry(id).or_insert(stranger).listed = true;
            self.next_id = self.next_id.max(id.0.saturating_add(1));
        }
        // A node that serves exists, whatever the list says.
        self.nodes.retain(|id, node| {
            let expected = node.listed || node.stage == Stage::Stopping;
            !expected || node.stage == Stage::Serving || listed.binary_search(id).is_ok()
        });
        // Under the same names, so that there is one of each even if it is the list that is late.
        let never_came = self.select(|node| {
            node.stage == Stage::Joining && !node.listed && node.since + LISTING_LAG <= asked
        });
        self.order(asked, Stage::Ordering, never_came);
    }

    /// The nodes that the dispatchers have. Returns how many of them are not in this fleet.
    pub fn handle_connected(&mut self, now: Time, mut connected: Vec<NodeId>) -> u32 {
        connected.sort_unstable();
        connected.dedup();
        let mut strangers = connected.len() as u32;
        for (id, node) in &mut self.nodes {
            let present = connected.binary_search(id).is_ok();
            strangers -= u32::from(present);
            let stage = match node.stage {
                Stage::Ordering | Stage::Joining | Stage::Missing if present => Stage::Serving,
                Stage::Serving if !present => Stage::Missing,
                _ => continue,
            };
            (node.stage, node.since) = (stage, now);
        }
        strangers
    }

    pub fn handle_started(&mut self, now: Time, ids: &[NodeId]) {
        for id in ids {
            if let Some(node) = self
                .nodes
                .get_mut(id)
                .filter(|n| n.stage == Stage::Ordering)
            {
                (node.stage, node.since) = (Stage::Joining, now);
            }
        }
    }

    pub fn handle_drained(&mut self, now: Time, mut ids: Vec<NodeId>) {
        ids.retain(|id| {
            self.nodes
                .get(id)
                .is_some_and(|node| node.stage == Stage::Draining)
        });
        self.order(now, Stage::Stopping, ids);
    }

    /// Absent nodes may be serving where we cannot see: restarts the wait for stopping any.
    pub(super) fn doubt_absences(&mut self, now: Time) {
        self.doubted = now;
    }

    /// Call once a [`TICK`](super::TICK). Of the `wanted` nodes, so many must be `in_sight`: at a
    /// dispatcher that answers, or soon to be.
    pub fn resize(&mut self, now: Time, policy: &Policy, wanted: u32, in_sight: u32) {
        let overdue = self.select(|node| match node.is_absent() {
            true => node.is_overdue(now, node.since.max(self.doubted), policy),
            false => node.is_overdue(now, node.since, policy),
        });
        self.order(now, Stage::Stopping, overdue);

        let counts = self.counts();
        // These are kept only for the doubt.
        let mut lost = self.select(|it| it.is_absent() && it.is_overdue(now, it.since, policy));
        let never_joined = (lost.iter()).filter(|id| self.nodes[id].stage == Stage::Joining);
        let at_hand = counts.serving + counts.joining - never_joined.count() as u32;
        let away = self.select(|n| n.stage == Stage::Missing && now < n.since + REPLACE_AFTER);
        let lacking = (in_sight.saturating_sub(at_hand + away.len() as u32))
            .max(wanted.saturating_sub(counts.staying()));
        let room = policy.max_nodes.saturating_sub(self.nodes.len() as u32);
        self.grow(now, lacking.min(room));
        // With no room for their replacements, the doubt would keep the pool short for good.
        lost.truncate(lacking.saturating_sub(room + counts.leaving) as usize);
        self.order(now, Stage::Stopping, lost);

        let kept = (f64::from(wanted) * (1.0 + TOLERATED_EXCESS)) as u32;
        let excess = at_hand.saturating_sub(kept.min(policy.max_nodes));
        self.shrink(now, counts.serving, excess);
    }

    fn grow(&mut self, now: Time, count: u32) {
        let mut ids = Vec::new();
        while ids.len() < count as usize {
            let id = NodeId(self.next_id);
            self.next_id = self.next_id.wrapping_add(1);
            self.nodes.entry(id).or_insert_with(|| {
                ids.push(id);
                Node {
                    stage: Stage::Ordering,
                    since: now,
                    listed: false,
                }
            });
        }
        self.order(now, Stage::Ordering, ids);
    }

    /// Cancels the latest orders at once, and drains serving nodes slowly.
    fn shrink(&mut self, now: Time, serving: u32, excess: u32) {
        let newest = |fleet: &Self, count: u32, stages: &[Stage]| {
            let mut ids = fleet.select(|node| stages.contains(&node.stage));
            ids.split_off(ids.len().saturating_sub(count as usize))
        };
        if excess == 0 {
            self.shrink_allowance = 0.0;
            return;
        }
        let cancelled = newest(self, excess, &[Stage::Ordering, Stage::Joining]);
        let excess = excess - cancelled.len() as u32;
        // One may have connected since the last reading, so these are drained too.
        self.order(now, Stage::Draining, cancelled);

        let kept_a_tick = (1.0 - policy::SHRINK_PER_MINUTE).powf(super::TICK.as_secs_f64() / 60.0);
        self.shrink_allowance += f64::from(serving) * (1.0 - kept_a_tick);
        let count = excess.min(self.shrink_allowance as u32);
        self.shrink_allowance = self.shrink_allowance.fract();
        self.order(now, Stage::Draining, newest(self, count, &[Stage::Serving]));
    }

    fn select(&self, wanted: impl Fn(&Node) -> bool) -> Vec<NodeId> {
        let nodes = self.nodes.iter().filter(|(_, node)| wanted(node));
        nodes.map(|(&id, _)| id).collect()
    }

    /// Moves nodes to a stage that takes an action of the shell's.
    fn order(&mut self, now: Time, stage: Stage, ids: Vec<NodeId>) {
        if ids.is_empty() {
            return;
        }
        for id in &ids {
            self.nodes
                .entry(*id)
                .and_modify(|node| (node.stage, node.since) = (stage, now));
        }
        self.actions.push_back(match stage {
            Stage::Ordering => Action::Start(ids),
            Stage::Draining => Action::Drain(ids),
            _ => Action::Stop(ids),
        });
    }
}
