//! Two accounts of two devices each give each other holds, on bad links, through restarts, outages, leaps and lost
//! blocks. Every attempt that left a device may be proved and ordered again at any time, and a third
//! payee signs whatever it likes. The outcome is judged from the chain alone.

use std::collections::{BTreeMap, HashMap};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tally_api::{Call, NotesPage};
use tally_kernel::{Draft, InputNote, SignedIntent, Witness};
use tally_protocol::{AccountId, Directive, IntentId, Namespace, SigningKey};
use tally_wallet_machine::{Action, Event, Failure, Key, Payment, Schedule};

use super::{capture, hold, holds_of};
use crate::{
    chain::OPENING_BALANCE,
    leaps::leap,
    random::bad_network,
    world::{Device, Fate, SECOND, World},
};

const STEPS: u64 = 200;
/// The account of each device.
const ACCOUNTS: [u8; 4] = [0, 0, 1, 1];

struct Run {
    rng: ChaCha8Rng,
    world: World,
    devices: [Device; 4],
    witnesses: HashMap<IntentId, Witness>,
    kept: Vec<SignedIntent>,
    /// Whether each key was said to have committed, since the last loss of blocks.
    answers: BTreeMap<Key, bool>,
    /// The positions of the holds that were said to have expired, likewise, and to which account.
    expired: Vec<(u64, AccountId)>,
}

#[derive(Debug, Default)]
struct Tally {
    captures: usize,
    releases: usize,
    cancels: usize,
    taken_back: usize,
    by_the_cheat: usize,
}

const CHEAT: u8 = 2;

fn cheats_key() -> SigningKey {
    let derive = |secret: [u8; 32], purpose: &str, context: &[u8]| {
        Namespace::WalletKey.hash(&(secret, purpose, context)).0
    };
    SigningKey::from_seed(&derive(
        derive([CHEAT; 32], "generation", &[0]),
        "owner",
        &[],
    ))
}

impl Run {
    fn step(&mut self, step: u64) {
        let d = self.rng.random_range(..4usize);
        let (world, rng, device) = (&mut self.world, &mut self.rng, &mut self.devices[d]);
        device.network = bad_network(ChaCha8Rng::seed_from_u64(rng.random()));
        let (name, other) = (step.to_string(), world.keys(1 - ACCOUNTS[d]).address());
        let patience = SECOND * rng.random_range(2..20);
        match rng.random_range(..64u8) {
            0..10 => {
                let period = (SECOND * rng.random_range(1..15)).into();
                let schedule = *[Schedule::Firm(period), Schedule::Mandate(period, 3)]
                    .choose(rng)
                    .unwrap();
                let to = if rng.random_bool(0.3) {
                    world.keys(CHEAT).address()
                } else {
                    other
                };
                world.order_until(device, &name, hold(to, 50, schedule), patience);
            }
            10..24 => {
                if let Some(held) = holds_of(device).choose(rng) {
                    let amount = *[0, 0, 37, 50, 51].choose(rng).unwrap();
                    world.order_until(device, &name, capture(held, amount), patience);
                }
            }
            24..26 => {
                world.order_until(device, &name, Action::Pay(Payment::new(other, 3)), patience)
            }
            26..34 => device.sync(),
            34..36 => device.claim(),
            36..39 => device.set_watching(rng.random_bool(0.7)),
            39 => *device = device.restarted(),
            40 => {
                let positions = Vec::from_iter(holds_of(device).iter().map(|it| it.position));
                device.look_up_holds(positions);
            }
            41 => world.chain.pool_wait = rng.random_bool(0.2).then_some(5 * SECOND),
            42 => world.pass(SECOND * rng.random_range(1..6)),
            43 => leap(world, SECOND * rng.random_range(1..9)),
            44 if rng.random_bool(0.2) => self.lose_blocks(),
            44..56 => self.cheat(),
            _ => {
                let recent = &self.kept[self.kept.len().saturating_sub(12)..];
                recent
                    .sample(rng, 3)
                    .for_each(|it| world.chain.prove_and_order(it));
            }
        }
        self.run_a_block();
    }

