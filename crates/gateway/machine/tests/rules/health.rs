use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::{Config, Trouble, Unfit};
use tally_protocol::Tag;

use crate::world::{BLOCK, Phone, World, config};

/// Pays every 50 ms for so long. Returns the longest wait for a receipt, in ms.
fn keep_paying(world: &mut World, ms: u64) -> u64 {
    let (mut waiting, mut longest) = (Vec::new(), 0);
    let end = world.clock_ms() + ms;
    while world.clock_ms() < end || !waiting.is_empty() {
        if world.clock_ms() < end {
            let intent = world.first(world.clock_ms() as u32);
            waiting.push((world.submit(&intent), intent, world.clock_ms()));
        }
        world.run(50);
        for (phone, intent, since) in waiting.extract_if(.., |it| !it.0.waits()) {
            world.receipt(&phone, &intent);
            longest = longest.max(world.clock_ms() - since);
        }
        assert!(world.clock_ms() < end + 10_000, "a payment was swallowed");
    }
    longest
}

/// How often the gateway began or ceased to send wallets away.
fn changes_of_mind(world: &mut World, ms: u64, mut each: impl FnMut(&mut World)) -> usize {
    let (end, mut seen) = (world.clock_ms() + ms, vec![world.figures().unfit]);
    while world.clock_ms() < end {
        each(world);
        world.run(10);
        seen.push(world.figures().unfit);
    }
    seen.dedup();
    seen.len() - 1
}

fn delay_all(world: &mut World, ms: u64) {
    (world.replicas.iter_mut()).for_each(|it| it.delay = Duration::from_millis(ms));
}

#[test]
fn a_calm_gateway_keeps_its_streams() {
    let mut world = World::new();
    let streams = (world.follows, world.offer_streams);
    assert!(keep_paying(&mut world, 20_000) <= 150);
    assert_eq!((world.follows, world.offer_streams), streams);
    assert_eq!(world.figures().offers_to, Some(world.leader));
}

#[test]
fn a_gateway_cut_from_the_leader_goes_through_a_follower_and_later_comes_back() {
    let mut world = World::new();
    keep_paying(&mut world, 500);
    world.replicas[0].is_cut = true;
    assert!(keep_paying(&mut world, 1000) <= 500);
    let streams = world.offer_streams;
    assert!(keep_paying(&mut world, 20_000) <= 150);
    assert_eq!(
        (world.offer_streams, world.figures().unfit),
        (streams, None)
    );
    world.replicas[0].is_cut = false;
    assert!(keep_paying(&mut world, 4000) <= 150);
    assert_eq!(
        (world.offer_streams, world.figures().offers_to),
        (streams + 1, Some(0))
    );
}

#[test]
fn a_replica_that_is_slow_or_behind_serves_neither_the_feed_nor_reads_until_it_is_well() {
    for is_slow in [true, false] {
        let mut world = World::new();
        let sick = world.figures().feed_from.unwrap();
        world.change_leader((sick + 1) % 3);
        match is_slow {
            true => world.replicas[sick].delay = Duration::from_millis(200),
            false => world.replicas[sick].stuck_at = Some(world.ledger.height()),
        }
        assert!(keep_paying(&mut world, 1000) <= 500);
        let reads_there = |world: &mut World| {
            let (account, before) = (world.first(1).account(), world.replicas[sick].reads);
            for _ in 0..30 {
                world.call(Call::Account(account));
                world.run(5);
            }
            world.replicas[sick].reads - before
        };
        assert!(keep_paying(&mut world, 5000) <= 150);
        assert_eq!(reads_there(&mut world), 0);
        (world.replicas[sick].delay, world.replicas[sick].stuck_at) = (Duration::ZERO, None);
        world.run(4000);
        assert_eq!(reads_there(&mut world), 10);
    }
}

#[test]
fn a_gateway_that_stores_nothing_while_others_do_sends_its_wallets_away() {
    let mut world = World::new();
    (world.stores_nothing, world.others_are_busy) = (true, true);
    let held = world.submit(&world.first(1));
    world.run(1400);
    assert_eq!(
        (held.cause(), world.figures().unfit),
        (Cause::Unavailable, Some(Unfit::NotStoring))
    );
    assert_eq!(changes_of_mind(&mut world, 20_000, |_| {}), 0);
    let (refused, jobs) = (world.prove(&world.first(2)), world.pool.jobs_sent);
    world.run(5);
    assert_eq!(
        (refused.cause(), world.pool.jobs_sent),
        (Cause::Unavailable, jobs)
    );
    world.stores_nothing = false;
    world.run(1500);
    assert_eq!(world.figures().unfit, None);
}

