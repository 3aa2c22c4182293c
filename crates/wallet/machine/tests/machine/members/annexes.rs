//! A stolen clerk's key writes well-formed annexes, each true or with one lie. Every device must believe
//! exactly the true ones.

use std::{collections::BTreeMap, time::Duration};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD as BASE64};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tally_api::{Call, Cause, NotesPage, Refusal};
use tally_kernel::{
    Actor, Address, Condition, DAY_MS, Draft, Hold, InputNote, Moment, Note, Reclaim, Ruled,
    RuledRecord, Sale, SealingSecret,
};
use tally_protocol::{SealingKey, VERSION, encode};
use tally_wallet_machine::{Action, Authorisation, Event, HeldNote, Payment, Period, Schedule};

use super::{CUSTOMER, commit, derive, stolen_key};
use crate::{
    chain::seed,
    policies::{CLERK, GUARDIAN, PARTNER},
    world::{BLOCK, Device, Fate, World, key},
};

const LIFE_MS: u64 = 5000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lie {
    SealedToAnotherKey,
    PutInAnotherMailbox,
    ReclaimableTooSoon,
    NeverReclaimable,
    HoldLongOver,
    HoldForYears,
    MonthsOfNoLength,
}
use Lie::*;

/// The secrets of one record, which the view key in any member's file gives.
struct Secrets {
    nonce: [u8; 12],
    secret: [u8; 32],
}

impl Secrets {
    fn new(device: &Device, nonce: [u8; 12]) -> Self {
        let steps: [(&str, &[u8]); 3] = [
            ("generation", &[0]),
            ("record", &device.account().0),
            ("transaction", &nonce),
        ];
        let secret = steps.into_iter().fold([0; 32], derive);
        Self { nonce, secret }
    }

    fn encrypt(&self, plain: &[u8]) -> Vec<u8> {
        let key = UnboundKey::new(&AES_256_GCM, &derive(self.secret, ("cipher", &[]))).unwrap();
        let (nonce, mut buffer) = (Nonce::assume_unique_for_key(self.nonce), plain.to_vec());
        LessSafeKey::new(key)
            .seal_in_place_append_tag(nonce, Aad::empty(), &mut buffer)
            .unwrap();
        [&self.nonce[..], &buffer].concat()
    }

    fn annex(&self, orders: &[u8]) -> Vec<u8> {
        self.encrypt(&[&encode(&(VERSION, 0u64))[..], orders].concat())
    }

    fn first_serial(&self) -> [u8; 16] {
        *(derive(self.secret, ("serial", &[0, 0])).first_chunk()).unwrap()
    }
}

fn note(to: &Address, amount: u64, serial: [u8; 16]) -> Note {
    Note {
        recipient: to.account,
        amount,
        serial,
        memo: String::new(),
        return_address: None,
        condition: Condition::Final,
    }
}

impl World {
    fn clerks_draft(&self, clerk: &Device, rng: &mut ChaCha8Rng) -> Draft {
        let (tip, state) = (self.chain.tip(), clerk.progress().state.unwrap());
        let (actor, deadline) = (Actor::Member { role: 2, key: 0 }, tip.clock_ms + LIFE_MS);
        let ruled = Ruled::new(clerk.rules().cloned(), actor, tip.clock(), deadline.into());
        Draft {
            ruled: Some(ruled),
            ..Draft::new(clerk.account(), state, rng.random(), deadline)
        }
    }

    fn commit_as_clerk(&mut self, draft: Draft, annex: Vec<u8>) {
        let signed = draft.sign(self.chain.genesis(), &stolen_key(CLERK), annex);
        let id = commit(self, signed.unwrap()).unwrap().intent.id();
        self.close(3);
        assert!(self.chain.committed().any(|it| it.id() == id));
    }

