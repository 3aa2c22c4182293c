//! The model's cases at random, on the real machine and the real ledger: three devices of one
//! account, and a gateway that keeps every attempt and orders any of them at any time.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tally_api::{Call, Cause, Refusal};
use tally_protocol::{Intent, NeverReason};
use tally_wallet_machine::{Action, Event, Failure, Key, Payment, Proving, Time};

use crate::{
    chain::{OPENING_BALANCE, seed},
    world::{BLOCK, Device, Fate, SECOND, World, is_attempt},
};

const STEPS: u64 = 160;

/// One key on one device.
#[derive(Default)]
struct Tap {
    give_up_at: Time,
    /// Each attempt that was built, and whether its deadline was known to be right.
    attempts: Vec<(Intent, bool)>,
    paid: Option<bool>,
    /// It was told that the answer is not final.
    is_refused: bool,
    has_expired: bool,
}

struct Run {
    number: u64,
    rng: ChaCha8Rng,
    world: World,
    devices: [Device; 3],
    friend: Device,
    /// Whether each device's stored offset fits its clock.
    clock_is_right: [bool; 3],
    locked_out: [bool; 3],
    taps: BTreeMap<(Key, usize), Tap>,
    kept: Vec<Intent>,
    lost_blocks: bool,
    /// Fills and empties the pool, in the runs that have overloads.
    overloads: Option<ChaCha8Rng>,
    carried_by_claims: usize,
}

pub fn bad_network(mut luck: ChaCha8Rng) -> Box<dyn FnMut(&Call) -> Fate> {
    Box::new(move |call| match luck.random_range(..16u8) {
        0 => Fate::Swallow,
        1 | 2 => Fate::LoseReply,
        3 | 4 => Fate::Late(BLOCK * luck.random_range(1..20)),
        5 => Fate::refuse(Refusal::new(Cause::Behind, "behind")),
        6 if is_attempt(call) => Fate::Never(NeverReason::Expired),
        7 if is_attempt(call) => Fate::Never(NeverReason::NonceTaken),
        8 if is_attempt(call) => Fate::Accepted(SECOND * luck.random_range(1..20)),
        9 if is_attempt(call) => Fate::refuse(Refusal::new(Cause::PoolFull, "full")),
        _ => Fate::Deliver,
    })
}

impl Run {
    fn new(number: u64) -> Self {
        println!("run {number}");
        let world = World::new();
        // In half of the runs the account lives on what it is sent.
        let account = if number.is_multiple_of(2) { 0 } else { 50 };
        Self {
            number,
            rng: ChaCha8Rng::seed_from_u64(number),
            devices: [account; 3].map(|it| world.device(it)),
            friend: world.device(1),
            clock_is_right: [true; 3],
            locked_out: [false; 3],
            taps: BTreeMap::new(),
            kept: Vec::new(),
            lost_blocks: false,
            overloads: None,
            carried_by_claims: 0,
            world,
        }
    }

    fn account(&self) -> u8 {
        if self.number.is_multiple_of(2) { 0 } else { 50 }
    }

    fn step(&mut self, step: u64) {
        if let Some(rng) = &mut self.overloads
            && rng.random_ratio(1, 20)
        {
            let pause = SECOND * rng.random_range(0..12);
            self.world.chain.full_pool = rng.random_bool(0.7).then_some(pause);
        }
        let (d, account) = (self.rng.random_range(..3usize), self.account());
        let (world, rng, device) = (&mut self.world, &mut self.rng, &mut self.devices[d]);
        device.network = bad_network(ChaCha8Rng::seed_from_u64(rng.random()));
        match rng.random_range(..40u8) {
            0..12 => {
                let number = step / 4;
                let payment = Payment {
                    reclaim_after: number.is_multiple_of(3).then_some(number),
                    ..Payment::new(self.friend.address(), number + 1)
                };
                self.tap(d, Key::from(number), Action::Pay(payment));
            }
            12..15 => {
                let keys = self.taps.keys().rev().filter(|(_, on)| *on == d);
                keys.take(rng.random_range(1..3))
                    .for_each(|(key, _)| _ = device.cancel(key));
            }
            15..18 => {
                let moved = rng.random_bool(0.5);
                device.skew_ms += if moved {
                    rng.random_range(-30_000..30_000)
                } else {
                    0
                };
                self.clock_is_right[d] &= !moved;
                *device = device.restarted();
                device.set_proving(
                    *[
                        Proving::Pool,
                        Proving::Either(SECOND),
                        Proving::Device(SECOND),
                    ]
                    .choose(rng)
                    .unwrap(),
                );
                device.proof_time = BLOCK * rng.random_range(..80u32);
            }
            18..22 => {
                let payment = Payment {
                    reclaim_after: rng.random_bool(0.5).then(|| rng.random_range(..80u64)),
                    ..Payment::new(device.address(), 40)
                };
                world.order(&mut self.friend, &step.to_string(), Action::Pay(payment));
            }
            22 => self.friend.reclaim_all(),
            23 => self.friend.claim(),
            24 => device.reclaim_all(),
            25 => device.claim(),
            26 => device.sync(),
            27 => device.set_watching(rng.random()),
            28 if step > STEPS * 3 / 4 && d == 0 => {
                device.lend_seed(&seed(account)).unwrap();
                self.tap(d, Key::from(1000 + step), Action::Rotate);
            }
            29 => world.chain.pool_wait = rng.random_bool(0.4).then_some(5 * SECOND),
            30 => world.chain.held.clear(),
            31 => world.pass(SECOND * rng.random_range(1..10)),
            _ => {
                let recent = &self.kept[self.kept.len().saturating_sub(8)..];
                recent
                    .sample(rng, 3)
                    .for_each(|it| world.chain.order(it.clone()));
            }
        }
        self.run_a_block();
    }

