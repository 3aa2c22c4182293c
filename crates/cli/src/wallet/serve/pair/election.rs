//! Which server of a pair leads. It does no I/O, and is given the time.
//!
//! Two servers cannot tell a dead partner from a cut link, so each leads while it hears nothing. That
//! is safe, since the ledger pays a key once and a webhook may come twice.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// A call to the partner that takes this long has failed.
pub const SILENCE: Duration = Duration::from_millis(1500);

/// What a server tells its partner. The greater of two should lead.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Candidate {
    /// Its file, its ledger and its signer work, and it has its partner's requests.
    is_fit: bool,
    pub leads: bool,
    /// Rises with each take-over.
    term: u64,
    /// Drawn at each start.
    run: u64,
}

impl Candidate {
    /// Stays the same for as long as one process leads.
    pub fn tenure(&self) -> (u64, u64) {
        (self.run, self.term)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Follower,
    /// It leads, and its partner does not answer.
    Alone,
    /// Calls wait.
    Undecided,
}

#[derive(Clone, Copy)]
enum Partner {
    Unasked,
    Absent,
    Present(Candidate),
}

#[derive(Clone, Copy)]
pub struct Election {
    own: Candidate,
    partner: Partner,
    /// When the call began that `partner` rests on.
    asked_at: Instant,
    works: bool,
    has_partners_requests: bool,
    /// This server may have confirmed requests that its partner lacks, and the reverse.
    is_ahead: bool,
    partner_is_ahead: bool,
}

impl Election {
    pub fn new(now: Instant, run: u64) -> Self {
        Self {
            own: Candidate {
                run,
                ..Candidate::default()
            },
            partner: Partner::Unasked,
            asked_at: now,
            works: false,
            has_partners_requests: false,
            is_ahead: true,
            partner_is_ahead: false,
        }
    }

    pub fn candidate(&self) -> Candidate {
        Candidate {
            is_fit: self.works && (self.own.leads || self.has_caught_up()),
            ..self.own
        }
    }

    /// A leader that has stood still asks its partner, which may have taken over, before it answers.
    pub fn role(&self, now: Instant) -> Role {
        match (self.own.leads, self.partner) {
            (true, Partner::Present(_)) if now < self.asked_at + SILENCE => Role::Leader,
            (true, Partner::Absent) if now < self.asked_at + 3 * SILENCE => Role::Alone,
            (false, Partner::Present(it)) if it.leads => Role::Follower,
            _ => Role::Undecided,
        }
    }

    /// The two are called leader and follower only while each has all of the other's requests.
    pub fn shown_role(&self, now: Instant) -> Role {
        match self.role(now) {
            role if self.has_caught_up() && !self.is_ahead => role,
            Role::Leader | Role::Alone => Role::Alone,
            Role::Follower | Role::Undecided => Role::Undecided,
        }
    }

    pub fn partner(&self) -> Option<Candidate> {
        match self.partner {
            Partner::Present(it) => Some(it),
            Partner::Unasked | Partner::Absent => None,
        }
    }

    fn has_caught_up(&self) -> bool {
        self.has_partners_requests && !self.partner_is_ahead
    }

    pub fn is_ahead(&self) -> bool {
        self.is_ahead
    }

    pub fn handle_is_ahead(&mut self, is_ahead: bool) {
        self.is_ahead = is_ahead;
    }

    pub fn handle_partner_is_ahead(&mut self, is_ahead: bool) {
        self.partner_is_ahead = is_ahead;
    }

    pub fn handle_works(&mut self, works: bool) {
        self.works = works;
    }

    pub fn handle_all_requests_copied(&mut self) {
        self.has_partners_requests = true;
    }

    pub fn handle_answer(&mut self, asked_at: Instant, partner: Candidate) {
        (self.partner, self.asked_at) = (Partner::Present(partner), asked_at);
        if partner > self.candidate() {
            self.own.leads = false;
        } else if !partner.leads && self.has_partners_requests {
            self.lead();
        }
        if !self.own.leads {
            self.own.term = self.own.term.max(partner.term);
        }
    }