#[test]
fn a_gateway_on_a_slow_link_sends_its_wallets_away_until_it_is_well() {
    let mut world = World::new();
    delay_all(&mut world, 200);
    world.run(1600);
    assert_eq!(world.figures().unfit, Some(Unfit::Slow));
    assert_eq!(changes_of_mind(&mut world, 25_000, |_| {}), 0);
    delay_all(&mut world, 0);
    assert_eq!(changes_of_mind(&mut world, 4000, |_| {}), 1);
}

#[test]
fn a_slow_gateway_finishes_its_jobs_and_sends_away_a_growing_share_while_others_have_room() {
    let (mut world, mut accounts) = (World::new(), 1..);
    let mut sent_away = |world: &mut World| {
        let phones = Vec::from_iter(
            accounts
                .by_ref()
                .take(400)
                .map(|it| world.prove(&world.first(it))),
        );
        world.run(300);
        phones
            .iter()
            .filter(|it| !it.waits() && it.reply().is_err())
            .count()
    };
    delay_all(&mut world, 200);
    world.run(600);
    let mut last = None;
    while world.figures().unfit.is_none() {
        let intent = world.first(1_000_000 + world.clock_ms() as u32);
        last = Some((world.prove(&intent), intent));
        world.run(10);
    }
    let shares = [(); 4].map(|()| sent_away(&mut world));
    assert!(
        shares[0] < 80 && shares.is_sorted() && shares[3] == 400,
        "{shares:?}"
    );
    let (phone, intent) = last.unwrap();
    world.receipt(&phone, &intent);
    world.others_delay_ms = None;
    world.run(500);
    assert_eq!(sent_away(&mut world), 0);
}

#[test]
fn a_log_that_answers_and_is_slow_to_store_is_no_reason_to_send_wallets_away() {
    let mut world = World::new();
    (world.quorum_time, world.others_are_busy) = (Duration::from_millis(1800), true);
    let intent = world.first(1);
    let phone = world.submit(&intent);
    assert_eq!(changes_of_mind(&mut world, 2500, |_| {}), 0);
    world.receipt(&phone, &intent);
}

#[test]
fn a_slow_gateway_sends_its_listeners_away_a_few_at_a_time() {
    let mut world = World::new();
    let mailbox = Call::Notes {
        tag: Tag([1; 8]),
        from_position: 0,
        limit: 1,
        wait_ms: 3_600_000,
    };
    let phones: Vec<_> = (0..2000).map(|_| world.call(mailbox.clone())).collect();
    let waiting = || phones.iter().filter(|it| it.waits()).count();
    world.run(3000);
    assert_eq!(waiting(), 2000);
    delay_all(&mut world, 200);
    world.run(2000);
    assert_eq!(world.figures().unfit, Some(Unfit::Slow));
    assert!((1500..2000).contains(&waiting()), "{}", waiting());
    world.run(7000);
    assert_eq!((waiting(), world.figures().listeners), (0, 0));
}

#[test]
fn a_gateway_that_runs_a_tenth_of_the_time_sends_its_wallets_away() {
    let mut world = World::new();
    assert_eq!(changes_of_mind(&mut world, 2000, |it| it.freeze(90)), 1);
    assert_eq!(changes_of_mind(&mut world, 25_000, |it| it.freeze(90)), 0);
    assert_eq!(world.figures().unfit, Some(Unfit::Slow));
}

#[test]
fn a_gateway_that_falls_ever_further_behind_the_blocks_sends_its_wallets_away_until_it_is_level() {
    for (others, unfit) in [(Some(1), Some(Unfit::Slow)), (None, None)] {
        let mut world = World::new();
        (world.block_time, world.others_delay_ms) = (2 * BLOCK, others);
        assert_eq!(changes_of_mind(&mut world, 6000, |_| {}), 0);
        // By then it is 4 s behind, though no block has been overdue and no probe slow.
        world.run(2000);
        assert_eq!(world.figures().unfit, unfit);
        assert_eq!(changes_of_mind(&mut world, 15_000, |_| {}), 0);
        let payer = world.submit(&world.first(1));
        world.run(5);
        assert_eq!(
            (!payer.waits()).then(|| payer.cause()),
            unfit.and(Some(Cause::Unavailable))
        );
        world.block_time = Duration::ZERO;
        world.run(4000);
        assert!(keep_paying(&mut world, 1000) <= 150);
    }
}

#[test]
fn a_gateway_keeps_its_wallets_while_it_adds_less_than_their_move_would_take() {
    let mut world = World::new();
    delay_all(&mut world, 95);
    assert_eq!(changes_of_mind(&mut world, 10_000, |_| {}), 0);
}

#[test]
fn a_link_that_is_slow_only_under_load_is_tried_ever_more_rarely() {
    let mut world = World::new();
    let loaded = |it: &mut World| {
        let has_wallets = it.figures().unfit.is_none();
        delay_all(it, if has_wallets { 300 } else { 0 });
    };
    changes_of_mind(&mut world, 40_000, loaded);
    assert!(changes_of_mind(&mut world, 40_000, loaded) <= 5);
}

