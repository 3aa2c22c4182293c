//! After a long outage, each wallet that has given up needs one read of its account to say so.

use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::{Client, Queue, limits::LONGEST_READ_WAIT};
use tally_protocol::AccountId;
use tally_timing::{HICCUP, RETRY_PAUSE, backoff};

use crate::world::{GOOD_WITNESS, MS, Phone, World};

const STEP_MS: u64 = 50;
/// One gateway of two at the evening peak: 5,000 taps a second, and three other reads for each.
const TAPS_A_STEP: u32 = 250;
const READS_A_STEP: u32 = 3 * TAPS_A_STEP;
const GIVE_UP_MS: u64 = 20_000;
const OUTAGE_MS: u64 = 45_000;

/// One in ten is a phone on its own, and the others share a back end's connections.
fn client_of(number: u32) -> Client {
    match number % 10 {
        0 => Client::Datagram(number.into()),
        _ => Client::Connection((number % 19).into()),
    }
}

/// Reads its account until it has an answer, with a wallet's pauses.
struct Payer {
    number: u32,
    account: AccountId,
    /// When its call was made, or the next one is due.
    ask_at_ms: u64,
    failures: u32,
    call: Option<Phone>,
}

#[derive(Debug, Default)]
struct Counts {
    /// Of the reads whose time had not run out when the count began.
    payers_refused: usize,
    others_refused: usize,
    /// Among the other reads that were made since the count began.
    longest_wait_ms: u64,
}

#[derive(Default)]
struct Crowd {
    payers: Vec<Payer>,
    /// They ask once.
    readers: Vec<(u64, Phone)>,
    counted_from_ms: u64,
    counts: Counts,
}

impl Crowd {
    fn tap(&mut self, world: &mut World) {
        let number = self.payers.len() as u32;
        let intent = world.first(number);
        world.client = client_of(number);
        world.prove(&intent);
        self.payers.push(Payer {
            number,
            account: intent.account(),
            ask_at_ms: world.clock_ms() + GIVE_UP_MS,
            failures: 0,
            call: None,
        });
    }

    fn step(&mut self, world: &mut World) {
        let (now_ms, bystander) = (world.clock_ms(), world.first(u32::MAX).account());
        for payer in &mut self.payers {
            if payer.call.is_none() && payer.ask_at_ms <= now_ms {
                (world.client, payer.ask_at_ms) = (client_of(payer.number), now_ms);
                payer.call = Some(world.call(Call::Account(payer.account)));
            }
        }
        for number in 0..READS_A_STEP {
            world.client = client_of(number);
            (self.readers).push((now_ms, world.call(Call::Account(bystander))));
        }
        world.run(STEP_MS);
        self.hear(world.clock_ms());
    }

    fn hear(&mut self, now_ms: u64) {
        let counts = &mut self.counts;
        let had_time =
            |asked_ms| asked_ms + LONGEST_READ_WAIT.as_millis() as u64 > self.counted_from_ms;
        self.payers.retain_mut(|payer| {
            let Some(phone) = payer.call.take_if(|it| !it.waits()) else {
                return true;
            };
            let Err(refusal) = phone.reply() else {
                return false;
            };
            counts.payers_refused += usize::from(had_time(payer.ask_at_ms));
            payer.failures += 1;
            let draw = payer.number.wrapping_mul(0x9e37_79b9);
            let pause = backoff(HICCUP / 2, RETRY_PAUSE, payer.failures, draw);
            payer.ask_at_ms = now_ms + (refusal.retry_after() + pause).as_millis() as u64;
            true
        });
        for (asked_ms, phone) in self.readers.extract_if(.., |it| !it.1.waits()) {
            counts.others_refused += usize::from(phone.reply().is_err() && had_time(asked_ms));
            if asked_ms >= self.counted_from_ms {
                counts.longest_wait_ms = counts.longest_wait_ms.max(now_ms - asked_ms);
            }
        }
    }
}

fn set_ledger_up(world: &mut World, is_up: bool) {
    world.makes_blocks = is_up;
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = !is_up);
}

