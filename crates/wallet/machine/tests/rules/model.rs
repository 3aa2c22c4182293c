//! The rules of docs/wallet-rules.md, with no bytes and no network.
//!
//! One account has two devices. Every attempt that leaves a device stays with a gateway that may
//! commit it at any moment that the ledger allows, and that may say "never" of it at any moment.

use crate::{Break, Scenario};

pub const ELSEWHERE: &str = "another device paid a key that had failed";

const KEYS: usize = 2;
/// An order gives up this many ticks after its tap.
const PATIENCE: i8 = 1;
/// From this tick on, its sender may take back the account's one incoming note.
const RECLAIM_MOMENT: i8 = 2;
/// How far a device's clock may be from the one that its stored offset was measured on.
const SKEWS: [i8; 3] = [0, -1, 2];

/// Counts attempts from 1. The state that genesis made is 0.
type Serial = u8;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Attempt {
    device: u8,
    parent: Serial,
    nonce: u8,
    deadline: i8,
    key: Option<u8>,
    voids: [bool; KEYS],
    claims: bool,
    rotates: bool,
    /// Its device had seen no header since it started.
    guessed: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Exposure {
    nonce: u8,
    deadline: i8,
    serial: Serial,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Status {
    #[default]
    Untapped,
    Live,
    Dormant,
    Doomed,
    Paid,
    Failed,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Order {
    status: Status,
    exposure: Exposure,
    /// On the device's clock.
    give_up_at: i8,
    saved_deadline: Option<i8>,
    cancelled: bool,
    /// Its device has read a transaction that voids it, since it last started.
    voided: bool,
    /// For the checks alone: the true give-up time, and whether the key was paid when it was doomed.
    true_give_up: i8,
    paid_when_doomed: bool,
}

/// An account proof on its way to a device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Reading {
    nonce: u8,
    clock: i8,
    doomed: [bool; KEYS],
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Device {
    nonce: u8,
    chain: Vec<Serial>,
    orders: [Order; KEYS],
    saved_exposure: Exposure,
    dead_through: Serial,
    reading: Option<Reading>,
    skew: i8,
    offset: i8,
    measured: bool,
    has_next_key: bool,
    locked_out: bool,
    note_ended: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    clock: i8,
    sent: Vec<Attempt>,
    ledger: Vec<Serial>,
    reclaimed: bool,
    crashes: u8,
    devices: [Device; 2],
}

#[derive(Debug, Clone, Copy)]
pub enum Move {
    Tick,
    Commit(Serial),
    SenderReclaims,
    Tap(usize, usize),
    Cancel(usize, usize),
    GiveUp(usize, usize),
    Pay(usize, usize),
    Claim(usize),
    Race(usize),
    Rotate(usize),
    /// The gateway says "never" of the attempt at this place in the chain.
    Never(usize, usize),
    Receipt(usize),
    Ask(usize),
    Answer(usize),
    LookUpNote(usize),
    Crash(usize, i8),
}

pub type Verdict = Result<(), &'static str>;

pub fn ensure(holds: bool, otherwise: &'static str) -> Verdict {
    holds.then_some(()).ok_or(otherwise)
}

impl Exposure {
    fn widen(&mut self, other: Self) {
        self.nonce = self.nonce.max(other.nonce);
        self.deadline = self.deadline.max(other.deadline);
        self.serial = self.serial.max(other.serial);
    }
}

impl Scenario {
    fn skews(&self) -> &'static [i8] {
        &SKEWS[..if self.wrong_clocks { SKEWS.len() } else { 1 }]
    }
}

impl State {
    pub fn first(scenario: &Scenario) -> Vec<Self> {
        let with_skew = |&skew| {
            let mut state = Self::default();
            state.devices[0].skew = skew;
            state.devices[1].measured = true;
            state
        };
        scenario.skews().iter().map(with_skew).collect()
    }

    pub fn moves(&self, scenario: &Scenario, planted: Break) -> Vec<Move> {
        let mut moves = Vec::new();
        let mut offer = |possible: bool, step| moves.extend(possible.then_some(step));
        offer(self.clock < scenario.ticks, Move::Tick);
        for serial in 1..=self.sent.len() as Serial {
            offer(self.can_commit(serial), Move::Commit(serial));
        }
        let reclaimable = scenario.note && self.clock >= RECLAIM_MOMENT && !self.note_is_spent();
        offer(reclaimable, Move::SenderReclaims);
        for (d, device) in self.devices.iter().enumerate() {
            let (keys, first) = (scenario.keys[d], d == 0);
            if keys == 0 || device.locked_out {
                continue;
            }
            let chain = || device.chain.iter().map(|serial| self.attempt(*serial));
            let builds = self.sent.len() < scenario.attempts && !chain().any(|it| it.rotates);
            for (k, order) in device.orders.iter().enumerate().take(keys) {
                let open = matches!(order.status, Status::Live | Status::Dormant);
                let late = self.clock + device.skew > order.give_up_at;
                let looked_at = usize::from(planted == Break::LooksOnlyAtTheParent);
                let skipped = looked_at * device.chain.len().saturating_sub(1);
                let riding = chain().skip(skipped).any(|it| it.key == Some(k as u8));
                let tappable = order.status == Status::Untapped && self.clock <= scenario.last_tap;
                offer(tappable, Move::Tap(d, k));
                offer(open && first && scenario.cancels, Move::Cancel(d, k));
                offer(open && late, Move::GiveUp(d, k));
                let waiting = order.status == Status::Live && !riding && !late;
                offer(builds && waiting, Move::Pay(d, k));
            }
            let doomed = device
                .orders
                .iter()
                .filter(|it| it.status == Status::Doomed);
            let newest = device.chain.last().copied().unwrap_or(0);
            let mut at_large = doomed.filter(|it| device.is_exposed(it.exposure));
            let owes = self.keys_to_void(d, scenario, planted).contains(&true);
            let races = owes || at_large.any(|it| it.exposure.serial > newest);
            offer(builds && races, Move::Race(d));
            let holds_note = scenario.note && !device.note_ended;
            let claims = holds_note && !chain().any(|it| it.claims);
            offer(builds && claims, Move::Claim(d));
            offer(holds_note && self.note_is_spent(), Move::LookUpNote(d));
            let rotates = scenario.rotation && first && !self.sent.iter().any(|it| it.rotates);
            offer(builds && rotates, Move::Rotate(d));
            (0..device.chain.len()).for_each(|place| offer(true, Move::Never(d, place)));
            let front = device.chain.first();
            let committed = front.is_some_and(|it| self.ledger.contains(it));
            offer(committed, Move::Receipt(d));
            offer(device.reading.is_none(), Move::Ask(d));
            offer(device.reading.is_some(), Move::Answer(d));
            for &skew in scenario.skews() {
                offer(
                    first && self.crashes < scenario.crashes,
                    Move::Crash(d, skew),
                );
            }
        }
        moves
    }

    pub fn apply(&mut self, step: Move, scenario: &Scenario, planted: Break) -> Verdict {
        match step {
            Move::Tick => self.clock += 1,
            Move::Commit(serial) => return self.commit(serial, scenario),
            Move::SenderReclaims => {
                self.reclaimed = true;
                let spoiled = |it: &Attempt| it.key.is_some() && it.claims;
                let alive = |it: &&Attempt| it.deadline >= self.clock;
                let spoils = self.sent.iter().filter(alive).any(spoiled);
                return ensure(!spoils, "a reclaim spoiled a payment");
            }
            Move::Tap(d, k) => {
                let device = &mut self.devices[d];
                device.orders[k] = Order {
                    status: Status::Live,
                    give_up_at: self.clock + device.skew + PATIENCE,
                    true_give_up: self.clock + PATIENCE,
                    ..Order::default()
                };
                device.save_deadlines();
            }
            Move::Cancel(d, k) => {
                self.devices[d].orders[k].cancelled = true;
                self.doom(d, k);
            }
            Move::GiveUp(d, k) => self.doom(d, k),
            Move::Pay(d, k) => return self.pay(d, k, scenario, planted),
            Move::Claim(d) => _ = self.send(d, scenario.ticks, |it| it.claims = true),
            Move::Race(d) => {
                let voids = self.keys_to_void(d, scenario, planted);
                self.send(d, scenario.ticks, |it| it.voids = voids);
            }
            Move::Rotate(d) => {
                self.devices[d].has_next_key = true;
                self.send(d, scenario.ticks, |it| it.rotates = true);
            }
            Move::Never(d, place) => {
                let serial = self.devices[d].chain[place];
                self.devices[d].chain.truncate(place);
                if let (Break::BelievesNever, Some(k)) = (planted, self.attempt(serial).key) {
                    return self.fail(d, k.into(), scenario);
                }
            }
            Move::Receipt(d) => return self.settle(d, scenario, planted),
            Move::Ask(d) => {
                let device = &mut self.devices[d];
                device.reading = Some(Reading {
                    nonce: self.ledger.len() as u8,
                    clock: self.clock,
                    doomed: device.orders.map(|it| it.status == Status::Doomed),
                });
                if !scenario.slow_answers {
                    return self.answer(d, scenario, planted);
                }
            }
            Move::Answer(d) => return self.answer(d, scenario, planted),
            Move::LookUpNote(d) => {
                let unread = usize::from(self.devices[d].nonce) < self.ledger.len();
                if !unread || planted == Break::TakesSpentForLost {
                    self.devices[d].note_ended = true;
                    return ensure(self.reclaimed, "a claimed note was called lost");
                }
            }
            Move::Crash(d, skew) => {
                self.crashes += 1;
                self.devices[d].restart(skew, planted);
            }
        }
        Ok(())
    }

    /// Once every deadline has passed, a reading of the account answers every order, or else one
    /// more transaction does.
    pub fn check_that_all_ends(&self, scenario: &Scenario) -> Verdict {
        let at_once = Scenario {
            slow_answers: false,
            ..*scenario
        };
        let mut state = self.clone();
        state.clock = 4 * scenario.ticks;
        for d in 0..2 {
            for k in 0..KEYS {
                let status = state.devices[d].orders[k].status;
                if matches!(status, Status::Live | Status::Dormant) {
                    state.doom(d, k);
                }
            }
            state.devices[d].chain.clear();
            for _ in 0..2 {
                state.apply(Move::Ask(d), &at_once, Break::None)?;
            }
            let voids = state.keys_to_void(d, scenario, Break::None);
            if voids.contains(&true) && !state.devices[d].locked_out {
                let serial = state.send(d, state.clock, |it| it.voids = voids).serial;
                ensure(state.can_commit(serial), "a key could not be voided")?;
                state.apply(Move::Commit(serial), &at_once, Break::None)?;
                state.apply(Move::Receipt(d), &at_once, Break::None)?;
            }
            let device = &state.devices[d];
            let open = device.orders.iter().any(|it| it.status == Status::Doomed);
            ensure(!open || device.locked_out, "an order never ended")?;
        }
        Ok(())
    }

    fn keys_to_void(&self, d: usize, scenario: &Scenario, planted: Break) -> [bool; KEYS] {
        let device = &self.devices[d];
        std::array::from_fn(|k| {
            let under_way = device.chain.iter().any(|it| self.attempt(*it).voids[k]);
            device.orders[k].must_be_voided(scenario, planted) && !under_way
        })
    }

    fn attempt(&self, serial: Serial) -> Attempt {
        self.sent[usize::from(serial) - 1]
    }

    fn committed(&self) -> impl Iterator<Item = Attempt> {
        self.ledger.iter().map(|serial| self.attempt(*serial))
    }

    fn note_is_spent(&self) -> bool {
        self.reclaimed || self.committed().any(|it| it.claims)
    }

    fn is_paid(&self, k: usize) -> bool {
        self.committed().any(|it| it.key == Some(k as u8))
    }

    fn can_commit(&self, serial: Serial) -> bool {
        let attempt = self.attempt(serial);
        attempt.parent == self.ledger.last().copied().unwrap_or(0)
            && self.clock <= attempt.deadline
            && !(attempt.claims && self.note_is_spent())
    }

    fn commit(&mut self, serial: Serial, scenario: &Scenario) -> Verdict {
        let attempt = self.attempt(serial);
        if let Some(k) = attempt.key.map(usize::from) {
            let order = self.devices[usize::from(attempt.device)].orders[k];
            ensure(!self.is_paid(k), "a key was paid twice")?;
            ensure(order.status != Status::Failed, "a failed order committed")?;
            let failed = self
                .devices
                .iter()
                .any(|it| it.orders[k].status == Status::Failed);
            ensure(scenario.alone || !failed, ELSEWHERE)?;
            let in_time = self.clock <= order.true_give_up || attempt.guessed;
            ensure(in_time, "a payment was made after its give-up time")?;
        }
        self.ledger.push(serial);
        Ok(())
    }

    fn send(&mut self, d: usize, deadline: i8, fill: impl Fn(&mut Attempt)) -> Exposure {
        let device = &mut self.devices[d];
        let base = usize::from(device.nonce).checked_sub(1);
        let base = base.map_or(0, |index| self.ledger[index]);
        let mut attempt = Attempt {
            device: d as u8,
            parent: device.chain.last().copied().unwrap_or(base),
            nonce: device.nonce + device.chain.len() as u8 + 1,
            deadline,
            ..Attempt::default()
        };
        fill(&mut attempt);
        self.sent.push(attempt);
        let (nonce, serial) = (attempt.nonce, self.sent.len() as Serial);
        device.chain.push(serial);
        Exposure {
            nonce,
            deadline,
            serial,
        }
    }

    fn pay(&mut self, d: usize, k: usize, scenario: &Scenario, planted: Break) -> Verdict {
        let device = &self.devices[d];
        let order = device.orders[k];
        let reckoned = order.give_up_at + device.offset;
        let deadline = match order.saved_deadline {
            Some(saved) if planted != Break::ReckonsAgainAfterARestart => saved.min(reckoned),
            _ => reckoned,
        };
        ensure(!order.cancelled, "a cancelled order was sent again")?;
        let in_time = self.clock <= order.true_give_up || deadline < self.clock;
        ensure(in_time, "a payment was made after its give-up time")?;
        let taken = device.note_ended || device.chain.iter().any(|it| self.attempt(*it).claims);
        let safe = deadline < RECLAIM_MOMENT || planted == Break::TakesAContestedNoteAlong;
        let (claims, guessed) = (
            scenario.note && !taken && safe,
            order.saved_deadline.is_none(),
        );
        let voids = self.keys_to_void(d, scenario, planted);
        let fill = |it: &mut Attempt| {
            (it.key, it.claims, it.guessed, it.voids) = (Some(k as u8), claims, guessed, voids);
        };
        let exposure = self.send(d, deadline, fill);
        self.devices[d].orders[k].exposure.widen(exposure);
        self.devices[d].saved_exposure.widen(exposure);
        Ok(())
    }

    fn doom(&mut self, d: usize, k: usize) {
        let holds = |serial: &Serial| self.attempt(*serial).key == Some(k as u8);
        let place = self.devices[d].chain.iter().position(holds);
        let paid = self.is_paid(k);
        let device = &mut self.devices[d];
        device.chain.truncate(place.unwrap_or(usize::MAX));
        (device.orders[k].status, device.orders[k].paid_when_doomed) = (Status::Doomed, paid);
    }

    fn fail(&mut self, d: usize, k: usize, scenario: &Scenario) -> Verdict {
        let own = |it: Attempt| it.key == Some(k as u8) && usize::from(it.device) == d;
        let paid = self.committed().any(own) || self.devices[d].orders[k].paid_when_doomed;
        self.devices[d].orders[k] = Order {
            status: Status::Failed,
            ..Order::default()
        };
        ensure(!paid, "a failed order committed")?;
        ensure(scenario.alone || !self.is_paid(k), ELSEWHERE)
    }

    /// The device reads the record of the account's next transaction.
    fn settle(&mut self, d: usize, scenario: &Scenario, planted: Break) -> Verdict {
        let serial = self.ledger[usize::from(self.devices[d].nonce)];
        let (attempt, device) = (self.attempt(serial), &mut self.devices[d]);
        if attempt.rotates && !device.has_next_key {
            device.locked_out = true;
            return ensure(
                usize::from(attempt.device) != d,
                "a rotation shut out its maker",
            );
        }
        device.nonce += 1;
        device.note_ended |= attempt.claims;
        let own = device.chain.first() == Some(&serial);
        if own {
            device.chain.remove(0);
            device.dead_through = serial;
        } else {
            device.chain.clear();
        }
        if planted == Break::TakesAnyCommitForTheEndOfAll {
            device.dead_through = self.sent.len() as Serial;
        }
        if let Some(k) = attempt
            .key
            .filter(|_| own || planted != Break::SkipsRecords)
        {
            let order = &mut device.orders[usize::from(k)];
            if order.status != Status::Failed {
                *order = Order {
                    status: Status::Paid,
                    ..Order::default()
                };
            }
        }
        for k in (0..KEYS).filter(|k| attempt.voids[*k]) {
            let order = &mut self.devices[d].orders[k];
            match order.status {
                Status::Paid | Status::Failed => {}
                _ if !own && planted == Break::SkipsVoids => {}
                // The store answers for it from now on.
                Status::Untapped => self.fail(d, k, scenario)?,
                Status::Doomed if own => self.fail(d, k, scenario)?,
                _ => {
                    order.voided = true;
                    order.cancelled |= planted != Break::ForgetsAVoid;
                    self.doom(d, k);
                }
            }
        }
        Ok(())
    }

    fn answer(&mut self, d: usize, scenario: &Scenario, planted: Break) -> Verdict {
        let reading = self.devices[d].reading.take().expect("it has asked");
        while self.devices[d].nonce < reading.nonce && !self.devices[d].locked_out {
            self.settle(d, scenario, planted)?;
        }
        let device = &mut self.devices[d];
        let clock = match planted {
            Break::JudgesByItsOwnClock => self.clock + device.skew + device.offset,
            Break::FailsATickEarly => reading.clock + 1,
            _ => reading.clock,
        };
        // The header has aged on its way, so this errs on the early side.
        (device.offset, device.measured) = (reading.clock - (self.clock + device.skew), true);
        device.save_deadlines();
        for k in 0..KEYS {
            let (device, order) = (&self.devices[d], self.devices[d].orders[k]);
            let asked_after = reading.doomed[k] || planted == Break::TakesAnOldProof;
            let dead = !device.is_exposed(order.exposure) || order.exposure.deadline < clock;
            let dead = dead && !order.must_be_voided(scenario, planted);
            if order.status == Status::Doomed && asked_after && dead && !device.locked_out {
                self.fail(d, k, scenario)?;
            }
        }
        Ok(())
    }
}

impl Order {
    fn must_be_voided(&self, scenario: &Scenario, planted: Break) -> bool {
        let is_spared = match planted {
            Break::VoidsNoCancel => self.cancelled,
            Break::VoidsOnlyCancels => !self.cancelled,
            _ => false,
        };
        self.status == Status::Doomed && !(scenario.alone || self.voided || is_spared)
    }
}

impl Device {
    fn is_exposed(&self, exposure: Exposure) -> bool {
        exposure.nonce > self.nonce && exposure.serial > self.dead_through
    }

    fn save_deadlines(&mut self) {
        for order in &mut self.orders {
            if self.measured && order.status == Status::Live {
                order
                    .saved_deadline
                    .get_or_insert(order.give_up_at + self.offset);
            }
        }
    }

    fn restart(&mut self, skew: i8, planted: Break) {
        (self.chain, self.reading, self.dead_through) = (Vec::new(), None, 0);
        (self.skew, self.measured) = (skew, false);
        self.has_next_key &= planted != Break::SavesTheNextKeyLate;
        let open = |it: &&mut Order| matches!(it.status, Status::Live | Status::Doomed);
        for order in self.orders.iter_mut().filter(open) {
            let resumes = order.saved_deadline.is_some() || planted == Break::ResumesUnmeasured;
            order.status = match resumes {
                _ if order.cancelled && planted != Break::ForgetsACancel => Status::Doomed,
                true => Status::Live,
                false => Status::Dormant,
            };
            order.voided = false;
            order.exposure = match planted {
                Break::ForgetsWhatItSent => Exposure::default(),
                _ => self.saved_exposure,
            };
        }
    }
}