#[test]
fn nobody_moves_for_one_pause_or_when_all_are_slow_or_there_is_no_other() {
    let mut world = World::new();
    world.freeze(900);
    assert_eq!(changes_of_mind(&mut world, 5000, |_| {}), 0);
    delay_all(&mut world, 200);
    for others in [Some(180), None] {
        world.others_delay_ms = others;
        assert_eq!(changes_of_mind(&mut world, 10_000, |_| {}), 0);
    }
}

#[test]
fn in_an_outage_every_job_is_queued_and_the_pool_goes_on_proving() {
    let mut world = World::new();
    world.pool.is_all_in_reach = true;
    world.makes_blocks = false;
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = true);
    let mut taps = Vec::new();
    for account in 0..150 {
        let intent = world.first(account);
        taps.push((world.prove(&intent), intent));
        world.run(100);
    }
    // The first few may be answered before a block is overdue.
    assert!(
        taps[..138]
            .iter()
            .all(|(phone, _)| phone.is_only_queued() || phone.is_accepted())
    );
    assert!(taps[3..138].iter().all(|(phone, _)| phone.is_only_queued()));
    assert_eq!(world.pool.proofs, 150);
    let figures = world.figures();
    assert_eq!(
        (figures.unfit, figures.trouble.unwrap().0),
        (None, Trouble::NoBlocks)
    );
    assert!(figures.stuck_for > Duration::from_secs(14));

    let waiting: Vec<_> = taps
        .iter()
        .map(|(_, it)| world.await_outcome(it, 60_000))
        .collect();
    (world.makes_blocks, world.others_are_busy) = (true, true);
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = false);
    world.run(1000);
    for (phone, (_, intent)) in waiting.iter().zip(&taps) {
        world.receipt(phone, intent);
    }
    assert_eq!(
        (world.pool.proofs, world.figures().stuck_for),
        (150, Duration::ZERO)
    );
}

#[test]
fn after_an_outage_receipts_go_before_reads_and_a_slow_first_block_sends_nobody_away() {
    let mut world = World::new();
    world.makes_blocks = false;
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = true);
    world.run(12_000);
    let intent = world.first(1);
    let payer = world.submit(&intent);
    let read = |_| world.call(Call::Account(intent.account()));
    let readers: Vec<_> = (0..5000).map(read).collect();
    world.run(4000);

    (world.makes_blocks, world.feed_is_frozen) = (true, true);
    world.run(260);
    let reads = world.reads();
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = false);
    world.run(2500);
    assert!(payer.waits() && readers.iter().all(Phone::waits));
    assert_eq!(world.reads(), reads);

    world.feed_is_frozen = false;
    world.run(300);
    world.receipt(&payer, &intent);
    assert!(readers.iter().all(|it| it.reply().is_ok()));
    assert!(world.most_reads_in_flight < 250);
}

#[test]
fn after_an_outage_a_lost_receipt_is_looked_up_ahead_of_its_connections_old_reads() {
    let mut world = World::new();
    let intent = world.first(1);
    world.submit(&intent);
    world.run(1000);
    world.makes_blocks = false;
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = true);
    world.run(3000);
    let read = |_| world.call(Call::Account(intent.account()));
    let readers: Vec<_> = (0..20_000).map(read).collect();
    world.run(1000);

    world.makes_blocks = true;
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = false);
    delay_all(&mut world, 20);
    world.run(500);
    let payer = world.await_outcome(&intent, 0);
    world.run(50);
    world.receipt(&payer, &intent);
    assert!(readers[0].reply().is_ok() && readers[19_999].waits());
}

#[test]
fn a_gateway_cut_from_a_chain_that_goes_on_lets_every_caller_go() {
    for reaches_pool in [true, false] {
        let mut world = World::new();
        (world.replicas.iter_mut()).for_each(|it| it.is_cut = true);
        world.pool.is_unreachable = !reaches_pool;
        let listen = Call::Notes {
            tag: tally_protocol::Tag([0; 8]),
            from_position: 0,
            limit: 1,
            wait_ms: 60_000,
        };
        let account = Call::Account(world.first(1).account());
        let phones = [
            world.submit(&world.first(1)),
            world.call(listen),
            world.call(account),
        ];
        world.run(1500);
        assert_eq!(phones.each_ref().map(Phone::cause), [Cause::Unavailable; 3]);
        assert_eq!(world.figures().unfit, Some(Unfit::CutOff));
    }
}