    /// As a resume does, it leaps past the chain that it replaces.
    fn lose_blocks(&mut self) {
        let (chain, lost) = (&mut self.world.chain, self.rng.random_range(1..30));
        let tip = chain.tip().clone();
        chain.lose_blocks_after(tip.height.saturating_sub(lost));
        chain.close(
            SECOND,
            Some(Directive::Restored {
                time_ms: tip.restored_ms + 1,
            }),
        );
        while self.world.chain.tip().clock().leaps() <= tip.clock().leaps() {
            leap(&mut self.world, SECOND);
        }
        (self.answers, self.expired) = Default::default();
        // Answers on their way are about the lost chain.
        self.devices
            .iter_mut()
            .for_each(|it| it.break_connection(self.world.now));
    }

    /// Signs for a recent hold, with any change, sealed to anyone, and any deadline.
    fn cheat(&mut self) {
        let (chain, rng, own) = (
            &self.world.chain,
            &mut self.rng,
            self.world.keys(CHEAT).address(),
        );
        let committed = || chain.committed().map(|it| (it, &self.witnesses[&it.id()]));
        let notes = committed()
            .flat_map(|(_, it)| &it.outputs)
            .map(|it| &it.note)
            .zip(0..);
        let holds = Vec::from_iter(
            notes.filter(|(it, _)| it.hold().is_some() && it.recipient == own.account),
        );
        let Some(&(note, position)) = holds[holds.len().saturating_sub(4)..].choose(rng) else {
            return;
        };
        let last = committed()
            .filter(|(it, _)| it.account() == own.account)
            .last();
        let old = last.map_or(
            self.world.device(CHEAT).progress().state.unwrap(),
            |(_, it)| it.new,
        );
        let page: NotesPage = chain
            .answer(&Call::NotePaths(vec![position]))
            .unwrap()
            .answer
            .try_into()
            .unwrap();
        let (change, mut to) = note
            .change(position, *[0, 13, 50, 60].choose(rng).unwrap())
            .unwrap();
        if rng.random_bool(0.2) {
            to.sealing_key = own.sealing_key;
        }
        let deadline =
            chain.tip().clock_ms + *[300, 300, 2000, 60_000, 1 << 41].choose(rng).unwrap();
        let draft = Draft {
            anchor: Some(page.tip.header),
            blocks: page.blocks,
            inputs: vec![InputNote {
                note: note.clone(),
                path: page.notes[0].path.clone(),
            }],
            outputs: Vec::from_iter(rng.random_bool(0.8).then_some((change, to))),
            ..Draft::new(own.account, old, rng.random(), deadline)
        };
        let signed = draft
            .sign(chain.genesis(), &cheats_key(), Vec::new())
            .unwrap();
        self.witnesses
            .insert(signed.intent.id(), signed.witness.clone());
        self.world.chain.prove_and_order(&signed);
        self.kept.push(signed);
    }

    fn run_a_block(&mut self) {
        for device in &mut self.devices {
            self.world.exchange(device);
            for event in std::mem::take(&mut device.events) {
                match event {
                    Event::Submitted { transaction, .. } => {
                        self.witnesses
                            .insert(transaction.intent.id(), transaction.witness.clone());
                        self.kept.push((*transaction).clone());
                    }
                    Event::Committed { key, .. } => _ = self.answers.insert(key, true),
                    Event::Failed { key, failure } if failure != Failure::Withdrawn => {
                        _ = self.answers.insert(key, false)
                    }
                    Event::HoldExpired(held) => {
                        self.expired.push((held.position, device.account()))
                    }
                    Event::LockedOut => panic!("a record was unreadable"),
                    _ => {}
                }
            }
        }
        self.world.close(1);
    }

    /// Lets every hold expire, and has each device take in all that it can.
    fn heal(&mut self) {
        self.world.chain.pool_wait = None;
        for _ in 0..3 {
            self.world.pass(60 * SECOND);
            for device in &mut self.devices {
                device.network = Box::new(|_| Fate::Deliver);
                device.break_connection(self.world.now);
                device.sync();
                device.claim();
            }
            let is_idle = |_| {
                self.run_a_block();
                self.devices.iter().all(|it| !it.is_busy())
            };
            assert!((0..3000).any(is_idle), "a wallet never finished");
        }
    }