    fn tap(&mut self, d: usize, key: Key, action: Action) {
        let (device, patience) = (&mut self.devices[d], SECOND * self.rng.random_range(1..20));
        let has_ended = device.store.paid.contains(&key) || device.store.voided.contains(&key);
        if !has_ended && !self.taps.contains_key(&(key.clone(), d)) {
            self.world
                .order_until(device, key.as_str(), action, patience);
            let give_up_at = self.world.now + patience;
            self.taps.insert(
                (key, d),
                Tap {
                    give_up_at,
                    ..Tap::default()
                },
            );
        }
    }

    fn run_a_block(&mut self) {
        self.world.exchange(&mut self.friend);
        for d in 0..3 {
            let is_right = self.clock_is_right[d];
            self.world.exchange(&mut self.devices[d]);
            self.clock_is_right[d] |= self.devices[d].tip().is_some();
            for event in std::mem::take(&mut self.devices[d].events) {
                self.observe(d, event, is_right);
            }
            // An attempt that the device proves is at large only once it is sent.
            for (_, call) in std::mem::take(&mut self.devices[d].sent) {
                if let Call::Prove { intent, .. } | Call::Submit { intent, .. } = call {
                    let network = self.world.chain.genesis().network();
                    let intent = Intent::decode(&network, intent).unwrap();
                    // Its notes may be in a lost block, and then no prover would take it.
                    if !self.lost_blocks || intent.nullifiers().len() == 0 {
                        self.kept.push(intent);
                    }
                }
            }
        }
        self.world.close(1);
    }

    fn observe(&mut self, d: usize, event: Event, clock_is_right: bool) {
        let mut is_refused = false;
        let (key, paid) = match event {
            Event::Submitted { transaction, keys } => {
                for key in keys {
                    let tap = self.taps.get_mut(&(key, d)).unwrap();
                    tap.attempts
                        .push((transaction.intent.clone(), clock_is_right));
                }
                return;
            }
            Event::Committed { key, .. } => (key, true),
            Event::Failed { key, failure } => {
                is_refused = failure == Failure::Unfunded;
                (key, false)
            }
            Event::Expired { key } => {
                return self.taps.get_mut(&(key, d)).unwrap().has_expired = true;
            }
            Event::Settled(it) if it.own && it.intent.is_claim() => {
                return self.carried_by_claims += it.voided.len();
            }
            Event::LockedOut => return self.locked_out[d] = true,
            Event::BlocksLost { .. } => return assert!(self.lost_blocks, "run {}", self.number),
            _ => return,
        };
        let tap = self.taps.get_mut(&(key, d)).unwrap();
        tap.is_refused = is_refused;
        let told = tap.paid.replace(paid);
        assert_eq!(told, None, "run {}: a key was answered twice", self.number);
    }

    /// The network heals, and the gateway goes on trying all that it has kept.
    fn finish(&mut self) {
        (self.world.chain.pool_wait, self.world.chain.full_pool) = (None, None);
        for device in &mut self.devices {
            device.network = Box::new(|_| Fate::Deliver);
            device.break_connection(self.world.now);
        }
        for block in 0.. {
            let is_busy = |d: usize| self.devices[d].is_busy() && !self.locked_out[d];
            if !(0..3).any(is_busy) && !self.friend.is_busy() && block > 1 {
                break;
            }
            assert!(block < 3000, "run {}: a wallet never finished", self.number);
            self.run_a_block();
        }
        self.kept
            .iter()
            .for_each(|it| self.world.chain.order(it.clone()));
        self.world.close(1);
    }

    fn lose_blocks(&mut self) {
        let height = self.world.chain.tip().height - self.rng.random_range(1..40);
        let how = (self.rng.random(), self.rng.random_range(..60usize));
        self.world.lose_blocks(height, how);
        // No prover could show their notes in the new chain.
        self.kept.retain(|it| it.nullifiers().len() == 0);
        self.lost_blocks = true;
    }