#[test]
fn on_the_small_side_of_a_partition_nobody_is_told_accepted_and_kept() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(3);
    let queued = world.first(1);
    world.prove(&queued);
    let waiting = world.await_outcome(&queued, 60_000);
    (world.makes_blocks, world.stores_nothing, world.pool.wait) = (false, true, Duration::ZERO);
    (world.replicas[0].is_cut, world.replicas[1].is_cut) = (true, true);
    world.run(2000);
    assert_eq!(waiting.cause(), Cause::Unavailable);
    let (sender, back) = (
        world.prove(&world.first(2)),
        world.await_outcome(&queued, 60_000),
    );
    world.run(5000);
    assert!(sender.waits() && back.waits());
}

#[test]
fn in_a_long_outage_those_who_wait_are_sent_once_to_try_another_gateway() {
    let mut world = World::new();
    world.makes_blocks = false;
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = true);
    let intent = world.first(1);
    world.prove(&intent);
    let waiting = world.await_outcome(&intent, 600_000);
    world.run(19_000);
    assert!(waiting.waits());
    world.run(2000);
    assert_eq!(waiting.cause(), Cause::Unavailable);
    let back = world.await_outcome(&intent, 600_000);
    world.run(60_000);
    assert!(back.waits());
}

#[test]
fn with_no_pool_phones_are_sent_on_and_status_says_so() {
    let mut world = World::new();
    world.pool.is_unreachable = true;
    let early = world.prove(&world.first(1));
    world.run(1500);
    let (late, own) = (world.prove(&world.first(2)), world.first(3));
    let submitted = world.submit(&own);
    world.run(1500);
    assert_eq!([early.cause(), late.cause()], [Cause::Unavailable; 2]);
    world.receipt(&submitted, &own);
    assert_eq!(world.figures().trouble.unwrap().0, Trouble::NoProvers);
    assert!(world.figures().stuck_for > Duration::from_secs(1));
}

#[test]
fn a_lone_payment_that_came_as_the_last_prover_went_counts_as_stuck() {
    let mut world = World::new();
    world.run(1000);
    (world.pool.starved_nonce, world.pool.paused_checks) = (Some(1), Some(Vec::new()));
    let _phone = world.prove(&world.first(1));
    world.run(10);
    world.pool.is_empty = true;
    world.run(5000);
    assert!(world.figures().stuck_for > Duration::from_secs(4));
}

#[test]
fn a_stream_to_a_far_follower_is_given_time_to_open() {
    let mut world = World::new();
    for follower in &mut world.replicas[1..] {
        follower.delay = Duration::from_millis(400);
    }
    world.run(1000);
    world.stores_nothing = true;
    let intent = world.first(1);
    let phone = world.submit(&intent);
    world.run(700);
    world.stores_nothing = false;
    world.run(2000);
    world.receipt(&phone, &intent);
}

#[test]
fn a_gateway_that_loses_a_fifth_of_its_packets_sends_its_wallets_away_for_as_long_as_it_does() {
    let mut world = World::new();
    world.replicas[1].loses_one_in = Some(5);
    assert_eq!(changes_of_mind(&mut world, 20_000, |_| {}), 0);
    (world.replicas.iter_mut()).for_each(|it| it.loses_one_in = Some(5));
    world.run(3000);
    assert_eq!(world.figures().unfit, Some(Unfit::Slow));
    assert_eq!(changes_of_mind(&mut world, 60_000, |_| {}), 0);
    (world.replicas.iter_mut()).for_each(|it| it.loses_one_in = None);
    assert_eq!(changes_of_mind(&mut world, 5000, |_| {}), 1);
}

#[test]
fn batches_reach_the_next_leader_as_soon_as_it_is_elected() {
    for election_ms in [300, 450, 700, 1500] {
        let mut world = World::new();
        (
            world.replicas[0].is_cut,
            world.makes_blocks,
            world.stores_nothing,
        ) = (true, false, true);
        world.submit(&world.first(1));
        world.run(election_ms);
        world.change_leader(2);
        world.run(10);
        assert_eq!(world.ledger.logged, 1, "after {election_ms} ms");
    }
}

#[test]
fn feeds_come_from_the_gateways_own_zone_or_else_are_spread_over_the_followers() {
    let source = |world: &mut World, index, near_replicas: &[usize]| {
        world.restart_with(Config {
            index,
            near_replicas: near_replicas.to_vec(),
            ..config(&world.ledger.network, 2)
        });
        world.run(3000);
        world.figures().feed_from.unwrap()
    };
    let mut world = World::new();
    assert_eq!(
        [0, 1, 2, 3].map(|it| source(&mut world, it, &[])),
        [1, 2, 1, 2]
    );
    assert_eq!([0, 1, 2].map(|it| source(&mut world, 0, &[it])), [0, 1, 2]);
    world.replicas[2].is_cut = true;
    assert!(keep_paying(&mut world, 1000) <= 500);
    world.replicas[2].is_cut = false;
    world.run(3000);
    assert_eq!(world.figures().feed_from, Some(2));
}