    pub fn handle_failure(&mut self, now: Instant, asked_at: Instant) {
        // One that ends far too late shows only that this process stood still.
        if now < asked_at + SILENCE + SILENCE / 4 {
            (self.partner, self.asked_at) = (Partner::Absent, asked_at);
            (self.has_partners_requests, self.is_ahead) = (false, true);
            self.lead();
        }
    }

    fn lead(&mut self) {
        self.own.term += u64::from(!self.own.leads);
        self.own.leads = true;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const ROUND: Duration = Duration::from_millis(200);

    fn call(pair: &mut [Election; 2], from: usize, now: Instant) {
        pair[1 - from].handle_all_requests_copied();
        let answer = pair[1 - from].candidate();
        pair[from].handle_answer(now, answer);
    }

    fn heal(pair: &mut [Election; 2], now: Instant) -> [Role; 2] {
        (0..6).for_each(|turn| call(pair, turn % 2, now));
        pair.map(|it| it.role(now))
    }

    #[test]
    fn after_any_faults_one_server_leads_and_it_reaches_the_ledger_if_either_does() {
        for seed in 0..2000 {
            let (mut rng, mut now) = (StdRng::seed_from_u64(seed), Instant::now());
            let mut pair = [(); 2].map(|()| Election::new(now, rng.random()));
            for _ in 0..rng.random_range(0..40) {
                let one = rng.random_range(0..2);
                now += ROUND;
                match rng.random_range(0..8) {
                    0 => pair[one] = Election::new(now, rng.random()),
                    1 => pair[one].handle_failure(now, now),
                    2 | 3 => pair[one].handle_works(rng.random()),
                    // The two calls cross.
                    4 => {
                        let [first, second] = pair.map(|it| it.candidate());
                        pair[0].handle_answer(now, second);
                        pair[1].handle_answer(now, first);
                    }
                    _ => call(&mut pair, one, now),
                }
            }
            let roles = heal(&mut pair, now);
            let leader = usize::from(roles[1] == Role::Leader);
            assert_eq!(
                [roles[leader], roles[1 - leader]],
                [Role::Leader, Role::Follower],
                "{seed}"
            );
            assert!(pair[leader].works || !pair[1 - leader].works, "{seed}");
            assert_eq!(heal(&mut pair, now), roles, "{seed}");
        }
    }

    #[test]
    fn a_leader_that_stood_still_answers_nothing_until_it_has_asked_its_partner() {
        let start = Instant::now();
        let mut pair = [2, 1].map(|run| Election::new(start, run));
        assert_eq!(heal(&mut pair, start), [Role::Leader, Role::Follower]);
        pair[1].handle_failure(start + SILENCE, start);
        let woke = start + 2 * SILENCE;
        pair[0].handle_failure(woke, start);
        assert_eq!(pair.map(|it| it.role(woke)), [Role::Undecided, Role::Alone]);
        assert_eq!(heal(&mut pair, woke), [Role::Follower, Role::Leader]);
    }

    #[test]
    fn two_servers_are_called_a_pair_only_while_each_has_the_others_requests() {
        let now = Instant::now();
        let mut pair = [2, 1].map(|run| Election::new(now, run));
        pair[1].handle_is_ahead(false);
        pair[1].handle_partner_is_ahead(true);
        pair[1].handle_works(true);
        assert_eq!(heal(&mut pair, now), [Role::Leader, Role::Follower]);
        assert_eq!(
            pair.map(|it| it.shown_role(now)),
            [Role::Alone, Role::Undecided]
        );
        pair[0].handle_is_ahead(false);
        pair[1].handle_partner_is_ahead(false);
        assert_eq!(
            pair.map(|it| it.shown_role(now)),
            [Role::Leader, Role::Follower]
        );
    }

    #[test]
    fn a_server_that_returns_does_not_take_the_lead_back() {
        let now = Instant::now();
        let mut pair = [9, 1].map(|run| Election::new(now, run));
        pair.iter_mut().for_each(|it| it.handle_works(true));
        pair[1].handle_failure(now, now);
        assert_eq!(heal(&mut pair, now), [Role::Follower, Role::Leader]);
    }
}