    fn check_that_devices_agree(mut self) {
        self.devices.iter_mut().for_each(|it| it.sync());
        self.friend.sync();
        self.finish();
        self.kept.clear();
        for _ in 0..2 {
            self.devices.iter_mut().for_each(|it| it.sync());
            self.finish();
        }
        let view = |it: &Device| {
            let notes: Vec<_> = it.notes().map(|it| it.position).collect();
            (it.balance(), it.store.paid.clone(), notes)
        };
        let truth = view(&self.world.restore(self.account()));
        for d in (0..3).filter(|d| !self.locked_out[*d]) {
            assert_eq!(view(&self.devices[d]), truth, "run {}", self.number);
        }
    }

    fn check(mut self) {
        let (run, start) = (
            self.number,
            self.world.now - Time::from_millis(self.world.chain.tip().clock_ms),
        );
        // Its store refuses a key that is paid twice.
        let (mut owner, mut friend) = (self.world.restore(self.account()), self.world.restore(1));
        assert!(
            !self.locked_out[0],
            "run {run}: a rotation shut out its maker"
        );
        for ((key, d), tap) in &self.taps {
            let blocks = self.world.chain.blocks.iter();
            let mut own = blocks.flat_map(|block| {
                let held = tap
                    .attempts
                    .iter()
                    .filter(|(it, _)| block.intents.contains(it));
                held.map(|(_, is_right)| (block.signed.header.clock_ms, *is_right))
            });
            let own = own.next();
            assert!(
                !tap.has_expired || own.is_none(),
                "run {run}: {key} expired and committed"
            );
            match tap.paid {
                Some(true) => assert!(owner.store.paid.contains(key), "run {run}: {key} is unpaid"),
                Some(false) => {
                    assert_eq!(own, None, "run {run}: {key} failed and committed");
                    let is_void = owner.store.voided.contains(key);
                    let is_dead = !owner.store.paid.contains(key) && is_void;
                    assert!(
                        is_dead || tap.is_refused,
                        "run {run}: {key} failed and lives"
                    );
                }
                None => assert!(self.locked_out[*d], "run {run}: {key} has no answer"),
            }
            if let Some((clock_ms, true)) = own {
                let late = start + Time::from_millis(clock_ms) > tap.give_up_at;
                assert!(!late, "run {run}: {key} was paid after its give-up time");
            }
        }
        owner.claim();
        friend.claim();
        self.world.finish(&mut [&mut owner, &mut friend]);
        let funded = if self.account() == 0 { 2 } else { 1 };
        assert_eq!(
            owner.balance() + friend.balance(),
            funded * OPENING_BALANCE,
            "run {run}"
        );
    }
}

fn run(number: u64) {
    let mut run = Run::new(number);
    (0..STEPS).for_each(|step| run.step(step));
    run.finish();
    run.check();
}

/// Returns how many voids a claim took along, and how many were sent by themselves.
fn run_with_overloads(number: u64) -> [usize; 2] {
    let mut run = Run::new(number);
    run.overloads = Some(ChaCha8Rng::seed_from_u64(!number));
    (0..STEPS).for_each(|step| run.step(step));
    run.finish();
    let marks = run.devices.iter().flat_map(|it| &it.marks);
    let counts = [run.carried_by_claims, marks.filter(|it| **it).count()];
    run.check();
    counts
}

fn run_with_a_restore(number: u64) {
    let mut run = Run::new(number);
    (0..STEPS / 2).for_each(|step| run.step(step));
    run.lose_blocks();
    (STEPS / 2..STEPS * 3 / 4).for_each(|step| run.step(step));
    run.check_that_devices_agree();
}

#[test]
fn whatever_a_restore_loses_every_device_comes_to_agree_with_the_chain() {
    (0..20).chain([2511]).for_each(run_with_a_restore);
}

#[test]
fn whatever_happens_each_key_is_paid_at_most_once_in_time_and_answered_truly() {
    (0..40).chain([156]).for_each(run);
}

#[test]
fn the_same_holds_while_a_full_pool_puts_voids_off() {
    let counts = Vec::from_iter((0..40).map(run_with_overloads));
    assert!(
        [0, 1]
            .iter()
            .all(|kind| counts.iter().any(|it| it[*kind] > 0))
    );
}

#[test]
#[ignore = "it takes minutes"]
fn the_same_holds_in_thousands_of_overloads() {
    (40..2000).for_each(|number| _ = run_with_overloads(number));
}

#[test]
#[ignore = "it takes minutes"]
fn the_same_holds_in_thousands_of_runs() {
    (40..4000).for_each(run);
}

#[test]
#[ignore = "it takes minutes"]
fn the_same_holds_in_thousands_of_restores() {
    (20..3000).for_each(run_with_a_restore);
}
