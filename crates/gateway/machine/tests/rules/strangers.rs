use std::time::Duration;

use bytes::Bytes;
use tally_api::{Call, Cause, Pass};
use tally_gateway_machine::{Client, limits::RIVALS};
use tally_protocol::{
    AccountId, Hash, Intent, Nullifier, Output, Reference, Supply, Tag, testing::key,
};

use crate::world::{GOOD_WITNESS, Phone, World};

const STRANGER: Client = Client::Connection(66);
const OWNER: Client = Client::Connection(1);

fn consuming(world: &World, intent: &Intent, era: u32) -> Intent {
    let digest = Hash([7; 32]);
    world.changed(intent, |it| it.nullifiers = vec![Nullifier { era, digest }])
}

fn forge(world: &mut World, intent: &Intent) -> Phone {
    let reference = Reference::of(&world.ledger.signed(world.ledger.height() - 1).header);
    let proof = world.proof(&world.first(0), reference);
    world.call(Call::Submit {
        intent: intent.bytes().clone(),
        reference,
        proof,
    })
}

#[test]
fn a_made_up_state_reaches_neither_the_pool_nor_the_log() {
    let mut world = World::new();
    let future = world.changed(&world.first(1), |it| it.nonce = 9);
    let wrong = world.changed(&world.first(1), |it| it.old_commitment = Hash([9; 32]));
    let [a, b, c, d] = [
        world.prove(&future),
        world.submit(&future),
        world.prove(&wrong),
        world.submit(&wrong),
    ];
    world.run(4000);
    assert!(a.is_pending() && b.is_pending() && c.is_never() && d.is_never());
    assert_eq!(
        (world.pool.jobs_sent, world.verified, world.ledger.logged),
        (0, 0, 0)
    );
    assert_eq!(world.figures().job_bytes, 0);
}

#[test]
fn a_strangers_witness_under_the_owners_intent_does_not_shadow_it() {
    let mut world = World::new();
    let intent = world.first(1);
    world.client = STRANGER;
    let stranger = world.prove_with(&intent, b"junk", 0);
    world.client = OWNER;
    let (asker, owner) = (world.await_outcome(&intent, 5000), world.prove(&intent));
    world.run(330);
    assert_eq!(stranger.cause(), Cause::BadWitness);
    assert_eq!(
        world.receipt(&owner, &intent),
        world.receipt(&asker, &intent)
    );
}

#[test]
fn a_flood_of_rivals_neither_keeps_out_nor_evicts_the_owners_job() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(1);
    let intent = world.first(1);
    let flood = |world: &mut World, clients: u32| {
        for salt in 0..clients * 10 {
            world.client = Client::Connection(100 + u64::from(salt % clients));
            world.prove_with(&world.rival(&intent, salt), b"junk", 0);
        }
    };
    flood(&mut world, 50);
    world.client = OWNER;
    world.prove(&intent);
    flood(&mut world, 3);
    assert!(world.figures().jobs <= RIVALS);
    world.run(5);
    flood(&mut world, 50);
    world.run(1400);
    assert!(world.ledger.height_of(&intent).is_some());
    assert_eq!(world.pool.proofs, 1);
}

#[test]
fn a_burst_of_rivals_does_not_evict_the_owners_job_while_it_is_proved() {
    for is_contested in [false, true] {
        let mut world = World::new();
        let intent = world.first(1);
        let burst = |world: &mut World, salts: std::ops::Range<u32>| {
            for salt in salts {
                world.client = Client::Connection(100 + u64::from(salt));
                world.prove_with(&world.rival(&intent, salt), b"junk", 0);
            }
        };
        burst(&mut world, 0..u32::from(is_contested));
        world.client = OWNER;
        let phone = world.prove(&intent);
        world.run(if is_contested { 50 } else { 0 });
        burst(&mut world, 1..2 * RIVALS as u32);
        world.run(600);
        world.receipt(&phone, &intent);
    }
}

