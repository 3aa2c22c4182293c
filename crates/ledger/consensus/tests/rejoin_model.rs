//! A search of Raft with the rejoin gate, while the voters change one at a time.
//!
//! A vote or an acknowledgement is counted as it is sent, and stays counted when its sender rolls
//! back. Any append that any leader could ever have sent may arrive at any time. Pre-votes,
//! unflushed writes, purging and inferred commits are left to the simulation in `src/sim/`.
//!
//! `cargo test --release -p tally-consensus --test rejoin_model -- --ignored --nocapture` runs the
//! long searches.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

const NODES: usize = 5;
const TERMS: usize = 4;
const LONGEST_LOG: usize = 7;

/// A bit for each replica.
type Set = u8;

fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| set >> node & 1 == 1)
}

fn is_majority(part: Set, of: Set) -> bool {
    2 * (part & of).count_ones() > of.count_ones()
}

/// Each entry's term, and the voters that it names, or 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log([(u8, Set); LONGEST_LOG], u8);

impl Log {
    fn entries(&self) -> &[(u8, Set)] {
        &self.0[..self.1.into()]
    }

    fn last(&self) -> (u8, u8) {
        (self.entries().last().map_or(0, |it| it.0), self.1)
    }

    fn cut(mut self, length: u8) -> Self {
        self.0[length.into()..].fill((0, 0));
        Self(self.0, length)
    }

    fn with(mut self, term: u8, voters: Set) -> Self {
        self.0[usize::from(self.1)] = (term, voters);
        Self(self.0, self.1 + 1)
    }

    fn begins(&self, other: &Self) -> bool {
        other.entries().starts_with(self.entries())
    }

    fn changes(&self) -> impl Iterator<Item = Set> {
        self.entries().iter().map(|it| it.1).filter(|it| *it != 0)
    }

