//! A ruled account at random: several devices, stolen keys that lie in their records, crashes, outages
//! and lost blocks.

mod annexes;

use std::{collections::BTreeMap, time::Duration};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tally_kernel::{Actor, DAY_MS, Draft, Note, Ruled, SignedIntent, execute};
use tally_protocol::{Namespace, SigningKey, Tier};
use tally_wallet_machine::{Action, Event, Evidence, Failure, Governance, Payment};

use crate::{
    chain::OPENING_BALANCE,
    policies::{CLERK, CLERKS_LIMIT, PARTNER, TILL, member},
    tiers::COLLECTOR,
    world::{Device, Fate, World, key},
};

/// By the recipe in `docs/wallet-rules.md`.
fn derive(secret: [u8; 32], (purpose, context): (&str, &[u8])) -> [u8; 32] {
    Namespace::WalletKey.hash(&(secret, purpose, context)).0
}

fn stolen_key(number: u8) -> SigningKey {
    let steps: [(&str, &[u8]); 3] = [("member", &[]), ("generation", &[0]), ("owner", &[])];
    let key = SigningKey::from_seed(&steps.into_iter().fold([number; 32], derive));
    assert_eq!(member(number), key.public().into());
    key
}

/// A thief who has the device's file pays itself, under any role and with any annex.
fn steal(
    world: &mut World,
    device: &Device,
    number: u8,
    rng: &mut ChaCha8Rng,
) -> Option<SignedIntent> {
    let (genesis, tip) = (world.chain.genesis(), world.chain.tip());
    let (to, deadline) = (world.keys(THIEF).address(), tip.clock_ms + 5000);
    let actor = Actor::Member {
        role: rng.random_range(0..5),
        key: 0,
    };
    let mut ruled = Ruled::new(device.rules().cloned(), actor, tip.clock(), deadline.into());
    ruled.day += u32::from(rng.random_ratio(1, 5));
    let (amount, serial): (u64, [u8; 16]) = (rng.random_range(1..60), rng.random());
    // No memo, no return address and no condition.
    let note: Note =
        borsh::from_slice(&borsh::to_vec(&(to.account, amount, serial, [0u8; 6])).unwrap())
            .unwrap();
    let draft = Draft {
        outputs: vec![(note, to)],
        ruled: Some(ruled),
        ..Draft::new(
            device.account(),
            device.progress().state?,
            rng.random(),
            deadline,
        )
    };
    let copied = (device.attempts().choose(rng))
        .and_then(|it| tally_kernel::RuledRecord::split(it.intent.record()));
    let annex = copied
        .filter(|_| rng.random())
        .map_or(vec![7; rng.random_range(0..40)], |it| it.annex.to_vec());
    commit(world, draft.sign(genesis, &stolen_key(number), annex).ok()?)
}

/// Orders it, if an honest prover would prove it.
fn commit(world: &mut World, signed: SignedIntent) -> Option<SignedIntent> {
    let (genesis, tip) = (world.chain.genesis(), world.chain.tip());
    execute(
        genesis,
        &genesis.first_charter(),
        &world.chain.rulebook,
        &signed.intent,
        &signed.witness,
        tip,
        &[],
    )
    .ok()?;
    world.chain.order(signed.intent.clone());
    Some(signed)
}

const CUSTOMER: u8 = 1;
const THIEF: u8 = 2;

#[derive(Default, Debug)]
struct Tally {
    thefts: usize,
    refunds: usize,
    approvals: usize,
    refusals: usize,
}