    /// Gives the customer 1 under the key `name`.
    fn forge_order(&mut self, clerk: &Device, name: &str, lie: Option<Lie>, rng: &mut ChaCha8Rng) {
        let (mut draft, secrets) = (
            self.clerks_draft(clerk, rng),
            Secrets::new(clerk, rng.random()),
        );
        let (to, other) = (self.keys(CUSTOMER).address(), self.keys(2).address());
        let (tip, mut made) = (self.chain.tip(), note(&to, 1, secrets.first_serial()));
        let is_hold = lie.map_or(rng.random(), |it| it >= HoldLongOver);
        let order = if is_hold {
            let (clock_ms, time_ms, period, length_ms) = match lie {
                Some(HoldLongOver) => (0, tip.time_ms, Period::Millis(DAY_MS), DAY_MS),
                Some(HoldForYears) => (1 << 38, tip.time_ms, Period::Millis(DAY_MS), DAY_MS),
                Some(_) => (tip.clock_ms, u64::MAX, Period::Months(1), 0),
                None => (tip.clock_ms, tip.time_ms, Period::Millis(DAY_MS), DAY_MS),
            };
            made.return_address = Some(clerk.address());
            made.condition = Condition::Hold(Hold {
                opens_ms: 0,
                expires_ms: clock_ms + length_ms,
                is_cancellable: false,
            });
            let hold = Authorisation {
                to,
                amount: 1,
                memo: String::new(),
                schedule: Schedule::Firm(period),
            };
            encode(&(16u8, key(name), hold, clock_ms, time_ms))
        } else {
            let blocks = rng.random_range(1..10_000u64);
            let soonest_ms = draft.deadline + self.chain.genesis().clock_of_blocks(blocks);
            let moment = match lie {
                Some(ReclaimableTooSoon) => soonest_ms - 1,
                Some(NeverReclaimable) => u64::MAX,
                _ => soonest_ms,
            };
            made.condition = Condition::Reclaimable(Reclaim {
                sender: clerk.account(),
                from: Moment::Clock(moment),
            });
            let payee = (to.account, to.sealing_key, to.tag);
            encode(&(2u8, key(name), payee, 1u64, 0u8, blocks, moment))
        };
        let sealed_to = match lie {
            Some(SealedToAnotherKey) => Address {
                sealing_key: other.sealing_key,
                ..to
            },
            Some(PutInAnotherMailbox) => Address {
                tag: other.tag,
                ..to
            },
            _ => to,
        };
        draft.outputs.push((made, sealed_to));
        self.commit_as_clerk(draft, secrets.annex(&order));
    }

    /// Claims the note as if from a receipt, and tells the other devices of false dates.
    fn redate(&mut self, clerk: &Device, held: &HeldNote, rng: &mut ChaCha8Rng) {
        let answer = self.chain.answer(&Call::NotePaths(vec![held.position]));
        let mut page: NotesPage = answer.unwrap().answer.try_into().unwrap();
        let draft = Draft {
            anchor: Some(page.tip.header),
            blocks: page.blocks,
            inputs: vec![InputNote {
                note: held.note.clone(),
                path: page.notes.remove(0).path,
            }],
            ..self.clerks_draft(clerk, rng)
        };
        let mut dates = [held.height, held.time_ms, held.clock_ms];
        dates[rng.random_range(0..3)] = *[0, u64::MAX].choose(rng).unwrap();
        let text = BASE64.encode([&encode(&(0u8, dates))[..], &encode(&held.note)[32..]].concat());
        let part = |it| {
            encode(&(
                8u8,
                key(&format!("\u{fdd0}{}", String::from_utf8_lossy(it))),
            ))
        };
        let parts = Vec::from_iter(text.as_bytes().chunks(61).flat_map(part));
        self.commit_as_clerk(draft, Secrets::new(clerk, rng.random()).annex(&parts));
    }

    /// Ends an annex so that the whole record also opens as a plain account's. Stamps of made-up sales
    /// give that reading so many positions that they swallow the kernel's part.
    fn pass_for_plain(&mut self, clerk: &Device, rng: &mut ChaCha8Rng) {
        const SALES: usize = 16;
        let to = self.keys(CUSTOMER).address();
        loop {
            let mut draft = self.clerks_draft(clerk, rng);
            draft.outputs = vec![(note(&to, SALES as u64, [0; 16]), to)];
            let unsigned = draft.clone().prepare(self.chain.genesis(), Vec::new());
            let mut record = unsigned.unwrap().intent.record().to_vec();
            record.resize(12 + 1 + 8 + 8 * SALES, 0);
            let secrets = Secrets::new(clerk, *record.first_chunk().unwrap());
            let plain = &secrets.encrypt(&record[12..])[12..record.len()];
            if plain[0] != VERSION {
                continue;
            }
            draft.outputs = Vec::from_iter((0..SALES).map(|_| (note(&to, 1, rng.random()), to)));
            draft.ruled.as_mut().unwrap().refunded = Vec::from_iter((0..SALES).map(|_| Sale {
                note: note(&clerk.address(), 1, rng.random()),
                position: 0,
            }));
            let whole = secrets.encrypt(plain);
            return self.commit_as_clerk(draft, RuledRecord::split(&whole).unwrap().annex.to_vec());
        }
    }
}