    fn judge(&self, tally: &mut Tally) {
        let (chain, cheat) = (&self.world.chain, self.world.keys(CHEAT).account());
        let mut owed: HashMap<_, _> = (0..=CHEAT)
            .map(|it| (self.world.keys(it).account(), OPENING_BALANCE))
            .collect();
        let mut transfer = |from, to, amount| {
            *owed.get_mut(&from).unwrap() -= amount;
            *owed.get_mut(&to).unwrap() += amount;
        };
        for (block, intent) in chain
            .blocks
            .iter()
            .flat_map(|it| it.intents.iter().map(move |intent| (it, intent)))
        {
            let (witness, now_ms) = (
                &self.witnesses[&intent.id()],
                block.signed.header.clock().measured_ms(),
            );
            let made = || witness.outputs.iter().map(|it| &it.note);
            for payment in made().filter(|it| it.hold().is_none() && it.change_of().is_none()) {
                transfer(intent.account(), payment.recipient, payment.amount);
            }
            for InputNote { note, path } in &witness.inputs {
                let Some(hold) = note.hold() else { continue };
                let position = chain.blocks[path.height as usize]
                    .signed
                    .header
                    .first_position
                    + u64::from(path.index);
                let rest = made()
                    .find(|it| it.change_of() == Some(position))
                    .map(|it| it.amount);
                // A payee is not told of a cancel, so to it that period expires uncharged.
                for told in [note.return_address.unwrap().account, intent.account()] {
                    assert!(
                        rest.is_none() || !self.expired.contains(&(position, told)),
                        "it was said to have expired"
                    );
                }
                if note.recipient != intent.account() {
                    assert!(
                        hold.is_cancellable || hold.expires_ms <= now_ms,
                        "it was taken back early"
                    );
                    *if rest.is_some() {
                        &mut tally.cancels
                    } else {
                        &mut tally.taken_back
                    } += 1;
                    continue;
                }
                let taken = note
                    .amount
                    .checked_sub(rest.expect("the payer is told"))
                    .expect("no more goes back");
                assert!(
                    now_ms < hold.expires_ms && (taken == 0 || hold.opens_ms <= now_ms),
                    "it was captured outside its period"
                );
                transfer(note.return_address.unwrap().account, note.recipient, taken);
                *match taken {
                    _ if note.recipient == cheat => &mut tally.by_the_cheat,
                    0 => &mut tally.releases,
                    _ => &mut tally.captures,
                } += 1;
            }
        }
        for device in &self.devices {
            assert_eq!(
                (device.balance(), device.notes().count()),
                (owed[&device.account()], 0)
            );
        }
        for (key, has_committed) in &self.answers {
            assert_eq!(
                self.devices.iter().any(|it| it.store.paid.contains(key)),
                *has_committed,
                "{key}"
            );
        }
    }
}

fn run_all(seeds: std::ops::Range<u64>) {
    let mut tally = Tally::default();
    for seed in seeds {
        println!("run {seed}");
        let world = World::seeded(seed);
        let mut run = Run {
            rng: ChaCha8Rng::seed_from_u64(seed),
            devices: ACCOUNTS.map(|it| world.device(it)),
            world,
            witnesses: HashMap::new(),
            kept: Vec::new(),
            answers: BTreeMap::new(),
            expired: Vec::new(),
        };
        (0..STEPS).for_each(|step| run.step(step));
        run.heal();
        run.judge(&mut tally);
    }
    println!("{tally:?}");
    let Tally {
        captures,
        releases,
        cancels,
        taken_back,
        by_the_cheat,
    } = tally;
    assert!(
        [captures, releases, cancels, taken_back, by_the_cheat]
            .iter()
            .all(|it| *it >= 10)
    );
}

#[test]
fn every_account_ends_with_what_was_paid_to_it_and_captured_by_it() {
    run_all(0..60);
}

#[test]
#[ignore = "it takes minutes"]
fn the_same_holds_in_thousands_of_runs() {
    run_all(60..2000);
}

impl crate::chain::Chain {
    /// What anyone who holds a witness can have an honest prover do.
    fn prove_and_order(&mut self, SignedIntent { intent, witness }: &SignedIntent) {
        let path = match witness.anchor_height() {
            Some(block) if block > self.tip().height => return,
            Some(block) => {
                let answer = self.answer(&Call::BlockPath { block }).unwrap().answer;
                tally_api::BlockPathAnswer::try_from(answer)
                    .unwrap()
                    .path
                    .path
            }
            None => Vec::new(),
        };
        let (charter, rulebook) = (self.keyring().keys(), self.keyring().rulebook());
        if tally_kernel::execute(
            self.genesis(),
            &charter,
            &rulebook,
            intent,
            witness,
            self.tip(),
            &path,
        )
        .is_ok()
        {
            self.order(intent.clone());
        }
    }
}