fn run(seed: u64, release: u16, tally: &mut Tally) {
    let (mut world, rng) = (World::seeded(seed), &mut ChaCha8Rng::seed_from_u64(seed));
    world.chain.least_release = release;
    let (owner, kit) = world.open_shop();
    let [till, clerk, partner] = [TILL, CLERK, PARTNER].map(|it| world.join(&kit, it));
    let mut devices = [owner, till, clerk, partner, world.device(CUSTOMER)];
    let (shop, customer) = (devices[0].address(), devices[4].address());
    let (network, first_height) = (world.chain.genesis().network(), world.chain.tip().height);
    let (mut thefts, mut sales) = (Vec::new(), Vec::new());

    for step in 0..150 {
        let (name, amount) = (&format!("order {step}"), rng.random_range(1..60));
        let any = rng.random_range(0..4);
        match rng.random_range(0..24) {
            0..4 => {
                let sale = Payment {
                    return_address: true,
                    ..Payment::new(shop, amount)
                };
                world.order(&mut devices[4], name, Action::Pay(sale));
            }
            4..7 => {
                sales.extend(devices[1].notes().cloned());
                devices[1].claim();
            }
            7..9 => devices[1].sync(),
            9..12 => world.tap(&mut devices[any], name, customer, amount),
            12..14 => {
                let is_claimed = |sale: &_| {
                    devices[1]
                        .count(|it| matches!(it, Event::NoteConsumed { note, .. } if note == sale))
                        > 0
                };
                // Each has a key of its own, so only the stamp keeps a sale from being refunded twice.
                if let Some(sale) = sales.choose(rng).filter(|it| is_claimed(it)) {
                    devices[1].show(key(name), world.evidence_of_sale(sale));
                    world.tap(&mut devices[1], name, customer, sale.note.amount);
                }
            }
            14 if devices[2].rules().is_some() => {
                let action = Action::Pay(Payment::new(customer, 1000 + step));
                let mut proposed = devices[2]
                    .propose((key(name), action.clone()), u64::MAX, 0)
                    .unwrap();
                devices[2].approve(&network, &mut proposed).unwrap();
                for name in [name, &format!("{name} again")] {
                    devices[3].show(key(name), Evidence::Approvals(proposed.approvals.clone()));
                    world.order(&mut devices[3], name, action.clone());
                }
            }
            14..18 => {
                let (device, number) = *[(1, TILL), (2, CLERK)].choose(rng).unwrap();
                devices[device].sync();
                world.exchange(&mut devices[device]);
                thefts
                    .extend((0..4).find_map(|_| steal(&mut world, &devices[device], number, rng)));
            }
            18 => {
                let events = std::mem::take(&mut devices[any].events);
                devices[any] = devices[any].restarted();
                devices[any].events = events;
            }
            19 => devices[any].spoil_attempts(2, || Fate::LoseReply),
            20 => world.order(&mut devices[any], name, Action::Govern(Governance::Veto)),
            21 if rng.random() => world.pass(Duration::from_millis(rng.random_range(0..DAY_MS))),
            22 if rng.random_ratio(1, 3) => {
                let height = world
                    .chain
                    .tip()
                    .height
                    .saturating_sub(rng.random_range(1..12));
                world.lose_blocks(height.max(first_height), (true, 15));
            }
            23 if rng.random() => {
                let base = Tier {
                    daily_cap: Some(rng.random_range(1000..5000)),
                    ..world.charging(rng.random_range(1..2000))
                };
                world.set_tiers(base, None);
            }
            _ => {}
        }
        world.run(rng.random_range(0..3), &mut devices.each_mut());
    }
    world.finish(&mut devices.each_mut());

    // Whatever was written in the annexes, each device knows the state and the books add up.
    let [restored, mut customer, mut thief] = [0, CUSTOMER, THIEF].map(|it| world.restore(it));
    for device in &mut devices[..4] {
        world.catch_up(device);
        assert_eq!(device.progress().state, restored.progress().state);
        tally.refusals += device.count(|it| {
            matches!(
                it,
                Event::Failed {
                    failure: Failure::Forbidden(_),
                    ..
                }
            )
        });
    }
    let (mut books, mut paid_keys) = (i128::from(OPENING_BALANCE), Vec::new());
    let found = |at: &u64| {
        restored.events.iter().find_map(|event| match event {
            Event::NoteFound(held) if held.position == *at => Some(i128::from(held.note.amount)),
            _ => None,
        })
    };
    for event in &restored.events {
        if let Event::Settled(settled) = event {
            books += settled.consumed.iter().filter_map(found).sum::<i128>();
            books -= settled
                .orders
                .iter()
                .map(|it| i128::from(it.action.cost()))
                .sum::<i128>();
            assert_eq!(books, settled.balance.into());
            paid_keys.extend(settled.orders.iter().map(|it| &it.key));
        }
    }
    paid_keys.sort();
    assert!(
        paid_keys.is_sorted_by(|a, b| a < b),
        "a key seems paid twice"
    );
    world.catch_up(&mut customer);
    world.catch_up(&mut thief);
    let worth = |it: &Device| it.balance() + it.notes().map(|held| held.note.amount).sum::<u64>();
    assert_eq!(
        [&restored, &customer, &thief, &world.restore(COLLECTOR)]
            .map(worth)
            .iter()
            .sum::<u64>(),
        4 * OPENING_BALANCE - restored.rules().unwrap().owed()
    );

    // What each role has done, by the witnesses of what committed.
    let built = devices[..4]
        .iter()
        .flat_map(|it| it.attempts())
        .map(|it| &**it);
    let witnesses =
        BTreeMap::from_iter(built.chain(&thefts).map(|it| (it.intent.id(), &it.witness)));
    let (mut by_day, mut used_once) = (BTreeMap::<u32, u64>::new(), Vec::new());
    for block in &world.chain.blocks {
        for witness in block
            .intents
            .iter()
            .filter_map(|it| witnesses.get(&it.id()))
        {
            let ruled = witness.ruled.as_ref().unwrap();
            let sent: u64 = witness.outputs.iter().map(|it| it.note.amount).sum();
            let today = (block.signed.header.clock().measured_ms() / DAY_MS) as u32;
            assert!((today.saturating_sub(1)..=today).contains(&ruled.day));
            let is_theft = witness
                .outputs
                .iter()
                .any(|it| it.note.recipient == thief.account());
            tally.thefts += usize::from(is_theft);
            match ruled.actor {
                Actor::Member { role: 2, .. } => *by_day.entry(ruled.day).or_default() += sent,
                _ if is_theft => panic!("a thief paid beyond the clerk's role"),
                Actor::Member { role: 1, .. } if sent > 0 => {
                    tally.refunds += 1;
                    assert!(sent <= ruled.refunds[0].note.amount);
                    used_once.push(("sale", ruled.refunds[0].position));
                }
                Actor::Member { role: 3, .. } if sent > 0 => {
                    tally.approvals += 1;
                    used_once.push(("approval", sent));
                }
                _ => {}
            }
        }
    }
    assert!(by_day.values().all(|it| *it <= CLERKS_LIMIT), "{by_day:?}");
    used_once.sort_unstable();
    assert!(used_once.is_sorted_by(|a, b| a < b), "{used_once:?}");
}

fn run_all(seeds: std::ops::Range<u64>) {
    let mut tally = Tally::default();
    for seed in seeds {
        println!("seed {seed}");
        // A first policy has version 2 only once provers of 0.5.0 are shut out.
        for release in [5, 6] {
            run(seed, release, &mut tally);
        }
    }
    println!("{tally:?}");
    assert!(
        tally
            .thefts
            .min(tally.refunds)
            .min(tally.approvals)
            .min(tally.refusals)
            > 0
    );
}

#[test]
fn stolen_keys_stay_within_their_roles_and_every_device_keeps_its_books() {
    run_all(0..12);
}

#[test]
#[ignore = "takes minutes"]
fn stolen_keys_stay_within_their_roles_in_many_runs() {
    run_all(12..400);
}
