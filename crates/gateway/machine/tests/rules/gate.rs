//! A gateway that is short of cores: the calls that its gate lets in queue for them.

use std::{ops::RangeFrom, time::Duration};

use tally_api::{Call, Cause};
use tally_gateway_machine::{Client, Kind, Queue};
use tally_protocol::{Hash, Intent, Output, Tag};

use crate::world::{MS, Phone, World};

const STEP_MS: u64 = 10;
/// The cores carry this many transactions, or three times as many reads.
const JOBS_A_STEP: usize = 10;

struct Narrow {
    world: World,
    accounts: RangeFrom<u32>,
    /// In small reads: the work that was let in so far, and what is left of it.
    work: u64,
    queue: u64,
    longest_wait: Duration,
}

fn paying(world: &World, intent: &Intent) -> Intent {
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
        Self {
            world: World::new(),
            accounts: 1..,
            work: 0,
            queue: 0,
            longest_wait: Duration::ZERO,
        }
    }

    /// Payments at four times the limit, for so long.
    fn overloaded(ms: u64) -> Self {
        let mut it = Self::new();
        (0..ms / STEP_MS).for_each(|_| _ = it.flood());
        it
    }

    /// It pays nobody.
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

    fn flood(&mut self) -> Vec<Phone> {
        let phones = self.send(4 * JOBS_A_STEP, Self::payment);
        self.step();
        phones
    }

    /// A payment that is refused, with its call.
    fn refused_payment(&mut self) -> (Intent, Phone) {
        let mut tries = std::iter::repeat_with(|| {
            let payment = self.payment();
            (payment.clone(), self.world.prove(&payment))
        });
        tries.find(|it| !it.1.waits()).unwrap()
    }

    fn served(&self, kind: Kind) -> u64 {
        self.world.figures().calls[kind as usize].served
    }

    fn calls(&self, kind: Kind) -> u64 {
        self.served(kind) + self.world.figures().calls[kind as usize].shed
    }

    fn step(&mut self) {
        let weight = |kind| match kind {
            Kind::Payments | Kind::Retries | Kind::Claims => 3,
            Kind::Bulk => 230,
            _ => 1,
        };
        let work = Kind::ALL
            .map(|it| weight(it) * self.served(it))
            .iter()
            .sum();
        let (came, carried) = (
            work - std::mem::replace(&mut self.work, work),
            3 * JOBS_A_STEP as u64,
        );
        self.queue = (self.queue + came).saturating_sub(carried);
        let wait = MS * (self.queue * STEP_MS / carried) as u32;
        self.longest_wait = self.longest_wait.max(wait);
        self.world.gateway.gate().waited(Queue::Table, wait);
        self.world.run(STEP_MS);
    }

    /// Long enough for the gate to have closed, and the queue from before to have gone.
    fn settle(&mut self, mut load: impl FnMut(&mut Self)) {
        for _ in 0..1200 {
            load(self);
            self.step();
        }
        self.longest_wait = Duration::ZERO;
    }
}

#[test]
fn at_four_times_the_limit_the_cores_stay_busy_and_their_queue_short() {
    let mut it = Narrow::overloaded(12_000);
    let before = it.served(Kind::Payments);
    it.longest_wait = Duration::ZERO;
    (0..500).for_each(|_| _ = it.flood());
    let served = it.served(Kind::Payments) - before;
    assert!(served >= 4500, "{served} of 5,000");
    assert!(it.longest_wait < 300 * MS, "{:?}", it.longest_wait);
}

#[test]
fn a_sudden_rise_that_fits_a_burst_and_a_host_that_stutters_refuse_nothing() {
    let (mut it, mut phones) = (Narrow::new(), Vec::new());
    for step in 0..900 {
        let count = match step {
            ..300 => usize::from(step % 20 == 0),
            600 => 30 * JOBS_A_STEP,
            601..700 => 0,
            _ => JOBS_A_STEP,
        };
        phones.extend(it.send(count, Narrow::payment));
        if step % 9 == 0 {
            it.world.gateway.gate().waited(Queue::Table, 80 * MS);
        }
        it.step();
    }
    assert_eq!(refused(&phones), 0);
}

#[test]
fn a_refusal_starts_no_watch_and_makes_no_work_for_a_replica_or_the_pool() {
    let mut it = Narrow::overloaded(3000);
    let (watched, reads) = (it.world.figures().accounts, it.world.reads());
    let (served, jobs) = (it.served(Kind::Payments), it.world.pool.jobs_sent);
    let phones = it.send(5000, Narrow::payment);
    it.world.run(50);
    let let_in = (it.served(Kind::Payments) - served) as usize;
    assert!(refused(&phones) > 4900 && refused(&phones) + let_in == 5000);
    assert_eq!(it.world.figures().accounts, watched + let_in);
    assert!(it.world.reads() == reads && it.world.pool.jobs_sent <= jobs + let_in);

    let (payment, _) = it.refused_payment();
    let watched = it.world.figures().accounts;
    let asker = it.world.await_outcome(&payment, 0);
    it.world.run(50);
    assert!(asker.is_pending() && it.world.figures().accounts <= watched);
}

