//! A watcher reads several pages of its mailbox at once, and still finds each note once and in order.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_api::{Call, Cause, Refusal};
use tally_wallet_machine::{Action, Event};

use crate::world::{BLOCK, Device, Fate, World};

const NOTES: usize = 12_000;

/// Its notes come in clumps between those of a stranger, so guesses at where a page ends go wrong.
fn busy_mailbox() -> World {
    let (mut world, mut rng) = (World::new(), ChaCha8Rng::seed_from_u64(1));
    let (shop, other) = (world.keys(1).address(), world.keys(2).address());
    let mut issuer = world.device(crate::chain::ISSUER);
    world.order(&mut issuer, "mint", Action::Mint(1 << 20));
    for sale in 0..NOTES {
        world.tap(&mut issuer, &sale.to_string(), shop, 1);
        for stray in 0..if rng.random_ratio(1, 1500) {
            rng.random_range(0..900)
        } else {
            0
        } {
            world.tap(&mut issuer, &format!("{sale}-{stray}"), other, 1);
        }
    }
    world.finish(&mut [&mut issuer]);
    world
}

/// How many blocks it takes a new device of the shop to find them all.
fn blocks_to_read(world: &mut World, mut fate: impl FnMut() -> Fate + 'static) -> usize {
    let mut shop = world.device(1);
    shop.network = Box::new(move |call| match call {
        Call::Notes { .. } => fate(),
        // So that no claim commits, and the next reader has the same task.
        Call::Prove { .. } => Fate::Swallow,
        _ => Fate::Deliver,
    });
    shop.set_watching(true);
    let found = |shop: &Device| {
        Vec::from_iter(shop.events.iter().filter_map(|it| match it {
            Event::NoteFound(held) => Some(held.position),
            _ => None,
        }))
    };
    let blocks = (1..2000).find(|_| {
        world.run(1, &mut [&mut shop]);
        found(&shop).len() >= NOTES
    });
    assert!(found(&shop).len() == NOTES && found(&shop).is_sorted_by(|a, b| a < b));
    blocks.unwrap()
}

#[test]
fn pages_that_come_in_any_order_or_not_at_all_lose_no_note() {
    let mut world = busy_mailbox();
    // One at a time, its twelve pages would take twelve round trips.
    let round_trips = blocks_to_read(&mut world, || Fate::Late(2 * BLOCK)) / 2;
    assert!(round_trips <= 7, "{round_trips}");
    for seed in 0..6 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        blocks_to_read(&mut world, move || match rng.random_range(0..16) {
            0 => Fate::LoseReply,
            1 => Fate::refuse(Refusal::new(Cause::Unavailable, "busy")),
            2 => Fate::Late(Duration::from_secs(3)),
            _ => Fate::Late(BLOCK * rng.random_range(0..6)),
        });
    }
}