#[test]
fn no_burst_of_rivals_evicts_a_job_with_its_owners_pass() {
    let (owner, stranger) = (key(1), key(2));
    for signer in [&owner, &stranger] {
        let mut world = World::new();
        let account = AccountId::derive(&world.ledger.tip().network, &owner.public());
        let intent = world.changed(&world.first(1), |it| it.account = account);
        let send = |world: &mut World, intent: &Intent, witness: &'static [u8], pass: Pass| {
            let mut request = World::prove_call(intent, witness, 0).at_least(0);
            request.pass = Some(pass.into());
            world.request(request)
        };
        // The owner's pass is of no use under another intent.
        let burst = |world: &mut World, salts: std::ops::Range<u32>| {
            for salt in salts {
                world.client = Client::Connection(100 + u64::from(salt));
                let rival = world.rival(&intent, salt);
                send(world, &rival, b"junk", Pass::new(&owner, &intent));
            }
        };
        burst(&mut world, 0..1);
        world.client = OWNER;
        let phone = send(
            &mut world,
            &intent,
            GOOD_WITNESS,
            Pass::new(signer, &intent),
        );
        burst(&mut world, 1..4 * RIVALS as u32);
        assert!(world.figures().jobs <= RIVALS);
        world.run(600);
        match signer.public() == owner.public() {
            true => drop(world.receipt(&phone, &intent)),
            false => assert_eq!(phone.cause(), Cause::RateLimited),
        }
    }
}

#[test]
fn a_spent_note_is_proved_and_ordered_once_whatever_the_salt() {
    let mut world = World::new();
    world.commit_elsewhere(&consuming(&world, &world.first(2), 0));
    let intent = consuming(&world, &world.first(1), 0);
    for salt in 0..10 {
        let attempt = world.rival(&intent, salt / 2);
        let phone = if salt % 2 == 0 {
            world.prove(&attempt)
        } else {
            world.submit(&attempt)
        };
        world.run(400);
        assert!(phone.is_never());
    }
    assert_eq!((world.pool.proofs, world.ledger.logged), (1, 1));
    let honest = world.changed(&intent, |it| it.nullifiers[0].digest = Hash([8; 32]));
    let phone = world.prove(&honest);
    world.run(400);
    world.receipt(&phone, &honest);
}

#[test]
fn a_payer_who_keeps_reclaiming_ahead_of_a_shops_claims_does_not_hold_the_shop_up() {
    let mut world = World::new();
    let shop = world.first(1);
    let taking = |world: &World, intent: &Intent, note: u8| {
        let digest = Hash([note; 32]);
        world.changed(intent, |it| {
            it.nullifiers = vec![Nullifier { era: 0, digest }]
        })
    };
    for note in 0..20 {
        let claim = world.prove(&taking(&world, &shop, note));
        world.run(50);
        world.commit_elsewhere(&taking(&world, &world.first(100 + u32::from(note)), note));
        world.run(350);
        assert!(claim.is_never());
        // The same note again costs nothing.
        let (again, proofs) = (world.rival(&shop, 1), world.pool.proofs);
        world.prove(&taking(&world, &again, note));
        world.run(20);
        assert!(world.pool.proofs == proofs);
    }
    let payment = taking(&world, &shop, 99);
    let phone = world.prove(&payment);
    world.run(335);
    world.receipt(&phone, &payment);
}

#[test]
fn replays_that_are_timed_to_miss_their_deadline_neither_lock_an_account_nor_fill_the_log() {
    let mut world = World::new();
    world.client = STRANGER;
    for _ in 0..50 {
        let soon = world.clock_ms() + 20;
        world.submit(&world.changed(&world.first(1), |it| it.deadline = soon));
        world.run(125);
    }
    // The fourth is on its way when the third is rejected.
    assert_eq!(world.ledger.logged, 4);
    world.client = OWNER;
    let payment = world.first(1);
    let phone = world.prove(&payment);
    world.run(330);
    world.receipt(&phone, &payment);
}

#[test]
fn what_the_ledger_is_sure_to_reject_costs_nothing_and_locks_nobody() {
    let mut world = World::new();
    let payment = world.first(1);
    let mint = world.changed(&payment, |it| it.supply = Supply::Mint(1));
    for salt in 0..20 {
        let [claim, mint] =
            [&consuming(&world, &payment, 9), &mint].map(|it| world.rival(it, salt));
        let phones = [world.submit(&claim), world.submit(&mint)];
        world.run(200);
        assert_eq!(phones.map(|it| it.cause()), [Cause::Malformed; 2]);
    }
    assert_eq!((world.pool.jobs_sent, world.ledger.logged), (0, 0));
    let phone = world.prove(&payment);
    world.run(330);
    world.receipt(&phone, &payment);
}

#[test]
fn onlookers_who_crowd_a_job_do_not_keep_its_owner_from_coming_back() {
    let mut world = World::new();
    let intent = world.first(1);
    let first = world.prove(&intent);
    for connection in 100..200 {
        world.client = Client::Connection(connection);
        world.await_outcome(&intent, 60_000);
    }
    world.client = Client::Connection(2);
    let again = world.prove(&intent);
    world.run(330);
    assert_eq!(
        world.receipt(&first, &intent),
        world.receipt(&again, &intent)
    );
}

