use tally_api::{Call, Cause, NotesPage};
use tally_gateway_machine::Client;
use tally_protocol::{Hash, Output, Tag};

use crate::world::{Phone, World};

const MINE: Tag = Tag([1; 8]);
const OTHER: Tag = Tag([2; 8]);

fn mailbox(from_position: u64, limit: u32, wait_ms: u32) -> Call {
    Call::Notes {
        tag: MINE,
        from_position,
        limit,
        wait_ms,
    }
}

fn page(phone: &Phone) -> NotesPage {
    phone.answer().try_into().unwrap()
}

pub fn pay(world: &mut World, tags: &[Tag]) {
    let payer = world.first(world.ledger.height() as u32 * 100 + world.ledger.open.len() as u32);
    let output = |(tag, index): (&Tag, u8)| Output {
        commitment: Hash([index; 32]),
        tag: *tag,
        sealed: vec![index; 40 + usize::from(index)],
    };
    let outputs = tags.iter().zip(0..).map(output).collect();
    world.commit_elsewhere(&world.changed(&payer, |it| it.outputs = outputs));
}

/// The feed carries notes, and the paths of recent blocks are known.
fn listened_to() -> World {
    let mut world = World::new();
    world.call(mailbox(0, 1, 100));
    world.run(510);
    world
}

#[test]
fn a_listener_gets_its_note_with_its_block_and_costs_no_replica_anything() {
    let mut world = listened_to();
    let (reads, mut from) = (world.reads(), 0);
    for _ in 0..3 {
        let phone = world.call(mailbox(from, 1024, 3_600_000));
        pay(&mut world, &[OTHER]);
        world.run(10_000);
        assert!(phone.waits());
        pay(&mut world, &[OTHER, MINE, OTHER, MINE]);
        world.run(125);
        assert_eq!(phone.answer(), world.ledger.answer(&mailbox(from, 1024, 0)));
        from = page(&phone).next_position;
    }
    assert_eq!((world.reads(), world.figures().listeners), (reads, 0));
}

#[test]
fn a_page_of_recent_blocks_is_the_one_that_a_replica_would_give() {
    let mut world = listened_to();
    let reads = world.reads();
    for tags in [
        &[MINE, OTHER, MINE][..],
        &[],
        &[OTHER],
        &[MINE; 3],
        &[OTHER],
    ] {
        pay(&mut world, tags);
        world.run(125);
    }
    for (from, limit) in (0..10).flat_map(|from| [1, 2, 3, 1024].map(|limit| (from, limit))) {
        let phone = world.call(mailbox(from, limit, 0));
        world.run(0);
        assert_eq!(
            phone.answer(),
            world.ledger.answer(&mailbox(from, limit, 0))
        );
    }
    assert_eq!(world.reads(), reads);
}

#[test]
fn notes_from_before_the_feed_carried_any_are_not_missed() {
    let mut world = World::new();
    pay(&mut world, &[MINE, OTHER]);
    world.run(250);
    let [behind, level] = [0, 1].map(|from| world.call(mailbox(from, 1024, 60_000)));
    world.run(300);
    assert!(page(&behind).notes.len() == 1 && level.waits());
    pay(&mut world, &[MINE]);
    world.run(130);
    assert_eq!(page(&level).next_position, 3);
}

#[test]
fn a_page_never_ends_past_its_own_header_when_a_replica_has_read_ahead_of_the_feed() {
    let mut world = World::new();
    pay(&mut world, &[OTHER]);
    world.run(250);
    world.feed_is_frozen = true;
    pay(&mut world, &[OTHER]);
    world.run(130);
    let phone = world.call(mailbox(0, 1024, 100));
    world.run(300);
    let page = page(&phone);
    assert_eq!(
        (page.next_position, page.tip.header.next_position()),
        (2, 2)
    );
}

#[test]
fn a_note_in_a_gap_of_the_feed_is_not_missed() {
    let mut world = listened_to();
    let phone = world.call(mailbox(0, 1024, 60_000));
    world.feed_is_frozen = true;
    pay(&mut world, &[MINE]);
    (0..200).for_each(|_| world.ledger.close(world.clock_ms()));
    world.run(1400);
    world.feed_is_frozen = false;
    world.run(300);
    // It may have been sent away meanwhile, but never told that there is nothing.
    assert!(phone.reply().is_err() || page(&phone).notes.len() == 1);

    world.run(300);
    let from = world.ledger.tip().next_position();
    let phone = world.call(mailbox(from, 1024, 60_000));
    let source = world.figures().feed_from.unwrap();
    world.replicas[source].is_cut = true;
    pay(&mut world, &[MINE]);
    (0..200).for_each(|_| world.ledger.close(world.clock_ms()));
    world.run(600);
    assert_eq!(page(&phone).notes.len(), 1);
}