/// Payments take three fifths of the cores. Returns the last step in which one was refused.
fn payments_beside_a_flood() -> Option<usize> {
    let mut it = Narrow::new();
    let (paid, mut reads, mut last_refused) = (it.payment(), Vec::new(), None);
    it.world.commit_elsewhere(&paid);
    it.world.run(200);
    for step in 0..600 {
        reads.extend(it.read(100));
        (0..100).for_each(|_| _ = it.world.prove(&paid));
        let payments = it.send(6, Narrow::payment);
        it.step();
        last_refused = (refused(&payments) > 0).then_some(step).or(last_refused);
    }
    let answered = reads.iter().filter(|it| !it.waits() && it.reply().is_ok());
    assert!(answered.count() >= 600 * 3 && refused(&reads) > reads.len() / 2);
    last_refused
}

#[test]
fn a_flood_of_reads_and_resends_on_their_own_connection_refuses_no_payment() {
    assert_eq!(payments_beside_a_flood(), None);
}

/// The flood ends in step 300. Returns how many of the flooder's reads got in, in each second.
fn reads_beside_a_flooding_reader(steps: usize) -> Vec<usize> {
    let (mut it, mut let_in) = (Narrow::new(), vec![0; steps / 100]);
    for step in 0..steps {
        it.world.client = Client::Connection(71);
        let count = if step < 300 { 300 } else { 20 };
        let_in[step / 100] += count - refused(&it.read(count));
        it.world.client = Client::Connection(72);
        assert_eq!(refused(&it.read(3)), 0, "gate-1: in step {step}");
        it.step();
    }
    let_in
}

#[test]
fn a_modest_reader_gets_in_beside_one_who_floods() {
    let let_in = reads_beside_a_flooding_reader(300);
    // The cores have room for 2,700 of the flooder's in a second.
    assert!((2000..3500).contains(&let_in[2]), "{let_in:?}");
}

/// The known issue gate-1.
#[test]
#[should_panic(expected = "gate-1")]
fn a_reader_who_has_flooded_gets_in_two_seconds_after_it_has_become_modest() {
    assert_eq!(reads_beside_a_flooding_reader(600)[5], 2000, "gate-1");
}

#[test]
fn a_cold_phone_and_a_modest_connection_get_in_beside_a_back_end_that_floods() {
    let mut it = Narrow::overloaded(12_000);
    for step in 0..300 {
        it.world.client = [Client::Datagram(step), Client::Connection(2)][step as usize % 2];
        assert_eq!(refused(&it.send(1, Narrow::payment)), 0);
        it.world.client = Client::Connection(1);
        it.flood();
    }
}

#[test]
fn claims_keep_their_share_and_a_cancel_and_one_that_a_payment_waits_for_go_as_payments() {
    let mut it = Narrow::new();
    let load = |it: &mut Narrow| _ = [Narrow::payment, Narrow::claim].map(|kind| it.send(15, kind));
    it.settle(load);
    let before = [Kind::Payments, Kind::Claims].map(|kind| it.served(kind));
    it.settle(load);
    let payments = it.served(Kind::Payments) - before[0];
    let claims = it.served(Kind::Claims) - before[1];
    assert!(
        payments > 10_000 && (18..=22).contains(&(payments / claims)),
        "{payments}, {claims}"
    );

    let (below, claims) = (it.claim(), it.calls(Kind::Claims));
    let payment = paying(&it.world, &it.world.child(&below));
    it.world.client = Client::Connection(2);
    let [payer, _] = [&payment, &below].map(|intent| it.world.prove(intent));
    let cancelled = it.payment();
    it.world.prove(&cancelled);
    it.world
        .prove(&it.world.changed(&cancelled, |it| it.outputs.clear()));
    assert_eq!(it.calls(Kind::Claims), claims);
    it.world.run(1000);
    it.world.receipt(&payer, &payment);
}

/// Returns the last step in which a read or a payment was refused.
fn last_refusal_beside_claims() -> Option<usize> {
    let (mut it, mut last_refused) = (Narrow::new(), None);
    for step in 0..800 {
        it.send(20, Narrow::claim);
        let phones = [it.send(3, Narrow::payment), it.read(6)].concat();
        it.step();
        last_refused = (refused(&phones) > 0).then_some(step).or(last_refused);
    }
    assert!(it.world.figures().is_shedding);
    last_refused
}