#[test]
fn a_connection_that_sends_forgeries_is_cut_short_and_no_other_is() {
    let mut world = World::new();
    world.client = STRANGER;
    let mut forgeries = Vec::new();
    for account in 100..3100 {
        let intent = world.first(account);
        forgeries.push(forge(&mut world, &intent));
        world.run((account % 50 == 0).into());
    }
    world.client = OWNER;
    let intent = world.first(1);
    let phone = world.submit(&intent);
    world.run(700);
    world.receipt(&phone, &intent);
    assert_eq!(
        [forgeries[0].cause(), forgeries[2999].cause()],
        [Cause::BadProof, Cause::RateLimited]
    );
    assert!(world.verified < 1300, "{} verified", world.verified);
}

#[test]
fn one_connection_cannot_take_all_the_room_for_transactions() {
    let mut world = World::new();
    world.credit_per_block = 1;
    world.change_leader(1);
    let output = Output {
        commitment: Hash([1; 32]),
        tag: Tag([0; 8]),
        sealed: vec![0; 500],
    };
    let large = |world: &World, account| {
        world.changed(&world.first(account), |it| {
            it.outputs = vec![output.clone(); 1024]
        })
    };
    world.client = STRANGER;
    let flood: Vec<_> = (100..250)
        .map(|account| world.submit(&large(&world, account)))
        .collect();
    world.client = OWNER;
    let intent = world.first(1);
    let phone = world.submit(&intent);
    world.run(500);
    assert_eq!(flood[149].cause(), Cause::Overloaded);
    world.receipt(&phone, &intent);
}

#[test]
fn orphans_from_any_number_of_connections_take_no_room_from_real_payments() {
    let mut world = World::new();
    let (witness, mut phones) = (Bytes::from(vec![0; 3 << 20]), Vec::new());
    for connection in 100..5000 {
        world.client = Client::Connection(connection);
        let intent = world.changed(&world.first(connection as u32), |it| it.nonce = 5);
        phones.push(world.call(Call::Prove {
            intent: intent.bytes().clone(),
            sealed_witness: witness.slice(..witness.len() >> (connection / 200)),
            ticket: Bytes::new(),
            own_proof_ms: 0,
            anchor_height: None,
            patience_ms: 0,
        }));
    }
    world.client = OWNER;
    let [pooled, own] = [1, 2].map(|account| world.first(account));
    let paid = [world.prove(&pooled), world.submit(&own)];
    world.run(400);
    assert_eq!(phones.last().unwrap().cause(), Cause::Overloaded);
    world.receipt(&paid[0], &pooled);
    world.receipt(&paid[1], &own);
    phones.iter().for_each(Phone::hang_up);
    world.makes_blocks = false;
    world.run(4000);
    assert_eq!(world.figures().job_bytes, 0);
}

#[test]
fn made_up_datagram_addresses_hold_memory_as_one_client() {
    let mut world = World::new();
    let witness = vec![0; 1 << 20];
    let mut orphan = |client, account| {
        world.client = client;
        let intent = world.changed(&world.first(account), |it| it.nonce = 5);
        world.prove_with(&intent, &witness, 0)
    };
    let flood: Vec<_> = (0..200)
        .map(|it| orphan(Client::Datagram(it.into()), it))
        .collect();
    let other = orphan(OWNER, 999);
    world.run(1);
    assert!(flood[199].cause() == Cause::Overloaded && other.waits());
}

#[test]
fn a_client_that_retries_without_pause_has_its_refusals_held() {
    let mut world = World::new();
    world.gateway.drain(world.now);
    let (mut phones, mut refusals) = (Vec::new(), 0);
    for _ in 0..1000 {
        refusals += phones.extract_if(.., |it: &mut Phone| !it.waits()).count();
        phones.extend((phones.len()..100).map(|_| world.call(Call::TIP)));
        world.run(2);
    }
    assert!(
        (1000..2000).contains(&refusals),
        "{refusals} of a possible 100,000"
    );
    world.client = STRANGER;
    let other = world.call(Call::TIP);
    world.run(0);
    assert_eq!(other.cause(), Cause::Unavailable);
}