    /// The voters after so many changes.
    fn voters(&self, first: Set, changes: usize) -> Set {
        self.changes().take(changes).last().unwrap_or(first)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate(Set),
    /// How much each replica has acknowledged, and how much of that is committed.
    Leader([u8; NODES], u8),
    Polling(Poll),
    /// With its floor.
    Held((u8, u8)),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Poll {
    /// Who has answered in each round.
    rounds: [Set; 2],
    term: u8,
    floor: (u8, u8),
    /// How many changes it knows to be committed.
    known: u8,
    /// The voters that a later change names, in its own log or an answer.
    pending: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    term: u8,
    log: Log,
    role: Role,
    is_stale: bool,
}

impl Node {
    fn is_open(&self) -> bool {
        !matches!(self.role, Role::Polling(_) | Role::Held(_))
    }

    fn hold(&mut self, term: u8, floor: (u8, u8)) {
        (self.term, self.role) = (term.max(self.term), Role::Held(floor));
        self.open_if_refilled();
    }

    fn open_if_refilled(&mut self) {
        if matches!(self.role, Role::Held(floor) if self.log.last() >= floor) {
            (self.role, self.is_stale) = (Role::Follower, false);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODES],
    /// The longest log of each term's leader.
    led: [Option<Log>; TERMS + 1],
    committed: Log,
    rollbacks: u8,
    proposals: u8,
    is_broken: bool,
}

/// Whom a restarted replica polls, and how.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// Twice, the voters before and after the newest committed change and of any later one.
    Shipped,
    OnlyFirstVoters,
    OnlyNewestVoters,
    NoRecheck,
    /// As if a move had shut out the first leader, and that excused it.
    WithoutMoved,
}

#[derive(Clone, Copy, Debug)]
struct Model {
    rule: Rule,
    first: Set,
    /// Who may be added or removed.
    movable: Set,
    /// Who may stand for election, and who may restart. The search grows fast with either.
    standing: Set,
    restarting: Set,
    terms: u8,
    rollbacks: u8,
    proposals: u8,
}

/// Takes a state that follows.
type Next<'a> = &'a mut dyn FnMut(State);

impl Model {
    /// Replica 0 leads term 1.
    fn start(&self) -> State {
        let mut state = State::default();
        state.nodes.iter_mut().for_each(|node| node.term = 1);
        state.nodes[0].role = Role::Leader([0; NODES], 0);
        state.led[1] = Some(Log::default());
        state
    }

    fn voters(&self, log: &Log) -> Set {
        log.voters(self.first, usize::MAX)
    }

    fn steps(&self, state: &State, next: Next) {
        for me in each(self.first | self.movable) {
            self.elect(state, me, next);
            self.propose(state, me, next);
            self.follow(state, me, next);
            self.poll(state, me, next);
            self.restart(state, me, next);
        }
    }

    fn elect(&self, state: &State, me: usize, next: Next) {
        let Node {
            term, log, role, ..
        } = state.nodes[me];
        let (voters, changes) = (self.voters(&log), log.changes().count());
        // Raft lets a replica stand until it knows that its removal is committed.
        let may_stand = voters | log.voters(self.first, changes.saturating_sub(1));
        let is_free = matches!(role, Role::Follower | Role::Candidate(_));
        if is_free && term < self.terms && (may_stand & self.standing) >> me & 1 == 1 {
            let mut after = *state;
            (after.nodes[me].term, after.nodes[me].role) = (term + 1, Role::Candidate(1 << me));
            next(after);
        }
        let Role::Candidate(grants) = role else {
            return;
        };
        for voter in each(voters & !grants) {
            let (mut after, it) = (*state, state.nodes[voter]);
            if !it.is_open() || it.term >= term || it.log.last() > log.last() {
                continue;
            }
            (after.nodes[voter].term, after.nodes[voter].role) = (term, Role::Follower);
            after.nodes[me].role = Role::Candidate(grants | 1 << voter);
            next(after);
        }
        if is_majority(grants, voters) && usize::from(log.1) < LONGEST_LOG {
            let mut after = *state;
            after.is_broken |= after.led[usize::from(term)].is_some();
            after.nodes[me].role = Role::Leader([0; NODES], 0);
            next(self.append(after, me, 0));
        }
    }

    fn propose(&self, state: &State, me: usize, next: Next) {
        let Node {
            term, log, role, ..
        } = state.nodes[me];
        let Role::Leader(_, committed) = role else {
            return;
        };
        if state.proposals == self.proposals || usize::from(log.1) == LONGEST_LOG {
            return;
        }
        let (mut after, voters, known) = (*state, self.voters(&log), log.cut(committed));
        after.proposals += 1;
        next(self.append(after, me, 0));
        let is_settled = known.last().0.max(1) == term && known.changes().eq(log.changes());
        if !is_settled || voters >> me & 1 == 0 {
            return;
        }
        // The change that only drops a learner leaves the voters as they are.
        let movable = each(self.movable & !(1 << me)).map(|it| voters ^ 1 << it);
        for new in movable.chain([voters]) {
            let are_open = each(new & !voters).all(|it| state.nodes[it].is_open());
            let after = self.append(after, me, new);
            if are_open && new.count_ones() >= 2 && self.are_few_stale(&after) {
                next(after);
            }
        }
    }

    fn append(&self, mut state: State, leader: usize, voters: Set) -> State {
        let node = &mut state.nodes[leader];
        node.log = node.log.with(node.term, voters);
        state.led[usize::from(node.term)] = Some(node.log);
        let length = node.log.1;
        self.acknowledge(state, leader, leader, length)
    }

    fn acknowledge(&self, mut state: State, leader: usize, by: usize, length: u8) -> State {
        let Node {
            term, log, role, ..
        } = &mut state.nodes[leader];
        if let Role::Leader(stored, committed) = role {
            stored[by] = length.max(stored[by]);
            let holders = each(Set::MAX).filter(|it| stored[*it] >= length);
            let holders = holders.fold(0, |set, it| set | 1 << it);
            let part = log.cut(length);
            if part.last().0 == *term && is_majority(holders, self.voters(log)) {
                *committed = length.max(*committed);
                if state.committed.begins(&part) {
                    state.committed = part;
                }
                state.is_broken |= !part.begins(&state.committed);
            }
            // What is committed needs no count, and states that differ only there are one.
            (stored.iter_mut().filter(|it| **it <= *committed)).for_each(|it| *it = 0);
        }
        let later = state.led[usize::from(state.committed.last().0) + 1..].iter();
        state.is_broken |= later.flatten().any(|log| !state.committed.begins(log));
        state
    }

    fn follow(&self, state: &State, me: usize, next: Next) {
        let own = state.nodes[me];
        for (term, led) in (0..).zip(state.led) {
            let Some(led) = led else { continue };
            for part in (1..=led.1).map(|length| led.cut(length)) {
                let mut after = *state;
                let node = &mut after.nodes[me];
                if let Role::Held(floor) = own.role
                    && part.last() >= floor
                    && own.log.last() < floor
                    && part.last().0 <= own.term
                {
                    let mut copied = *state;
                    copied.nodes[me].log = part;
                    copied.nodes[me].open_if_refilled();
                    next(copied);
                }
                let leads_it = matches!(own.role, Role::Leader(..)) && own.term == term;
                if term < own.term || leads_it || matches!(own.role, Role::Polling(_)) {
                    continue;
                }
                node.term = term;
                if node.is_open() {
                    node.role = Role::Follower;
                }
                if !part.begins(&node.log) {
                    node.log = part;
                }
                node.open_if_refilled();
                let is_leader = |it: &Node| it.term == term && matches!(it.role, Role::Leader(..));
                if let Some(leader) = after.nodes.iter().position(is_leader) {
                    after = self.acknowledge(after, leader, me, part.1);
                }
                next(after);
            }
        }
    }

    /// Takes in what a log shows of the voters.
    fn learn(&self, poll: &mut Poll, log: &Log) {
        let changes = log.changes().count() as u8;
        if changes > poll.known + 1 {
            (poll.known, poll.pending) = (changes - 1, 0);
        }
        if changes > poll.known {
            poll.pending |= self.voters(log);
        }
    }

    fn voters_to_ask(&self, state: &State, poll: &Poll) -> Set {
        let after = |changes: u8| state.committed.voters(self.first, changes.into());
        match self.rule {
            Rule::OnlyFirstVoters => self.first,
            Rule::WithoutMoved => self.first & !1,
            Rule::OnlyNewestVoters => after(poll.known) | poll.pending,
            _ => after(poll.known.saturating_sub(1)) | after(poll.known) | poll.pending,
        }
    }

    fn poll(&self, state: &State, me: usize, next: Next) {
        let Role::Polling(poll) = state.nodes[me].role else {
            return;
        };
        let mut go_on = |mut poll: Poll| {
            let (mut after, needed) = (*state, self.voters_to_ask(state, &poll) & !(1 << me));
            if needed & !poll.rounds[0] != 0 {
                poll.rounds[1] = 0;
            }
            after.nodes[me].role = Role::Polling(poll);
            if needed & !poll.rounds[1] == 0 {
                after.nodes[me].hold(poll.term, poll.floor);
            }
            next(after);
        };
        // Any peer may have heard that a change is committed, and passed that on.
        if usize::from(poll.known) < state.committed.changes().count() {
            let (known, pending) = (poll.known + 1, 0);
            let mut poll = Poll {
                known,
                pending,
                ..poll
            };
            self.learn(&mut poll, &state.nodes[me].log);
            go_on(Poll {
                rounds: [0; 2],
                ..poll
            });
        }
        let needed = self.voters_to_ask(state, &poll) & !(1 << me);
        let round = usize::from(needed & !poll.rounds[0] == 0);
        for peer in each(needed & !poll.rounds[round]) {
            let (mut poll, it) = (poll, &state.nodes[peer]);
            poll.rounds[round] |= 1 << peer;
            if round == 1 {
                (poll.term, poll.floor) = (poll.term.max(it.term), poll.floor.max(it.log.last()));
            }
            self.learn(&mut poll, &it.log);
            go_on(poll);
        }
        self.take_shortcut(state, me, poll, next);
    }

    /// Of five voters with no change under way, three running ones vouch for a leader among them.
    fn take_shortcut(&self, state: &State, me: usize, poll: Poll, next: Next) {
        for left_out in each(0b11111 & !(1 << me)) {
            let asked = || each(0b11111 & !(1 << me | 1 << left_out)).map(|it| &state.nodes[it]);
            let mut poll = poll;
            asked().for_each(|it| self.learn(&mut poll, &it.log));
            let voters = state.committed.voters(self.first, poll.known.into());
            let term = asked().map(|it| it.term).max().unwrap_or(0);
            let leader = asked().find(|it| it.term == term && matches!(it.role, Role::Leader(..)));
            let are_running = asked().all(|it| !matches!(it.role, Role::Polling(_)));
            if let Some(leader) = leader
                && (voters, poll.pending, are_running) == (0b11111, 0, true)
            {
                let mut after = *state;
                after.nodes[me].hold(term, leader.log.last());
                next(after);
            }
        }
    }

    fn restart(&self, state: &State, me: usize, next: Next) {
        if state.rollbacks == self.rollbacks || self.restarting >> me & 1 == 0 {
            return;
        }
        let own = state.nodes[me];
        let older = (0..=own.log.1).map(|length| own.log.cut(length));
        let disks = older.map(|log| (log.last().0, log, true));
        for (term, log, is_stale) in disks.chain([(own.term, own.log, own.is_stale)]) {
            let (mut after, mut poll) = (*state, Poll::default());
            after.rollbacks += 1;
            self.learn(&mut poll, &log);
            for node in &mut after.nodes {
                let rechecks = self.voters(&node.log).count_ones() > 3;
                match &mut node.role {
                    Role::Candidate(grants) if rechecks && self.rule != Rule::NoRecheck => {
                        *grants &= !(1 << me);
                    }
                    // Its second answer would carry another nonce.
                    Role::Polling(it) if (it.rounds[0] & !it.rounds[1]) >> me & 1 == 1 => {
                        (it.rounds, it.term, it.floor) = Default::default();
                    }
                    _ => {}
                }
            }
            let role = Role::Polling(poll);
            after.nodes[me] = Node {
                term,
                log,
                role,
                is_stale,
            };
            if self.are_few_stale(&after) {
                next(after);
            }
        }
    }

    /// The gate's assumption: one replica, or a minority of every set of voters.
    fn are_few_stale(&self, state: &State) -> bool {
        let stale = each(Set::MAX).filter(|it| state.nodes[*it].is_stale);
        let stale = stale.fold(0, |set: Set, it| set | 1 << it);
        let mut sets = (state.led.iter().flatten().flat_map(Log::changes)).chain([self.first]);
        stale.count_ones() <= 1 || sets.all(|voters| is_majority(!stale, voters))
    }

    /// Visits every state, and returns how many there are, or one that has lost a commit or has two
    /// leaders in a term.
    fn search(&self) -> Result<usize, String> {
        let (hasher, mut seen) = (RandomState::new(), HashSet::new());
        let mut stack = vec![self.start()];
        while let Some(state) = stack.pop() {
            if state.is_broken {
                return Err(format!("{state:?}"));
            }
            self.steps(&state, &mut |after| {
                if seen.insert(hasher.hash_one(after)) {
                    stack.push(after);
                }
            });
        }
        Ok(seen.len())
    }
}

/// Each set is given by its replicas' digits. There is one restart.
fn model([first, movable, standing, restarting]: [&str; 4], terms: u8, proposals: u8) -> Model {
    let set = |digits: &str| digits.bytes().map(|digit| 1 << (digit - b'0')).sum();
    Model {
        rule: Rule::Shipped,
        first: set(first),
        movable: set(movable),
        standing: set(standing),
        restarting: set(restarting),
        terms,
        rollbacks: 1,
        proposals,
    }
}

/// The shipped rule holds, and each `weaker` one fails.
fn check(model: Model, weaker: &[Rule]) {
    let states = model.search().unwrap_or_else(|bad| panic!("{bad}"));
    println!("{states} states in {model:?}");
    for &rule in weaker {
        assert!(
            Model { rule, ..model }.search().is_err(),
            "{rule:?} holds too"
        );
    }
}

#[test]
fn a_replica_that_forgot_a_change_must_poll_the_newcomers() {
    check(
        model(["01", "123", "1", "1"], 2, 2),
        &[Rule::OnlyFirstVoters],
    );
}

#[test]
fn any_of_three_may_roll_back_while_one_is_removed_and_added_again() {
    check(model(["012", "2", "012", "012"], 2, 2), &[]);
}

#[test]
fn a_moved_replica_of_three_must_still_be_polled() {
    check(model(["012", "", "12", "1"], 2, 2), &[Rule::WithoutMoved]);
}

#[test]
fn the_shortcut_of_five_needs_the_recheck() {
    check(model(["01234", "", "12", "3"], 2, 0), &[Rule::NoRecheck]);
}

#[test]
#[ignore = "it takes minutes"]
fn a_removed_voter_must_be_polled_until_the_next_change() {
    check(
        model(["0123", "3", "13", "1"], 3, 2),
        &[Rule::OnlyNewestVoters],
    );
}

#[test]
#[ignore = "it takes minutes"]
fn the_gate_holds_on_each_step_between_three_and_five() {
    check(model(["012", "3", "0123", "1"], 2, 2), &[]);
    check(model(["0123", "4", "12", "1"], 2, 1), &[]);
    check(model(["01234", "4", "14", "1"], 2, 1), &[]);
}