#[test]
fn a_wait_ends_with_an_empty_page_at_the_tip() {
    let mut world = listened_to();
    let (phone, reads) = (world.call(mailbox(0, 1024, 20_000)), world.reads());
    pay(&mut world, &[OTHER]);
    world.run(19_900);
    assert!(phone.waits());
    world.run(250);
    assert!(page(&phone).notes.is_empty());
    assert_eq!((page(&phone).next_position, world.reads()), (1, reads));
}

#[test]
fn listeners_whose_connections_closed_are_forgotten_and_the_rest_still_hear() {
    let mut world = listened_to();
    let listen = |connection| {
        world.client = Client::Connection(connection);
        world.call(mailbox(0, 1, 3_600_000))
    };
    let phones: Vec<_> = (0..1000).map(listen).collect();
    phones.iter().step_by(2).for_each(Phone::hang_up);
    world.run(110);
    assert_eq!(world.figures().listeners, 500);
    pay(&mut world, &[MINE]);
    world.run(130);
    assert!((phones.iter().skip(1).step_by(2)).all(|it| page(it).notes.len() == 1));
}

#[test]
fn listeners_are_sent_away_when_the_chain_forks_with_no_word_of_a_restore() {
    let mut world = listened_to();
    let phone = world.call(mailbox(0, 1024, 3_600_000));
    world.run(10);
    let kept = world.ledger.blocks.len() - 2;
    world.ledger.blocks.truncate(kept);
    world.run(500);
    assert_eq!(phone.cause(), Cause::Unavailable);
    assert_eq!(world.figures().unfit, None);
}

/// The machine builds pages on the thread that every payment crosses.
#[test]
fn one_connection_or_all_datagrams_get_only_a_short_burst_of_pages_built() {
    for client in [|_| Client::Connection(66), Client::Datagram] {
        let mut world = listened_to();
        for _ in 0..50 {
            pay(&mut world, &[MINE]);
            world.run(125);
        }
        let ask = |number| {
            world.client = client(number);
            world.call(mailbox(0, 64, 0))
        };
        let phones: Vec<_> = (0..600).map(ask).collect();
        world.run(0);
        let built = phones.iter().filter(|it| !it.waits()).count();
        assert!((1..=501).contains(&built), "{built} pages of 50 notes");

        world.client = Client::Connection(1);
        let other = world.call(mailbox(0, 64, 0));
        world.run(0);
        assert_eq!(page(&other).notes.len(), 50);
        world.run(5000);
        assert!(phones.iter().all(|it| page(it).notes.len() == 50));
    }
}

#[test]
fn a_gateway_that_has_had_no_block_holds_a_listener_until_its_note_or_its_time() {
    let mut world = World::new();
    world.feed_is_frozen = true;
    world.run(10);
    world.restart();
    let [brief, patient] = [1000, 60_000].map(|wait_ms| world.call(mailbox(0, 8, wait_ms)));
    world.run(900);
    assert!(brief.waits() && world.figures().height.is_none());
    world.run(300);
    assert!(page(&brief).notes.is_empty());
    pay(&mut world, &[MINE]);
    world.run(500);
    world.feed_is_frozen = false;
    world.run(1000);
    assert_eq!(page(&patient).notes.len(), 1);
}

#[test]
fn a_crowd_at_one_mailbox_is_woken_in_steps_and_misses_no_note() {
    let mut world = listened_to();
    let crowd: Vec<_> = (0..3000)
        .map(|_| world.call(mailbox(0, 8, 60_000)))
        .collect();
    let woken = || crowd.iter().filter(|it| !it.waits()).count();
    pay(&mut world, &[MINE]);
    while woken() == 0 {
        world.run(1);
    }
    assert_eq!(woken(), 1024);
    world.run(100);
    assert!(crowd.iter().all(|it| page(it).notes.len() == 1));
}

#[test]
fn a_listener_that_has_missed_a_restore_is_answered_at_once() {
    let mut world = listened_to();
    world.ledger.restored_ms = 7;
    world.run(2000);
    let [asleep, awake] = [0, 7].map(|restored_ms| {
        let mut request = mailbox(0, 1024, 3_600_000).at_least(0);
        request.restored_ms = Some(restored_ms);
        world.request(request)
    });
    world.run(500);
    assert_eq!(page(&asleep).tip.header.restored_ms, 7);
    assert!(awake.waits());
}

/// A page from a replica takes seconds at the peak, and holds a fifth of a second's notes.
#[test]
fn a_shop_with_ten_thousand_notes_a_second_is_served_from_the_feed() {
    let mut world = listened_to();
    let (reads, mut from) = (world.reads(), 0);
    for block in 1..=4 {
        let mut phone = world.call(mailbox(from, 1024, 60_000));
        (0..5).for_each(|_| pay(&mut world, &[MINE; 250]));
        world.run(125);
        while page(&phone).more {
            from = page(&phone).next_position;
            phone = world.call(mailbox(from, 1024, 0));
            world.run(0);
        }
        assert_eq!(phone.answer(), world.ledger.answer(&mailbox(from, 1024, 0)));
        from = page(&phone).next_position;
        assert_eq!((from, world.reads()), (1250 * block, reads));
    }
}
