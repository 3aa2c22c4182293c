//! A gateway that is short of cores, and so may begin only so much work in each step.

use std::{ops::RangeFrom, time::Duration};

use tally_api::{Call, Cause};
use tally_gateway_machine::{Client, Lane};
use tally_protocol::{Intent, Output, Tag};

use crate::world::{Phone, ROW_MS, World};

const STEP_MS: u64 = 10;
/// The work of this many transactions, or of eight times as many reads.
const JOBS_A_STEP: usize = 10;

struct Narrow {
    world: World,
    accounts: RangeFrom<u32>,
}

pub fn paying(world: &World, intent: &Intent) -> Intent {
    world.changed(intent, |it| {
        it.outputs = vec![Output {
            commitment: it.new_commitment,
            tag: Tag([0; 8]),
            sealed: Vec::new(),
        }];
    })
}

fn refused(phones: &[Phone]) -> usize {
    phones
        .iter()
        .filter(|it| !it.waits() && it.reply().is_err())
        .count()
}

impl Narrow {
    fn new() -> Self {
        let mut world = World::new();
        world.gateway.allow_work(0);
        Self {
            world,
            accounts: 1..,
        }
    }

    /// It pays nobody, and so takes the claims' lane.
    fn claim(&mut self) -> Intent {
        self.world.first(self.accounts.next().unwrap())
    }

    fn payment(&mut self) -> Intent {
        let intent = self.claim();
        paying(&self.world, &intent)
    }

    fn send(&mut self, count: usize, intent: fn(&mut Self) -> Intent) -> Vec<Phone> {
        let intents = Vec::from_iter((0..count).map(|_| intent(self)));
        intents.iter().map(|it| self.world.prove(it)).collect()
    }

    fn read(&mut self, count: usize) -> Vec<Phone> {
        let account = self.claim().account();
        (0..count)
            .map(|_| self.world.call(Call::Account(account)))
            .collect()
    }

    fn step(&mut self) {
        self.world.run(ROW_MS);
        self.world.gateway.allow_work(8 * JOBS_A_STEP);
        self.world.run(STEP_MS - ROW_MS);
        self.world.gateway.allow_work(0);
    }
}

#[test]
fn a_flood_of_reads_and_resends_on_their_own_connection_delays_no_payment() {
    let mut it = Narrow::new();
    let (paid, mut reads) = (it.payment(), Vec::new());
    it.world.commit_elsewhere(&paid);
    it.world.run(200);
    for _ in 0..300 {
        reads.extend(it.read(100));
        (0..100).for_each(|_| _ = it.world.prove(&paid));
        let payments = [(); 6].map(|()| it.payment());
        payments
            .iter()
            .for_each(|intent| _ = it.world.prove(intent));
        it.step();
        assert!(payments.iter().all(|intent| it.world.gateway.keeps(intent)));
    }
    let answered = reads.iter().filter(|it| !it.waits() && it.reply().is_ok());
    assert!(answered.count() >= 300 * 15 && refused(&reads) > reads.len() / 2);
}

#[test]
fn claims_keep_an_eighth_of_the_jobs_and_one_that_a_payment_waits_for_is_not_shed() {
    let mut it = Narrow::new();
    let (below, mut claims, mut payer) = (it.claim(), Vec::new(), None);
    let payment = paying(&it.world, &it.world.child(&below));
    for step in 0..300 {
        it.send(7, Narrow::payment);
        claims.extend(it.send(40, Narrow::claim));
        if step == 200 {
            it.world.prove(&below);
            payer = Some(it.world.prove(&payment));
        }
        it.step();
    }
    it.world.receipt(&payer.unwrap(), &payment);
    assert!(refused(&claims) > claims.len() / 2);

    let served = |it: &Narrow| it.world.figures().lanes.map(|lane| lane.served);
    let [_, payments, _, claims, _] = served(&it);
    for _ in 0..100 {
        it.send(20, Narrow::payment);
        it.send(20, Narrow::claim);
        it.step();
    }
    assert_eq!(served(&it)[1..4], [payments + 875, 0, claims + 125]);
}

#[test]
fn the_claims_that_an_overload_leaves_behind_shed_no_read() {
    let (mut it, mut reads) = (Narrow::new(), Vec::new());
    for _ in 0..200 {
        it.send(3, Narrow::payment);
        it.send(20, Narrow::claim);
        reads.extend(it.read(12));
        it.step();
    }
    assert!(it.world.figures().is_shedding && refused(&reads) == 0);
}

