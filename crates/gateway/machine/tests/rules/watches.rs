//! What the gateway knows from its slices, against the whole ledger.

use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tally_api::{Answer, Call, Cause, NotesPage};
use tally_protocol::{Hash, Intent, MAX_NOTES, Outcome, Output, Tag};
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
    let outputs = Vec::from_iter((0..notes).map(output));
    for (part, outputs) in (0..).zip(outputs.chunks(MAX_NOTES)) {
        let first = world.first(payer + (part << 24));
        world.commit_elsewhere(&world.changed(&first, |it| it.outputs = outputs.to_vec()));
    }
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

fn heal(world: &mut World) {
    (world.feed_is_frozen, world.rows_are_frozen) = (false, false);
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = false);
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
            80..83 => world.replicas[replica].is_cut = true,
            83..87 => {
                let ms = *[0, 0, 20, 45].choose(&mut rng).unwrap();
                world.replicas[replica].delay = Duration::from_millis(ms);
            }
            87..89 => world.feed_is_frozen = true,
            89..91 => world.rows_are_frozen = true,
            91..93 => world.change_leader(replica),
            // Watches end about now, and their drops cross the next adds.
            93..95 => world.run(rng.random_range(9_800..10_300)),
            _ => world.run(200),
        }
        if rng.random_ratio(1, 12) {
            heal(&mut world);
        }
        for _ in 0..rng.random_range(0..4) {
            world.run(rng.random_range(0..30));
            checked[0] += assert_rows_are_exact(&world, &chains);
        }
    }
    heal(&mut world);
    world.run(20_000);

    for (tag, from, phone) in &listeners {
        if phone.waits() {
            let page: NotesPage = world
                .ledger
                .answer(&mailbox(*tag, *from, 0))
                .try_into()
                .unwrap();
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

#[test]
fn a_gateway_is_sent_only_what_its_own_callers_name() {
    let mut world = World::new();
    let (own, [mine, other]) = (world.first(1), [1, 2].map(|it| Tag([it; 8])));
    let (payer, listener) = (world.submit(&own), world.call(mailbox(mine, 0, 60_000)));
    (100..400).for_each(|payer| pay(&mut world, payer, other, 2));
    pay(&mut world, 2, mine, 1);
    world.run(300);
    world.receipt(&payer, &own);
    assert_eq!(
        listener
            .answer()
            .try_into()
            .map(|it: NotesPage| it.notes.len()),
        Ok(1)
    );
    assert_eq!((world.items_fed, world.watches(), world.reads()), (2, 2, 1));
}

#[test]
fn a_change_of_replica_wakes_no_listener_and_costs_no_read() {
    let mut world = World::new();
    let tags = (0..20_000u64).map(|it| Tag(it.to_le_bytes()));
    let listeners = Vec::from_iter(tags.map(|tag| world.call(mailbox(tag, 0, 3_600_000))));
    let intent = world.first(1);
    let payer = world.submit(&intent);
    world.run(10);
    let (source, reads) = (world.figures().feed_from.unwrap(), world.reads());
    world.replicas[source].is_cut = true;
    pay(&mut world, 2, Tag(7u64.to_le_bytes()), 1);
    world.run(500);
    world.receipt(&payer, &intent);
    let woken = (0..listeners.len()).filter(|it| !listeners[*it].waits());
    assert_eq!(Vec::from_iter(woken), [7]);
    // The one read is for the paths of recent blocks.
    assert!(world.reads() <= reads + 1 && world.watches() == 20_001);
}

#[test]
fn a_mailbox_with_too_many_notes_in_a_block_is_read_from_a_replica() {
    let (mut world, shop) = (World::new(), Tag([1; 8]));
    let phone = world.call(mailbox(shop, 0, 60_000));
    world.run(200);
    pay(&mut world, 1, shop, MAX_NOTES_OF_TAG + 1);
    world.run(130);
    assert_eq!(phone.answer(), world.ledger.answer(&mailbox(shop, 0, 0)));
    assert_eq!(world.items_fed, 0);
}

#[test]
fn a_job_that_was_proved_blind_is_neither_sent_nor_promised_until_its_row_has_come() {
    let mut world = World::new();
    world.pool.is_all_in_reach = true;
    let real = world.first(1);
    world.commit_elsewhere(&real);
    world.run(200);
    (world.makes_blocks, world.rows_are_frozen) = (false, true);
    let made_up = world.child(&world.rival(&real, 1));
    let [next, other] = [world.first(2), world.child(&world.first(2))];
    let phones = [&made_up, &next, &other].map(|it| world.prove(it));
    world.run(140);
    assert_eq!(world.pool.jobs_sent, 0);
    world.run(3000);
    assert!(phones.iter().all(Phone::is_only_queued));
    assert_eq!((world.pool.proofs, world.ledger.logged), (3, 0));

    let phones = [&made_up, &next, &other].map(|it| world.await_outcome(it, 60_000));
    (world.makes_blocks, world.rows_are_frozen) = (true, false);
    world.run(500);
    assert!(phones[0].is_never());
    world.receipt(&phones[1], &next);
    world.receipt(&phones[2], &other);
    assert_eq!((world.pool.proofs, world.ledger.logged), (3, 2));
}

#[test]
fn a_late_copy_gets_its_receipt_from_a_gateway_that_takes_no_payment_and_never_saw_it() {
    let mut world = World::new();
    let intent = world.first(1);
    world.commit_elsewhere(&intent);
    world.pool.is_unreachable = true;
    world.run(3000);
    let [copy, new] = [&intent, &world.first(2)].map(|it| world.prove(it));
    world.run(20);
    world.receipt(&copy, &intent);
    assert!(new.reply().is_err());
}

#[test]
fn an_old_proof_is_called_stale_only_once_its_row_shows_that_it_has_not_committed() {
    let mut world = World::new();
    let [paid, unpaid] = [1, 2].map(|it| world.first(it));
    world.commit_elsewhere(&paid);
    world.run(9000);
    world.rows_are_frozen = true;
    let [copy, too_old] = [&paid, &unpaid].map(|it| world.submit_at(it, 1));
    world.run(300);
    world.rows_are_frozen = false;
    world.run(300);
    world.receipt(&copy, &paid);
    assert_eq!(too_old.cause(), Cause::StaleReference);
}

#[test]
fn a_receipt_does_not_wait_for_a_replica_that_answers_probes_and_cuts_no_block() {
    let mut world = World::new();
    let intent = world.first(1);
    let phone = world.submit(&intent);
    world.stalled_cutter = world.figures().feed_from;
    world.run(500);
    world.receipt(&phone, &intent);
}

#[test]
fn many_watches_stay_with_a_replica_through_a_hiccup_and_leave_one_that_stays_slow() {
    let mut world = World::new();
    let tags = (0..20_000u64).map(|it| Tag(it.to_le_bytes()));
    let _listeners = Vec::from_iter(tags.map(|tag| world.call(mailbox(tag, 0, 3_600_000))));
    world.run(1000);
    let source = world.figures().feed_from.unwrap();
    let mut payers = 1..;
    let mut stays = |world: &mut World, delay_ms: u64, for_ms: u64| {
        world.replicas[source].delay = Duration::from_millis(delay_ms);
        (0..for_ms / 100).all(|_| {
            world.submit(&world.first(payers.next().unwrap()));
            world.run(100);
            world.figures().feed_from == Some(source)
        })
    };
    assert!(stays(&mut world, 0, 1000));
    assert!(stays(&mut world, 100, 400) && stays(&mut world, 0, 6000));
    assert!(!stays(&mut world, 100, 5000));
}
