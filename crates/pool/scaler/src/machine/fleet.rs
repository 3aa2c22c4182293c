//! Which nodes exist, and the orders that bring their number to a wanted size.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::node::{DEAD_AFTER, Node, Stage, Verb};
use super::{Alarm, NodeId, Policy, Time, policy};

/// A node that is away for longer is not just moving to another dispatcher: order its replacement.
const REPLACE_AFTER: Duration = Duration::from_secs(10);
/// The most nodes in one command, which bounds its command line.
const MAX_NODES_A_COMMAND: usize = 100;
/// For starts and for stops, each by themselves, so that stops that hang hold up no start.
const MAX_COMMANDS_AT_ONCE: usize = 10;
/// Up to this share too many is kept: giving a node back and ordering it again costs a join time.
const TOLERATED_EXCESS: f64 = 0.03;

/// What the shell must do. Save [`Fleet::roster`] first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Answer with [`Fleet::handle_started`], whether or not it worked.
    Start(Vec<NodeId>),
    /// Answer each with [`Fleet::handle_drained`] once it holds no job.
    Drain(Vec<NodeId>),
    /// Answer with [`Fleet::handle_stopped`], whether or not it worked.
    Stop(Vec<NodeId>),
}

/// What a restarted scaler must know so as not to order the same capacity again.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FleetRecord {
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
    fn of<'a>(nodes: impl Iterator<Item = &'a Node>) -> Self {
        let mut counts = Self::default();
        for node in nodes {
            *match node.stage {
                Stage::Ordering | Stage::Joining => &mut counts.joining,
                Stage::Serving => &mut counts.serving,
                Stage::Missing => &mut counts.missing,
                Stage::Draining | Stage::Stopping => &mut counts.leaving,
            } += 1;
        }
        counts
    }

    pub fn staying(&self) -> u32 {
        self.serving + self.joining + self.missing
    }
}

#[derive(Clone, Default)]
struct Zone {
    /// Its nodes went missing or never joined, and none has served since.
    is_lost: bool,
    /// Since when a node has been missing while none serves. It outlasts a node that leaves the list.
    missing_since: Option<Time>,
    /// The provider lists no node there, and an order has come to nothing.
    refuses_orders: bool,
    /// The nodes that may be drained now. It builds up while the zone has too many.
    shrink_allowance: f64,
}

impl Zone {
    fn judge(&mut self, now: Time, policy: &Policy, nodes: &[&Node]) {
        if nodes.iter().any(|it| it.stage == Stage::Serving) {
            (self.is_lost, self.missing_since, self.refuses_orders) = (false, None, false);
            return;
        }
        let missing = nodes.iter().filter(|it| it.stage == Stage::Missing);
        self.missing_since = missing.map(|it| it.since).chain(self.missing_since).min();
        self.is_lost |= (self.missing_since).is_some_and(|it| now >= it + REPLACE_AFTER)
            || (nodes.iter()).any(|it| it.is_absent() && it.is_overdue(now, it.since, policy));
        self.refuses_orders =
            nodes.iter().all(|it| !it.listed) && nodes.iter().any(|it| !it.unseen_for.is_zero());
    }
}

pub struct Fleet {
    nodes: BTreeMap<NodeId, Node>,
    /// Names are not used again, so a late command cannot hit a newer node.
    next_id: u32,
    zones: Vec<Zone>,
    /// When a dispatcher last failed to answer.
    doubted: Time,
    to_drain: Vec<NodeId>,
    /// By [`Verb`].
    commands_running: [usize; 2],
    /// The nodes that were given up before they joined, since one last did or the pool was whole.
    never_joined: usize,
}