#[test]
fn callers_who_ignore_every_hint_delay_no_new_payment_a_second_after_the_load_has_fallen() {
    let (mut it, mut open) = (Narrow::new(), Vec::<(Phone, Intent)>::new());
    for step in 0..550 {
        let taps = Vec::from_iter((0..if step < 400 { 20 } else { 4 }).map(|_| it.payment()));
        open.retain(|(phone, _)| phone.waits() || phone.reply().is_err());
        for (phone, intent) in open.iter_mut().filter(|it| !it.0.waits()) {
            *phone = it.world.prove(intent);
        }
        open.extend(taps.iter().map(|tap| (it.world.prove(tap), tap.clone())));
        it.step();
        assert!(step < 500 || taps.iter().all(|tap| it.world.gateway.keeps(tap)));
    }
    assert!(it.world.figures().is_shedding);
    assert_eq!(it.world.pool.jobs_sent, 550 * JOBS_A_STEP);
}

#[test]
fn a_shed_datagram_is_not_sent_to_a_session_and_a_proved_one_not_to_the_pool() {
    let mut it = Narrow::new();
    it.world.client = Client::Datagram(7);
    let mut phones = Vec::new();
    for _ in 0..150 {
        phones.extend([it.send(1, Narrow::payment), it.read(1)].concat());
        it.world.run(100);
    }
    let own = it.payment();
    let submitter = it.world.submit(&own);
    it.world.run(500);
    for refusal in phones.iter().map(|it| it.reply().unwrap_err()) {
        assert_eq!(
            (refusal.cause(), refusal.is_queued),
            (Cause::PoolFull, false)
        );
        assert!(refusal.retry_after() <= Duration::from_secs(3));
    }
    assert_eq!(submitter.cause(), Cause::Overloaded);
}

#[test]
fn a_wallet_whose_payment_was_shed_reads_its_account_ahead_of_a_flood() {
    let mut it = Narrow::new();
    let payment = it.payment();
    let payer = it.world.prove(&payment);
    it.world.run(1100);
    assert_eq!(payer.cause(), Cause::Overloaded);
    it.read(1000);
    let reader = it.world.call(Call::Account(payment.account()));
    it.step();
    assert!(reader.reply().is_ok());
}

#[test]
fn the_doors_refuse_most_of_a_flood_and_no_read_of_a_payer_or_of_a_modest_connection() {
    const FLOODER: Client = Client::Connection(71);
    let mut it = Narrow::new();
    let (gate, payment, other) = (it.world.gateway.gate(), it.payment(), it.claim().account());
    it.world.prove(&payment);
    it.world.run(1100);
    let read = |it: &mut Narrow, client, account| {
        it.world.client = client;
        let refusal = gate.refusal_for(client, &Call::Account(account));
        (refusal.is_none()).then(|| it.world.call(Call::Account(account)))
    };
    let (mut spared, mut let_in) = (Vec::new(), [0; 7]);
    for step in 0..700 {
        for _ in 0..if step < 400 { 1000 } else { 60 } {
            let_in[step / 100] += usize::from(read(&mut it, FLOODER, other).is_some());
        }
        spared.push(read(&mut it, FLOODER, payment.account()).unwrap());
        spared.extend((0..10).map(|_| read(&mut it, Client::Connection(72), other).unwrap()));
        it.step();
    }
    // The lane has room for 6,900 of the flooder's in a second.
    assert!(
        (6900..10_000).contains(&let_in[3]) && let_in[6] == 6000,
        "{let_in:?}"
    );
    it.world.run(100);
    assert!(spared.iter().all(|it| it.reply().is_ok()));
}

#[test]
fn a_shed_payment_that_is_built_anew_is_still_a_retry_and_its_payers_next_one_is_not() {
    let mut it = Narrow::new();
    let shed = it.payment();
    let phone = it.world.prove(&shed);
    it.world.run(1200);
    assert_eq!(phone.cause(), Cause::Overloaded);
    let rebuilt = it.world.changed(&shed, |it| {
        it.deadline -= 1;
        it.outputs[0].commitment = it.old_commitment;
    });
    let to_another = (it.world).changed(&rebuilt, |it| it.outputs[0].tag = Tag([1; 8]));
    let mut waiting_after = |intent| {
        it.world.prove(intent);
        [Lane::Payments, Lane::Retries].map(|lane| it.world.figures().lanes[lane as usize].waiting)
    };
    assert_eq!(waiting_after(&rebuilt), [0, 1]);
    assert_eq!(waiting_after(&to_another), [1, 1]);
}
