//! What the gateway knows from its slices, against the whole ledger.

use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tally_api::{Answer, Call, NotesPage};
use tally_protocol::{Hash, Intent, Outcome, Output, Tag};
use tally_watch::MAX_NOTES_OF_TAG;

use crate::world::{Phone, World};

fn mailbox(tag: Tag, from_position: u64, wait_ms: u32) -> Call {
    Call::Notes {
        tag,
        from_position,
        limit: 1024,
        wait_ms,
    }
}

fn pay(world: &mut World, payer: u32, tag: Tag, notes: usize) {
    let output = |index: usize| Output {
        commitment: Hash([index as u8; 32]),
        tag,
        sealed: vec![7; 40],
    };
    let outputs = (0..notes).map(output).collect();
    world.commit_elsewhere(&world.changed(&world.first(payer), |it| it.outputs = outputs));
}

/// The page has exactly the mailbox's notes from `from` to where it says that it ends.
fn assert_is_complete(world: &World, tag: Tag, from: u64, page: &NotesPage) {
    let first_position = |height| world.ledger.signed(height).header.first_position;
    let whole = world.ledger.notes(tag).filter(|it| {
        let position = first_position(it.path.height) + u64::from(it.path.index);
        (from..page.next_position).contains(&position)
    });
    assert_eq!(page.notes, Vec::from_iter(whole));
    assert!(page.next_position <= page.tip.header.next_position().max(from));
}

/// Each row that the gateway has is its account's state at the gateway's tip. Returns how many it has.
fn assert_rows_are_exact(world: &World, chains: &[Vec<Intent>]) -> usize {
    let tip = world.figures().height;
    let is_known = |chain: &&Vec<Intent>| {
        let nonce = world.gateway.nonce_of(&chain[0].account());
        let is_in = |it: &&Intent| world.ledger.height_of(it).is_some_and(|at| Some(at) <= tip);
        (nonce.inspect(|it| assert_eq!(*it, chain.iter().take_while(is_in).count() as u64)))
            .is_some()
    };
    chains.iter().filter(is_known).count()
}

/// How many rows, notes, receipts and "never"s were checked.
fn run(seed: u64) -> [usize; 4] {
    let (mut rng, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::new());
    let chains = Vec::from_iter((0..8).map(|account| world.chain(account, 60)));
    let (mut asked, mut listeners) = (Vec::<(Intent, Phone)>::new(), Vec::new());
    let mut checked = [0; 4];
    for step in 0..500 {
        let chain = chains.choose(&mut rng).unwrap();
        let done = (world.ledger.accounts.get(&chain[0].account())).map_or(0, |it| it.nonce);
        let next = chain[done as usize].clone();
        let near = chain[(done + rng.random_range(0..3)).saturating_sub(1) as usize].clone();
        let (tag, replica) = (Tag([rng.random_range(0..5); 8]), rng.random_range(0..3));
        match rng.random_range(0..100) {
            0..10 => asked.push((near.clone(), world.prove(&near))),
            10..16 => asked.push((near.clone(), world.submit(&near))),
            16..22 => asked.push((near.clone(), world.await_outcome(&near, 0))),
            22..26 => {
                let late = world.changed(&next, |it| it.deadline = 1);
                asked.push((late.clone(), world.await_outcome(&late, 0)));
            }
            26..38 => world.commit_elsewhere(&next),
            38..52 => pay(&mut world, 100 + step, tag, rng.random_range(1..4)),
            52 => pay(&mut world, 100 + step, tag, MAX_NOTES_OF_TAG + 1),
            53..75 => {
                let behind = *[0, 0, 0, 1, 5].choose(&mut rng).unwrap();
                let from = world.ledger.tip().next_position().saturating_sub(behind);
                let wait_ms = *[0, 40, 300, 3_600_000].choose(&mut rng).unwrap();
                let phone = world.call(mailbox(tag, from, wait_ms));
                listeners.push((tag, from, phone));
            }
            75..79 => world.break_feed(),
            79 => world.make_gap(),
            80..83 => world.replicas[replica].is_cut = rng.random_bool(0.3),
            83..87 => {
                let ms = *[0, 0, 20, 150].choose(&mut rng).unwrap();
                world.replicas[replica].delay = Duration::from_millis(ms);
            }
            87..89 => world.feed_is_frozen = rng.random_bool(0.3),
            89..91 => world.rows_are_frozen = rng.random_bool(0.3),
            91..93 => world.change_leader(replica),
            // Watches end about now, and their drops cross the next adds.
            93..95 => world.run(rng.random_range(9_800..10_300)),
            _ => world.run(200),
        }
        for _ in 0..rng.random_range(0..4) {
            world.run(rng.random_range(0..30));
            checked[0] += assert_rows_are_exact(&world, &chains);
        }
    }
    (world.feed_is_frozen, world.rows_are_frozen) = (false, false);
    (world.replicas.iter_mut()).for_each(|it| (it.is_cut, it.delay) = (false, Duration::ZERO));
    world.run(20_000);

    for (tag, from, phone) in &listeners {
        if phone.waits() {
            let page: NotesPage = world.ledger.answer(&mailbox(*tag, *from, 0)).try_into().unwrap();
            assert!(page.notes.is_empty(), "seed {seed}: a listener sleeps on");
            phone.hang_up();
        } else if let Ok(Answer::Notes(page)) = phone.reply().map(|it| it.answer) {
            assert_is_complete(&world, *tag, *from, &page);
            checked[1] += page.notes.len();
        }
    }
    for (intent, phone) in &asked {
        let height = world.ledger.height_of(intent);
        match phone.reply().map(|it| it.answer) {
            Ok(Answer::Outcome(Outcome::Committed(_))) => {
                assert_eq!(Some(world.receipt(phone, intent)), height);
                checked[2] += 1;
            }
            Ok(Answer::Outcome(Outcome::Never { .. })) => {
                assert_eq!(height, None);
                checked[3] += 1;
            }
            _ => {}
        }
    }
    world.run(20_000);
    let figures = world.figures();
    let left = [figures.accounts, figures.mailboxes, world.watches()];
    assert_eq!(left, [0; 3], "seed {seed}");
    checked
}

#[test]
fn rows_pages_and_outcomes_are_the_ledgers_under_adds_drops_gaps_and_changes_of_replica() {
    for seed in 0..24 {
        let checked = run(seed);
        assert!(checked.iter().all(|it| *it > 0), "seed {seed}: {checked:?}");
    }
}