/// A read takes `read_us` of the gateway's time.
fn recover(read_us: u64, told_within_ms: u64) {
    let (mut world, mut crowd) = (World::new(), Crowd::default());
    world.read_time = Duration::from_micros(read_us);
    (world.replicas.iter_mut()).for_each(|it| it.delay = 10 * MS);
    // Only the reads matter here, so no payment becomes a proof.
    world.pool.is_full = true;
    set_ledger_up(&mut world, false);
    for step in 0..OUTAGE_MS / STEP_MS {
        if step * STEP_MS + GIVE_UP_MS < OUTAGE_MS {
            (0..TAPS_A_STEP).for_each(|_| crowd.tap(&mut world));
        }
        // Each payer is back after a second. Its later tries would change nothing.
        let back = crowd
            .payers
            .iter()
            .filter(|it| u64::from(it.number / TAPS_A_STEP) + 1000 / STEP_MS == step);
        for payer in back {
            world.client = client_of(payer.number);
            world.prove(&world.first(payer.number));
        }
        crowd.step(&mut world);
    }
    assert_eq!(crowd.payers.len(), 125_000);
    let (kept, last_height) = (world.figures().reads, world.figures().height);

    set_ledger_up(&mut world, true);
    world.most_reads_in_flight = 0;
    let up_at_ms = world.clock_ms();
    while world.figures().height == last_height || world.figures().usable_replicas == 0 {
        crowd.step(&mut world);
    }
    (crowd.counted_from_ms, crowd.counts) = (world.clock_ms(), Counts::default());
    while !crowd.payers.is_empty() && world.clock_ms() < up_at_ms + 20_000 {
        crowd.step(&mut world);
    }
    let told_ms = world.clock_ms() - up_at_ms;
    while world.clock_ms() < up_at_ms + 12_000 {
        crowd.step(&mut world);
    }
    let (counts, in_flight) = (crowd.counts, world.most_reads_in_flight);
    println!("{kept} kept, all told in {told_ms} ms, {in_flight} in flight, {counts:?}");
    assert_eq!((counts.payers_refused, counts.others_refused), (0, 0));
    assert!(told_ms <= told_within_ms && counts.longest_wait_ms <= 200);
    // A payment waits behind these each time that it passes through the gateway.
    assert!(in_flight <= 4000);
    assert!(crowd.readers.is_empty());
}

#[test]
fn after_a_long_outage_at_the_peak_every_payer_who_was_waiting_is_answered_with_no_further_call() {
    recover(10, 3000);
}

#[test]
fn a_gateway_at_half_speed_still_tells_every_payer_within_five_seconds() {
    recover(20, 5000);
}

#[test]
fn a_payers_kept_read_waits_a_while_for_the_first_block_however_long_ago_it_paid() {
    for blocks_resume in [true, false] {
        let mut world = World::new();
        set_ledger_up(&mut world, false);
        world.run(1000);
        let (intent, last_height) = (world.first(1), world.ledger.height());
        world.prove(&intent);
        world.run(120_000);
        let [payer, other] = [1, 2].map(|it| world.call(Call::Account(world.first(it).account())));
        (world.replicas.iter_mut()).for_each(|it| it.is_cut = false);
        world.run(1500);
        assert!(payer.waits() && other.reply().is_ok());

        world.makes_blocks = blocks_resume;
        world.run(if blocks_resume { 300 } else { 2100 });
        assert_eq!(payer.reply().unwrap().height > last_height, blocks_resume);
    }
}

#[test]
fn a_payer_who_asks_just_after_an_outage_is_not_shed_with_the_other_reads() {
    let mut world = World::new();
    set_ledger_up(&mut world, false);
    world.run(1000);
    world.prove(&world.first(1));
    set_ledger_up(&mut world, true);
    world.run(1000);
    starve(&mut world, 1000);
    let others = read(&mut world, 2, 1000);
    let payer = read(&mut world, 1, 1);
    world.run(10);
    assert!(payer[0].reply().is_ok() && others[999].cause() == Cause::Overloaded);
}

/// Work waits for the gateway's cores, and its gate closes.
fn starve(world: &mut World, ms: u64) {
    for _ in 0..ms / STEP_MS {
        world.gateway.gate().waited(Queue::Table, 200 * MS);
        world.run(STEP_MS);
    }
}

#[test]
fn only_an_outage_that_held_a_crowd_has_wallets_defer_and_only_for_a_while() {
    // Whether the reads or the first block come first depends on when the outage begins.
    let crowded = [3000, 3500, 9000, 14_000].map(|start_ms| (start_ms, 4000, 20_000, 7..10));
    let others = [(3500, 4000, 100, 0..1), (3500, 1000, 20_000, 0..1)];
    for (start_ms, outage_ms, crowd, expected_s) in crowded.into_iter().chain(others) {
        let mut world = World::starting(Default::default());
        world.run(start_ms);
        let read = Call::Account(world.first(1).account());
        set_ledger_up(&mut world, false);
        world.run(outage_ms);
        let phones = Vec::from_iter((0..crowd).map(|_| world.call(read.clone())));
        set_ledger_up(&mut world, true);
        let mut defer_after = |ms| {
            world.run(ms);
            let phone = world.call(read.clone());
            world.run(500);
            phone.reply().unwrap().defer
        };
        assert!(
            expected_s.contains(&defer_after(2000).as_secs()),
            "{outage_ms} ms from {start_ms}, {crowd}"
        );
        assert_eq!(defer_after(8000), Duration::ZERO);
        assert!(phones.iter().all(|it| it.reply().is_ok()));
    }
}