impl Fleet {
    /// An order that was under way counts as placed until the provider has had time to list it.
    pub fn new(now: Time, roster: FleetRecord, zones: u32) -> Self {
        let restore = |&(id, stage): &(NodeId, Stage)| {
            let stage = if stage == Stage::Ordering {
                Stage::Joining
            } else {
                stage
            };
            let mut node = Node::new(now, stage);
            node.listed = stage != Stage::Joining;
            (id, node)
        };
        let mut fleet = Self {
            nodes: roster.nodes.iter().map(restore).collect(),
            next_id: roster.next_id,
            zones: vec![Zone::default(); zones.max(1) as usize],
            doubted: Time::ZERO,
            to_drain: Vec::new(),
            commands_running: [0; 2],
            never_joined: 0,
        };
        fleet.order(
            now,
            Stage::Draining,
            fleet.select(|node| node.stage == Stage::Draining),
        );
        fleet
    }

    pub fn roster(&self) -> FleetRecord {
        let nodes = self
            .nodes
            .iter()
            .map(|(&id, node)| (id, node.stage))
            .collect();
        FleetRecord {
            next_id: self.next_id,
            nodes,
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        if !self.to_drain.is_empty() {
            return Some(Action::Drain(std::mem::take(&mut self.to_drain)));
        }
        let start = self.next_command(Verb::Start).map(Action::Start);
        start.or_else(|| self.next_command(Verb::Stop).map(Action::Stop))
    }

    fn next_command(&mut self, verb: Verb) -> Option<Vec<NodeId>> {
        let running = &mut self.commands_running[verb as usize];
        if *running == MAX_COMMANDS_AT_ONCE {
            return None;
        }
        let (nodes, zones) = (self.nodes.iter_mut(), self.zones.len() as u32);
        let due = nodes.filter(|(_, node)| node.due == Some(verb) && node.running.is_none());
        // A command's nodes are all of one zone.
        let mut zone = None;
        let due = due.filter(|(id, _)| *zone.get_or_insert(id.zone(zones)) == id.zone(zones));
        let mut ids = Vec::new();
        for (&id, node) in due.take(MAX_NODES_A_COMMAND) {
            node.running = node.due.take();
            ids.push(id);
        }
        *running += usize::from(!ids.is_empty());
        (!ids.is_empty()).then_some(ids)
    }

    /// The gravest, by the list that was asked for at `listed_at`.
    pub(super) fn alarm(&self, listed_at: Time) -> Option<Alarm> {
        let nodes = self.never_joined;
        Alarm::of_starts(self.nodes.values())
            .or((nodes > 0).then_some(Alarm::NotJoining { nodes }))
            .or_else(|| Alarm::of_stops(listed_at, self.nodes.values()))
    }

    pub fn counts(&self) -> Counts {
        Counts::of(self.nodes.values())
    }

    /// The nodes that the provider had, joining ones included, when it was asked at `asked`.
    pub(super) fn handle_listing(&mut self, asked: Time, mut listed: Vec<NodeId>) {
        listed.sort_unstable();
        let first_unused = self.next_id;
        for &id in &listed {
            // One that is back in the list was taken for gone: it is stopped, unless it serves.
            let stranger = || match id.0 < first_unused {
                true => Node::new(asked.saturating_sub(DEAD_AFTER), Stage::Missing),
                false => Node::new(asked, Stage::Joining),
            };
            self.nodes
                .entry(id)
                .or_insert_with(stranger)
                .handle_listed(asked);
            self.next_id = self.next_id.max(id.0.saturating_add(1));
        }
        self.nodes.retain(|id, node| {
            node.order_again_if_unseen(asked);
            listed.binary_search(id).is_ok() || !node.may_be_gone(asked)
        });
    }

    /// With no list to go by, a start that failed is taken at its word.
    pub(super) fn repeat_failed_orders(&mut self, now: Time) {
        let failed = self
            .nodes
            .values_mut()
            .filter(|it| it.error.is_some() && !it.listed);
        failed.for_each(|node| node.order_again_if_unseen(now));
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
                Stage::Ordering | Stage::Joining if present => {
                    self.never_joined = 0;
                    Stage::Serving
                }
                Stage::Missing if present => Stage::Serving,
                Stage::Serving if !present => Stage::Missing,
                _ => continue,
            };
            node.enter(now, stage);
        }
        strangers
    }

    pub fn handle_started(&mut self, now: Time, ids: &[NodeId], result: Result<(), String>) {
        self.handle_returned(now, Verb::Start, ids, result.err());
    }

    pub fn handle_stopped(&mut self, now: Time, ids: &[NodeId], result: Result<(), String>) {
        self.handle_returned(now, Verb::Stop, ids, result.err());
    }

    fn handle_returned(&mut self, now: Time, verb: Verb, ids: &[NodeId], error: Option<String>) {
        let running = &mut self.commands_running[verb as usize];
        *running = running.checked_sub(1).expect("each command returns once");
        for id in ids {
            if let Some(node) = self.nodes.get_mut(id).filter(|it| it.running == Some(verb)) {
                node.handle_returned(now, error.clone());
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
    pub(super) fn resize(&mut self, now: Time, policy: &Policy, sizes: [u32; 2], may_shrink: bool) {
        let shares = self.share_out(now, policy, sizes);
        let overdue = self.select(|node| match node.is_absent() {
            true => node.is_overdue(now, node.since.max(self.doubted), policy),
            false => node.is_overdue(now, node.since, policy),
        });
        self.give_up(now, overdue);
        let counts = self.counts();
        if counts.serving >= sizes[0].max(counts.staying() * u32::from(!may_shrink)) {
            self.never_joined = 0;
        }
        for (zone, [wanted, in_sight]) in (0..).zip(shares) {
            let at_hand = self.make_up(now, policy, zone, [wanted, in_sight]);
            let kept = match may_shrink {
                true => (f64::from(wanted) * (1.0 + TOLERATED_EXCESS)) as u32,
                false => u32::MAX,
            };
            let limit = wanted + policy.max_nodes.saturating_sub(sizes[0]);
            // A zone keeps its surplus until the nodes that another lacks have joined.
            let spare = self.counts().serving.saturating_sub(sizes[0]);
            self.shrink(now, zone, at_hand.saturating_sub(kept.min(limit)), spare);
        }
    }

    /// Each zone's part of these sizes. A lost one gets a single node, which shows when it is back.
    fn share_out(&mut self, now: Time, policy: &Policy, sizes: [u32; 2]) -> Vec<[u32; 2]> {
        for index in 0..self.zones.len() {
            let mut zone = self.zones[index].clone();
            let nodes = Vec::from_iter(self.of_zone(index as u32).map(|it| it.1));
            zone.judge(now, policy, &nodes);
            self.zones[index] = zone;
        }
        let is_well = |it: &Zone| !it.is_lost && !it.refuses_orders;
        let none_is_well = !self.zones.iter().any(is_well);
        let is_used = |it: &&Zone| is_well(it) || none_is_well;
        let (used, mut turns) = (self.zones.iter().filter(is_used).count() as u32, 0..);
        let share = |zone| match is_used(&zone).then(|| turns.next()).flatten() {
            Some(turn) => sizes.map(|size| (size + turn) / used),
            None => [1; 2],
        };
        self.zones.iter().map(share).collect()
    }

    /// Orders what a zone lacks. Returns how many nodes it had serving, or soon to be.
    fn make_up(&mut self, now: Time, policy: &Policy, zone: u32, sizes: [u32; 2]) -> u32 {
        let ([wanted, in_sight], counts) = (sizes, Counts::of(self.of_zone(zone).map(|it| it.1)));
        // These are kept only for the doubt.
        let is_lost = |it: &Node| it.is_absent() && it.is_overdue(now, it.since, policy);
        let never_joined = self.select_in(zone, |it| it.stage == Stage::Joining && is_lost(it));
        let at_hand = counts.serving + counts.joining - never_joined.len() as u32;
        let is_away = |it: &Node| it.stage == Stage::Missing && now < it.since + REPLACE_AFTER;
        let lacking = (in_sight
            .saturating_sub(at_hand + self.select_in(zone, is_away).len() as u32))
        .max(wanted.saturating_sub(counts.staying()));
        let room = policy.max_nodes.saturating_sub(self.nodes.len() as u32);
        let (mut lost, leaving) = (self.select(is_lost), self.counts().leaving);
        self.grow(now, zone, lacking.min(room));
        // With no room for their replacements, the doubt would keep the pool short for good.
        lost.truncate(lacking.saturating_sub(room + leaving) as usize);
        self.give_up(now, lost);
        at_hand
    }

    fn give_up(&mut self, now: Time, ids: Vec<NodeId>) {
        let joining = ids
            .iter()
            .filter(|id| self.nodes[id].stage == Stage::Joining);
        self.never_joined += joining.count();
        self.order(now, Stage::Stopping, ids);
    }

    fn grow(&mut self, now: Time, zone: u32, count: u32) {
        let mut ids = Vec::new();
        while ids.len() < count as usize {
            let id = NodeId(self.next_id);
            self.next_id = self.next_id.wrapping_add(1);
            if id.zone(self.zones.len() as u32) == zone && !self.nodes.contains_key(&id) {
                self.nodes.insert(id, Node::new(now, Stage::Ordering));
                ids.push(id);
            }
        }
        self.order(now, Stage::Ordering, ids);
    }

    /// Cancels the latest orders at once, and drains serving nodes slowly, and no more than are `spare`.
    fn shrink(&mut self, now: Time, zone: u32, excess: u32, spare: u32) {
        let newest = |fleet: &Self, count: u32, stages: &[Stage]| {
            let mut ids = fleet.select_in(zone, |node| stages.contains(&node.stage));
            ids.split_off(ids.len().saturating_sub(count as usize))
        };
        if excess == 0 {
            self.zones[zone as usize].shrink_allowance = 0.0;
            return;
        }
        let cancelled = newest(self, excess, &[Stage::Ordering, Stage::Joining]);
        let excess = excess - cancelled.len() as u32;
        // One may have connected since the last reading, so these are drained too.
        self.order(now, Stage::Draining, cancelled);

        let kept_a_tick = (1.0 - policy::SHRINK_PER_MINUTE).powf(super::TICK.as_secs_f64() / 60.0);
        let serving = Counts::of(self.of_zone(zone).map(|it| it.1)).serving;
        let allowance = &mut self.zones[zone as usize].shrink_allowance;
        *allowance += f64::from(serving) * (1.0 - kept_a_tick);
        let count = excess.min(spare).min(*allowance as u32);
        *allowance = allowance.fract();
        self.order(now, Stage::Draining, newest(self, count, &[Stage::Serving]));
    }

    fn of_zone(&self, zone: u32) -> impl Iterator<Item = (&NodeId, &Node)> {
        let zones = self.zones.len() as u32;
        self.nodes.iter().filter(move |it| it.0.zone(zones) == zone)
    }

    fn select_in(&self, zone: u32, wanted: impl Fn(&Node) -> bool) -> Vec<NodeId> {
        let nodes = self.of_zone(zone).filter(|(_, node)| wanted(node));
        nodes.map(|(&id, _)| id).collect()
    }

    fn select(&self, wanted: impl Fn(&Node) -> bool) -> Vec<NodeId> {
        let nodes = self.nodes.iter().filter(|(_, node)| wanted(node));
        nodes.map(|(&id, _)| id).collect()
    }

    /// Moves nodes to a stage that takes an action of the shell's.
    fn order(&mut self, now: Time, stage: Stage, ids: Vec<NodeId>) {
        for id in &ids {
            self.nodes.entry(*id).and_modify(|it| it.enter(now, stage));
        }
        if stage == Stage::Draining {
            self.to_drain.extend(ids);
        }
    }
}