fn run(seed: u64, release: u16, told: &mut BTreeMap<Option<Lie>, usize>) {
    let (mut world, rng) = (World::seeded(seed), &mut ChaCha8Rng::seed_from_u64(seed));
    world.chain.least_release = release;
    let (owner, kit) = world.open_shop();
    let (mut clerk, mut customer) = (world.join(&kit, CLERK), world.device(CUSTOMER));
    let mut readers = [owner, world.join(&kit, PARTNER)];
    let (mut orders, mut sales) = (BTreeMap::new(), Vec::new());
    world.pass(Duration::from_millis(DAY_MS * 5 / 2));

    for step in 0..24 {
        let (name, reader) = (
            &format!("order {step}"),
            &mut readers[rng.random_range(0..2)],
        );
        world.catch_up(&mut clerk);
        match rng.random_range(0..6) {
            _ if step == 12 && release > 5 => world.pass_for_plain(&clerk, rng),
            0..2 => {
                let id = world.pay(&mut customer, name, clerk.address(), 5);
                world.catch_up(&mut clerk);
                let held = clerk
                    .notes()
                    .find(|it| it.commitment == id)
                    .unwrap()
                    .clone();
                // Only the thief can read such a note.
                if rng.random() {
                    world.chain.garble_note(held.position as usize);
                }
                if rng.random() {
                    world.catch_up(reader);
                }
                world.redate(&clerk, &held, rng);
                sales.push(held);
            }
            _ => {
                let lies = [
                    SealedToAnotherKey,
                    PutInAnotherMailbox,
                    ReclaimableTooSoon,
                    NeverReclaimable,
                    HoldLongOver,
                    HoldForYears,
                    MonthsOfNoLength,
                ];
                let lie = lies.choose(rng).copied().filter(|_| rng.random_ratio(2, 3));
                world.forge_order(&clerk, name, lie, rng);
                *told.entry(lie).or_default() += 1;
                orders.insert(key(name), lie);
            }
        }
        // It may get no further than the account's transactions, and crash there.
        if rng.random_ratio(1, 3) {
            let is_cut_off = rng.random();
            reader.network = Box::new(move |call| match call {
                Call::NotePaths(_) if is_cut_off => Fate::Swallow,
                Call::Notes { .. } => Fate::Swallow,
                _ => Fate::Deliver,
            });
            reader.sync();
            world.exchange(reader);
            *reader = reader.restarted();
            for sale in &sales {
                let known = reader.store.history.get(&sale.position);
                assert!(known.is_none_or(|it| it == sale), "a false date was saved");
            }
        }
    }

    let mut restored = world.restore(0);
    for device in readers.iter_mut().chain([&mut restored]) {
        world.catch_up(device);
        for (key, lie) in &orders {
            assert_eq!(device.store.paid.contains(key), lie.is_none(), "{lie:?}");
        }
        for sale in &sales {
            assert_eq!(&device.store.history[&sale.position], sale);
        }
    }
    let payment = Action::Pay(Payment::new(customer.address(), 1));
    world.try_order(&mut restored, "last", payment).unwrap();
}

/// A shop whose clerk has claimed a note that the owner's device has not seen, with false dates.
fn redated_sale(seed: u64) -> (World, Device, HeldNote) {
    let (mut world, rng) = (World::new(), &mut ChaCha8Rng::seed_from_u64(seed));
    let (owner, kit) = world.open_shop();
    let (mut clerk, mut customer) = (world.join(&kit, CLERK), world.device(CUSTOMER));
    world.pay(&mut customer, "sale", clerk.address(), 5);
    world.catch_up(&mut clerk);
    let held = HeldNote::clone(clerk.notes().next().unwrap());
    world.chain.garble_note(held.position as usize);
    world.redate(&clerk, &held, rng);
    (world, owner, held)
}

#[test]
fn a_claimed_note_whose_block_is_gone_stops_no_device() {
    let (mut world, mut owner, held) = redated_sale(0);
    owner.network = Box::new(|call| match call {
        Call::NotePaths(_) => Fate::refuse(Refusal::new(Cause::NotHereYet, "given up")),
        _ => Fate::Deliver,
    });
    world.try_pay(&mut owner, "next", 1).unwrap();
    assert_eq!(owner.store.history[&held.position].note, held.note);
}