#[test]
fn claims_refuse_no_read_and_no_payment_once_their_first_queue_has_gone() {
    assert!(last_refusal_beside_claims() < Some(300));
}

/// The known issue gate-1.
#[test]
#[should_panic(expected = "gate-1")]
fn the_claims_that_an_overload_leaves_behind_refuse_no_read_and_no_payment() {
    assert_eq!(last_refusal_beside_claims(), None, "gate-1");
}

#[test]
fn a_payroll_refuses_no_small_payment() {
    let mut it = Narrow::new();
    let output = Output {
        commitment: Hash([1; 32]),
        tag: Tag([0; 8]),
        sealed: vec![0; 180],
    };
    for step in 0..600 {
        if step % 4 == 0 {
            let payroll = it.claim();
            it.world
                .prove(&(it.world).changed(&payroll, |it| it.outputs = vec![output.clone(); 1024]));
        }
        assert_eq!(refused(&it.send(2, Narrow::payment)), 0);
        it.step();
    }
    assert!(
        (40..110).contains(&it.served(Kind::Bulk)),
        "{}",
        it.served(Kind::Bulk)
    );
}

/// The load is twice the limit until step 400. Returns the last step in which a new payment was refused.
fn last_refusal_beside_callers_who_ignore_every_pause() -> usize {
    let (mut it, mut open, mut last_refused) = (Narrow::new(), Vec::<Intent>::new(), 0);
    for step in 0..700 {
        let taps = Vec::from_iter((0..if step < 400 { 20 } else { 4 }).map(|_| it.payment()));
        open.retain(|intent| !it.world.prove(intent).waits());
        let waiting = open.len();
        open.extend(taps.into_iter().filter(|tap| !it.world.prove(tap).waits()));
        last_refused = if open.len() > waiting {
            step
        } else {
            last_refused
        };
        it.step();
        let served = it.served(Kind::Payments) + it.served(Kind::Retries);
        assert!(
            step != 550 || served as usize >= 550 * JOBS_A_STEP,
            "{served}"
        );
    }
    last_refused
}

/// The known issue gate-1.
#[test]
#[should_panic(expected = "gate-1")]
fn callers_who_ignore_every_pause_refuse_no_new_payment_a_second_after_the_load_has_fallen() {
    let last_refused = last_refusal_beside_callers_who_ignore_every_pause();
    assert!(last_refused < 500, "gate-1: refused in step {last_refused}");
}

#[test]
fn a_pause_follows_the_overload() {
    let longest_after = |ms| {
        let mut it = Narrow::overloaded(ms);
        let phones = Vec::from_iter((0..20).flat_map(|_| it.flood()));
        let refusals = phones.iter().filter(|it| !it.waits());
        refusals
            .map(|it| it.reply().unwrap_err().retry_after())
            .max()
            .unwrap()
    };
    let [short, long] = [600, 12_000].map(longest_after);
    assert!(
        short < 2000 * MS && (25_000 * MS..=30_000 * MS).contains(&long),
        "{short:?}, {long:?}"
    );
}

#[test]
fn a_refused_datagram_is_not_sent_to_a_session_and_a_proved_one_not_to_the_pool() {
    let mut it = Narrow::overloaded(2000);
    it.world.client = Client::Datagram(7);
    let phones = [it.refused_payment().1, it.read(1000).pop().unwrap()];
    for refusal in phones.iter().map(|it| it.reply().unwrap_err()) {
        assert_eq!(
            (refusal.cause(), refusal.is_queued),
            (Cause::PoolFull, false)
        );
    }
    let own = it.payment();
    assert_eq!(it.world.submit(&own).cause(), Cause::Overloaded);
}

#[test]
fn a_wallet_whose_payment_was_refused_reads_its_account_ahead_of_a_flood() {
    let mut it = Narrow::overloaded(2000);
    let (payment, _) = it.refused_payment();
    assert!(refused(&it.read(5000)) > 4500);
    let reader = it.world.call(Call::Account(payment.account()));
    it.step();
    assert!(reader.reply().is_ok());
}

#[test]
fn a_refused_payment_that_is_built_anew_is_still_a_retry_and_its_payers_next_one_is_not() {
    let mut it = Narrow::overloaded(2000);
    let (shed, _) = it.refused_payment();
    let rebuilt = it.world.changed(&shed, |it| {
        it.deadline -= 1;
        it.outputs[0].commitment = it.old_commitment;
    });
    let to_another = (it.world).changed(&rebuilt, |it| it.outputs[0].tag = Tag([1; 8]));
    let mut retries_after = |intent| {
        it.world.prove(intent);
        it.calls(Kind::Retries)
    };
    assert_eq!([&rebuilt, &to_another].map(&mut retries_after), [1, 1]);
}