/// The first block has come after an outage that kept 20,000 bystanders' reads. Account 1 paid in it.
fn clearing() -> (World, Vec<Phone>) {
    let mut world = World::new();
    (world.replicas.iter_mut()).for_each(|it| it.delay = 40 * MS);
    world.others_delay_ms = None;
    set_ledger_up(&mut world, false);
    world.run(4000);
    world.prove(&world.first(1));
    let (kept, last_height) = (read(&mut world, 2, 20_000), world.figures().height);
    set_ledger_up(&mut world, true);
    while world.figures().height == last_height {
        world.run(10);
    }
    (world, kept)
}

fn read(world: &mut World, account: u32, count: usize) -> Vec<Phone> {
    let call = Call::Account(world.first(account).account());
    (0..count).map(|_| world.call(call.clone())).collect()
}

#[test]
fn wallets_are_told_to_defer_for_as_long_as_the_gate_is_closed_but_not_for_ever() {
    for (closed_ms, defers) in [(0, false), (11_000, true), (25_000, false)] {
        let (mut world, _) = clearing();
        starve(&mut world, closed_ms);
        world.run(11_000_u64.saturating_sub(closed_ms));
        let reader = read(&mut world, 3, 1);
        world.run(100);
        assert_eq!(!reader[0].reply().unwrap().defer.is_zero(), defers);
    }
}

#[test]
fn bystanders_kept_reads_make_way_while_the_gate_is_closed() {
    let [hurried, at_leisure] = [0, 2000].map(|closed_ms| {
        let (mut world, kept) = clearing();
        starve(&mut world, closed_ms);
        world.run(2000 - closed_ms);
        let answered = kept.iter().filter(|it| !it.waits()).count();
        world.run(5000);
        assert!(kept.iter().all(|it| it.reply().is_ok()));
        answered
    });
    assert!(
        hurried == 20_000 && at_leisure < 12_000,
        "{hurried}, {at_leisure}"
    );
}

#[test]
fn a_payer_who_asks_between_the_replicas_return_and_their_first_block_is_shown_that_block() {
    let mut world = World::new();
    set_ledger_up(&mut world, false);
    world.run(1000);
    let last_height = world.ledger.height();
    world.prove(&world.first(1));
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = false);
    world.run(1000);
    let payer = read(&mut world, 1, 1);
    world.run(500);
    world.makes_blocks = true;
    world.run(300);
    assert!(payer[0].reply().unwrap().height > last_height);
}

#[test]
fn a_wallet_whose_payment_committed_as_it_gave_up_finds_it_ahead_of_the_crowds_pages() {
    let (mut world, _) = clearing();
    let history = |world: &World, account| Call::Transactions {
        account: world.first(account).account(),
        block: world.ledger.height(),
        from_nonce: 1,
    };
    let crowd = Vec::from_iter((0..1000).map(|_| world.call(history(&world, 3))));
    let payer = world.call(history(&world, 1));
    world.run(200);
    assert!(payer.reply().is_ok() && crowd[500].waits());
}

#[test]
fn a_payment_that_the_pool_drops_is_told_to_wait_out_its_time_and_costs_no_read() {
    let mut world = World::new();
    (world.pool.wait, world.pool.keeps_time) = (Duration::from_secs(30), true);
    let payment = world.first(1);
    let sender = world.prove_with(&payment, GOOD_WITNESS, 8000);
    world.run(100);
    assert!(sender.is_only_queued());
    let (waiter, reads) = (world.await_outcome(&payment, 10_000), world.reads());
    world.run(7500);
    let refusal = waiter.reply().unwrap_err();
    assert_eq!(
        (refusal.cause(), refusal.is_queued),
        (Cause::PoolFull, false)
    );
    assert!(refusal.retry_after() >= 400 * MS, "{refusal:?}");
    assert_eq!(world.reads(), reads);
}

#[test]
fn an_account_says_that_the_pool_is_full_with_a_pause_that_follows_the_overload() {
    let mut world = World::new();
    let mut pause_after = |queue_ms, ms| {
        world.pool.wait = queue_ms * MS;
        world.run(ms);
        let phone = world.call(Call::Account(world.first(1).account()));
        world.run(50);
        let response = phone.reply().unwrap();
        (response.pool_is_full, response.defer.as_secs())
    };
    assert_eq!(pause_after(100, 5000), (false, 0));
    assert_eq!(pause_after(5000, 300), (true, 2));
    assert_eq!(pause_after(5000, 15_000), (true, 40));
    // Voids keep it busy, and a few more may join them.
    assert_eq!(pause_after(500, 1000), (false, 0));
    assert_eq!(pause_after(1500, 300), (true, 40));
    assert_eq!(pause_after(0, 300), (false, 0));
    assert_eq!(pause_after(5000, 300), (true, 2));
}