#[test]
fn a_claimed_note_whose_block_is_gone_is_dated_no_later_than_its_claim() {
    for seed in 0..24 {
        let (mut world, mut owner, held) = redated_sale(seed);
        let (time_ms, clock_ms) = (world.chain.tip().time_ms, world.chain.tip().clock_ms);
        owner.network = Box::new(|call| match call {
            Call::NotePaths(_) => Fate::refuse(Refusal::new(Cause::NotHereYet, "given up")),
            _ => Fate::Deliver,
        });
        world.catch_up(&mut owner);
        let saved = &owner.store.history[&held.position];
        assert!(saved.time_ms <= time_ms, "seed {seed}");
        assert!(saved.clock_ms <= clock_ms, "seed {seed}");
    }
}

#[test]
fn a_claimed_note_whose_block_is_in_a_store_that_is_down_stops_no_payment_and_gets_its_true_dates()
{
    let (mut world, mut owner, held) = redated_sale(0);
    for (name, is_silent) in [("first", false), ("second", true)] {
        owner.network = Box::new(move |call| match call {
            Call::NotePaths(_) if is_silent => Fate::Swallow,
            Call::NotePaths(_) => Fate::refuse(Refusal::new(Cause::Unavailable, "no store")),
            _ => Fate::Deliver,
        });
        owner.sync();
        world.tap(&mut owner, name, world.keys(CUSTOMER).address(), 1);
        world.run(80, &mut [&mut owner]);
        assert!(matches!(owner.outcome(name), Some(Ok(_))), "{name}");
        assert!(!owner.store.history.contains_key(&held.position));
        owner = owner.restarted();
    }
    owner.network = Box::new(|call| match call {
        Call::NotePaths(_) => Fate::Late(8 * BLOCK),
        _ => Fate::Deliver,
    });
    owner.sync();
    while owner.count(|it| matches!(it, Event::Synced)) == 0 {
        world.run(1, &mut [&mut owner]);
    }
    assert_eq!(*owner.store.history[&held.position], held);
    assert!(!owner.restarted().is_busy());
}

#[test]
fn a_claimed_note_that_is_lost_before_it_is_dated_stops_no_device() {
    let (mut world, mut owner, held) = redated_sale(0);
    owner.network = Box::new(|call| match call {
        Call::NotePaths(_) => Fate::Swallow,
        _ => Fate::Deliver,
    });
    owner.sync();
    world.exchange(&mut owner);
    assert!(matches!(owner.calls().last(), Some(Call::NotePaths(_))));
    world.lose_blocks(held.height - 1, (true, 50));
    owner.network = Box::new(|_| Fate::Deliver);
    world.catch_up(&mut owner);
    world.try_pay(&mut owner, "next", 1).unwrap();
    assert_eq!(owner.progress().state, world.restore(0).progress().state);
}

#[test]
fn false_key_boxes_do_not_swell_a_request_for_a_recovery() {
    let (mut world, rng) = (World::new(), &mut ChaCha8Rng::seed_from_u64(0));
    let (_, kit) = world.open_shop();
    let mut clerk = world.join(&kit, CLERK);
    let account = clerk.account().0;
    let steps: [(&str, &[u8]); 3] = [("generation", &[0]), ("record", &account), ("kit", &[])];
    let to = SealingKey::from_secret(&steps.into_iter().fold([0; 32], derive));
    for (slots, bytes, counts) in [(1, 80, true), (100, 80, false), (1, 10_000, false)] {
        let guardians = vec![(seed(GUARDIAN).member_key(), 0u8, vec![7u8; bytes]); slots];
        let (contents, info) = (encode(&(0u32, guardians, 0u32)), b"tally1 sealed key box\n");
        let sealed = SealingSecret::new(&rng.random()).seal_once(&to, info, &account, &contents);
        let sealed = sealed.unwrap().0;
        let annex = [&sealed[..], &encode(&(sealed.len() as u32)), b"key box\n"].concat();
        let before = world.boxes(&kit).len();
        world.catch_up(&mut clerk);
        let draft = world.clerks_draft(&clerk, rng);
        world.commit_as_clerk(draft, annex);
        assert_eq!(world.boxes(&kit).len(), before + usize::from(counts));
    }
    world.start_recovery(&kit);
}

#[test]
fn every_device_believes_exactly_the_true_annexes() {
    let mut told = BTreeMap::new();
    for seed in 0..4 {
        println!("seed {seed}");
        for release in [5, 6] {
            run(seed, release, &mut told);
        }
    }
    assert_eq!(told.len(), 8, "{told:?}");
}