#[test]
fn a_payment_that_was_accepted_is_told_of_a_freeze_and_outlasts_it() {
    let mut world = World::new();
    let intent = world.first(1);
    (world.pool.wait, world.ledger.frozen) = (Duration::from_secs(2), Some(intent.account()));
    let phone = world.prove(&intent);
    world.run(crate::world::GRANT_MS);
    assert!(phone.is_accepted());
    let asker = world.await_outcome(&intent, 20_000);
    world.run(2500);
    assert_eq!(asker.cause(), Cause::Frozen);
    (world.pool.wait, world.ledger.frozen) = (Duration::ZERO, None);
    world.run(8000);
    let asker = world.await_outcome(&intent, 0);
    world.run(10);
    world.receipt(&asker, &intent);
}

#[test]
fn a_frozen_account_cannot_fill_the_log_and_is_never_refused_once_it_has_thawed() {
    let mut world = World::new();
    let intent = world.first(1);
    world.ledger.frozen = Some(intent.account());
    let first = world.submit(&intent);
    world.run(200);
    assert_eq!(first.cause(), Cause::Frozen);
    let next = world.rival(&intent, 1);
    let phone = world.submit(&next);
    world.run(1000);
    assert_eq!(world.ledger.logged, 1);
    world.ledger.frozen = None;
    world.run(1800);
    world.receipt(&phone, &next);
}

#[test]
fn a_burst_of_bad_witnesses_is_withdrawn_at_the_limit_but_not_a_job_that_another_sent_too() {
    for (client, cause) in [
        ((|_| STRANGER) as fn(u64) -> Client, Cause::RateLimited),
        (Client::Datagram, Cause::Overloaded),
    ] {
        let mut world = World::new();
        let send = |world: &mut World, account: u32| {
            world.client = client(account.into());
            world.prove_with(&world.first(account), b"junk", 0)
        };
        let burst: Vec<_> = (100..5100).map(|it| send(&mut world, it)).collect();
        let intent = world.first(1);
        world.prove(&intent);
        world.client = OWNER;
        let owner = world.prove(&intent);
        world.run(1);
        let late = send(&mut world, 6000);
        world.run(700);
        let judged = burst.iter().filter(|it| it.cause() == Cause::BadWitness);
        assert_eq!(judged.count(), 1001);
        assert_eq!([burst[4999].cause(), late.cause()], [cause; 2]);
        world.receipt(&owner, &intent);
        assert_eq!(world.figures().job_bytes, 0);
    }
}

#[test]
fn a_connection_pays_for_the_verdicts_that_cross_the_withdrawal_of_its_burst() {
    let mut world = World::new();
    world.client = STRANGER;
    // This pool judges them all before the gateway has heard of the first.
    for account in 100..5100 {
        world.prove_with(&world.first(account), b"junk", 0);
    }
    world.run(1);
    // The 4,000 beyond the allowance take 20 s to earn.
    for (pause_ms, cause) in [(19_000, Cause::RateLimited), (1000, Cause::BadWitness)] {
        world.run(pause_ms);
        let next = world.prove_with(&world.first(6000), b"junk", 0);
        world.run(700);
        assert_eq!(next.cause(), cause);
    }
}

/// Each of `connections` sends a burst of `each`, `apart_ms` after the last, and then an owner pays.
fn bad_witnesses_judged(connections: u32, each: u32, apart_ms: u64) -> usize {
    let (mut world, mut sent) = (World::new(), Vec::new());
    for connection in 1..=connections {
        world.client = Client::Connection((100 + connection).into());
        for account in connection * each..(connection + 1) * each {
            sent.push(world.prove_with(&world.first(100 + account), b"junk", 0));
        }
        world.run(apart_ms);
    }
    world.run(700);
    world.client = OWNER;
    let intent = world.first(1);
    let owner = world.prove(&intent);
    world.run(700);
    world.receipt(&owner, &intent);
    let judged = sent.iter().filter(|it| it.cause() == Cause::BadWitness);
    judged.count()
}

#[test]
fn new_connections_do_not_renew_the_allowance_for_bad_witnesses() {
    let judged = bad_witnesses_judged(5, 900, 200);
    // A second earns 200 more, and each connection has its first judged.
    assert!(judged <= 1001 + 200 + 5, "{judged}");
}

/// record-8. Nothing tells a stranger's first call from a new phone's.
#[test]
#[should_panic(expected = "each connection had one judged")]
fn a_connection_for_each_bad_witness_does_not_pass_the_allowance() {
    let judged = bad_witnesses_judged(2000, 1, 0);
    assert!(judged < 2000, "each connection had one judged");
}
