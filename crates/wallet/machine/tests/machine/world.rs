//! Devices around one chain, with a clock that moves a block at a time.

use std::{
    ops::{Deref, DerefMut},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tally_api::{Answer, Call, Cause, Refusal, Request, Response};
use tally_kernel::{Address, SignedIntent};
use tally_protocol::{Directive, Genesis, Hash, HeaderChecker, NeverReason, Outcome, VERSION};
use tally_wallet_machine::{
    Action, CallId, Change, DeviceJob, Event, Failure, Key, Keys, Order, Output, Payment, Time,
    Wallet,
};

use crate::{
    chain::{Chain, FUNDED, seed},
    store::Store,
};

pub const BLOCK: Duration = Duration::from_millis(125);
pub const SECOND: Duration = Duration::from_secs(1);
pub const GIVE_UP: Duration = Duration::from_secs(120);

/// What the network does with one call.
pub enum Fate {
    Deliver,
    /// The server gets it, and the connection breaks before the reply.
    LoseReply,
    /// Nothing arrives and nothing is said.
    Swallow,
    /// The server gets it at once, and the answer takes this long to arrive.
    Late(Duration),
    Reply(Box<Result<Response, Refusal>>),
    /// A false "never", with a true header.
    Never(NeverReason),
    /// The gateway says that it holds the job, and does not.
    Accepted(Duration),
}

impl Fate {
    pub fn refuse(refusal: Refusal) -> Self {
        Self::Reply(Box::new(Err(refusal)))
    }
}

pub struct Device {
    pub wallet: Wallet,
    pub events: Vec<Event>,
    pub sent: Vec<(Time, Call)>,
    /// Whether each `Prove` among them said that it is a void.
    pub marks: Vec<bool>,
    /// How many of those came with a sound pass for its newest attempt.
    pub passes: usize,
    /// The `order_keys` of each attempt.
    pub order_keys: Vec<u64>,
    pub network: Box<dyn FnMut(&Call) -> Fate>,
    /// What its proofs really take.
    pub proof_time: Duration,
    /// How far its clock is ahead of the world's, in ms.
    pub skew_ms: i64,
    pub store: Store,
    genesis: Genesis,
    out: Vec<CallId>,
    proving: Vec<(Time, Arc<DeviceJob>)>,
    /// With when each was sent, and how long its answer takes.
    waiting: Vec<(CallId, Request, Time, Duration)>,
    on_the_way: Vec<(Time, CallId, Result<Response, Refusal>)>,
    /// The test has given the wallet an input since it was last polled.
    touched: bool,
}

impl Deref for Device {
    type Target = Wallet;

    fn deref(&self) -> &Wallet {
        &self.wallet
    }
}

impl DerefMut for Device {
    fn deref_mut(&mut self) -> &mut Wallet {
        self.touched = true;
        &mut self.wallet
    }
}

pub fn key(text: &str) -> Key {
    Key::new(text).unwrap()
}

pub fn is_attempt(call: &Call) -> bool {
    matches!(call, Call::Prove { .. } | Call::Submit { .. })
}

impl Device {
    pub fn new(genesis: &Genesis, wallet: Wallet) -> Self {
        Self {
            store: Store::new(wallet.saved()),
            genesis: genesis.clone(),
            out: Vec::new(),
            wallet,
            events: Vec::new(),
            sent: Vec::new(),
            marks: Vec::new(),
            order_keys: Vec::new(),
            passes: 0,
            network: Box::new(|_| Fate::Deliver),
            proof_time: Duration::ZERO,
            skew_ms: 0,
            proving: Vec::new(),
            waiting: Vec::new(),
            on_the_way: Vec::new(),
            touched: true,
        }
    }

    /// The same device after a crash.
    pub fn restarted(&self) -> Self {
        Self {
            store: self.store.clone(),
            skew_ms: self.skew_ms,
            ..Self::new(
                &self.genesis,
                Wallet::load(&self.genesis, self.store.saved()),
            )
        }
    }

    pub fn clock(&self, now: Time) -> Time {
        Time::from_millis(
            (now.as_millis() as u64)
                .checked_add_signed(self.skew_ms)
                .unwrap(),
        )
    }

    /// Every call that is out is lost, and the wallet is told.
    pub fn break_connection(&mut self, now: Time) {
        (self.waiting, self.on_the_way) = Default::default();
        let now = self.clock(now);
        for call in std::mem::take(&mut self.out) {
            self.handle_lost(now, call);
        }
    }

    pub fn calls(&self) -> Vec<&Call> {
        self.sent.iter().map(|(_, call)| call).collect()
    }

    pub fn submissions(&self) -> usize {
        self.sent
            .iter()
            .filter(|(_, call)| is_attempt(call))
            .count()
    }

    /// Gives the first `count` attempts this fate, and delivers everything else.
    pub fn spoil_attempts(&mut self, mut count: usize, fate: impl Fn() -> Fate + 'static) {
        self.network = Box::new(move |call| {
            if is_attempt(call) && count > 0 {
                count -= 1;
                return fate();
            }
            Fate::Deliver
        });
    }

    /// The one answer that the order has had, if any: its note, or why it failed.
    pub fn outcome(&self, name: &str) -> Option<Result<Option<Hash>, Failure>> {
        let mut answers = self.events.iter().filter_map(|event| match event {
            Event::Committed { key, note, .. } if key.as_str() == name => Some(Ok(*note)),
            Event::Failed { key, failure } if key.as_str() == name => Some(Err(*failure)),
            _ => None,
        });
        let answer = answers.next();
        assert!(answers.next().is_none(), "{name} was answered twice");
        answer
    }

    pub fn note(&self, name: &str) -> Hash {
        self.outcome(name).unwrap().unwrap().unwrap()
    }

    pub fn attempts(&self) -> Vec<&Arc<SignedIntent>> {
        let attempts = self.events.iter().filter_map(|event| match event {
            Event::Submitted { transaction, .. } => Some(transaction),
            _ => None,
        });
        attempts.collect()
    }

    pub fn count(&self, wanted: impl Fn(&Event) -> bool) -> usize {
        self.events.iter().filter(|event| wanted(event)).count()
    }
}

pub struct World {
    pub chain: Chain,
    pub now: Time,
    pub headers: HeaderChecker,
    rng: ChaCha8Rng,
}

impl World {
    pub fn new() -> Self {
        Self::of_version(VERSION)
    }

    pub fn seeded(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            ..Self::new()
        }
    }

    pub fn of_version(version: u8) -> Self {
        let chain = Chain::new(version);
        Self {
            headers: HeaderChecker::new(chain.keyring()),
            chain,
            now: Time::from_secs(1_000_000),
            rng: ChaCha8Rng::seed_from_u64(0),
        }
    }

    pub fn keys(&self, number: u8) -> Keys {
        Keys::new(&seed(number), &self.chain.genesis().network())
    }

    pub fn device(&self, number: u8) -> Device {
        Device::new(
            self.chain.genesis(),
            match number {
                ..FUNDED => Wallet::funded(self.keys(number), self.chain.genesis()),
                _ => Wallet::new(self.keys(number)),
            },
        )
    }

    pub fn restore(&mut self, number: u8) -> Device {
        let mut device = Device::new(self.chain.genesis(), Wallet::new(self.keys(number)));
        device.lend_seed(&seed(number)).unwrap();
        device.sync();
        self.finish(&mut [&mut device]);
        device
    }

    pub fn order_until(&self, device: &mut Device, name: &str, action: Action, give_up: Duration) {
        let order = Order {
            key: key(name),
            action,
            give_up_at: device.clock(self.now) + give_up,
        };
        device.order(&self.chain.keyring(), order).unwrap();
    }

    pub fn order(&self, device: &mut Device, name: &str, action: Action) {
        self.order_until(device, name, action, GIVE_UP);
    }

    pub fn tap(&self, device: &mut Device, name: &str, to: Address, amount: u64) {
        self.order(device, name, Action::Pay(Payment::new(to, amount)));
    }

    pub fn tap_reclaimable(&self, device: &mut Device, name: &str, to: Address, after: u64) {
        let payment = Payment {
            reclaim_after: Some(after),
            ..Payment::new(to, 10)
        };
        self.order(device, name, Action::Pay(payment));
    }

    pub fn pay(&mut self, device: &mut Device, name: &str, to: Address, amount: u64) -> Hash {
        self.tap(device, name, to, amount);
        self.finish(&mut [&mut *device]);
        device.note(name)
    }

    /// Runs until no device is busy.
    pub fn finish(&mut self, devices: &mut [&mut Device]) {
        for _ in 0..3000 {
            devices.iter_mut().for_each(|device| self.exchange(device));
            if devices.iter().all(|device| !device.is_busy()) {
                return;
            }
            self.close(1);
        }
        panic!("a wallet never finished");
    }

    pub fn run(&mut self, blocks: usize, devices: &mut [&mut Device]) {
        for _ in 0..blocks {
            devices.iter_mut().for_each(|device| self.exchange(device));
            self.close(1);
        }
        devices.iter_mut().for_each(|device| self.exchange(device));
    }

    pub fn close(&mut self, blocks: usize) {
        for _ in 0..blocks {
            self.pass(self.chain.interval);
        }
    }

    /// Every replica is restored to `height`, and the chain goes on for some blocks.
    pub fn lose_blocks(&mut self, height: u64, (announced, blocks): (bool, usize)) {
        let clock_ms = self.chain.tip().clock_ms;
        // A resume orders the lost amendments again.
        let rulebook = self.chain.rulebook.clone();
        self.chain.lose_blocks_after(height);
        self.chain.rulebook = rulebook;
        let lost = Duration::from_millis(clock_ms - self.chain.tip().clock_ms);
        let directive = announced.then_some(Directive::Restored { time_ms: clock_ms });
        self.chain.close(lost + 10 * SECOND, directive);
        self.now += 10 * SECOND;
        self.close(blocks);
    }

    /// One block that takes this long.
    pub fn pass(&mut self, time: Duration) {
        self.chain.close(time, None);
        self.now += time;
    }

    /// Passes messages until the device waits for a block or a timer. A device with no message
    /// is polled only at the time that it asked for.
    pub fn exchange(&mut self, device: &mut Device) {
        let now = device.clock(self.now);
        let woken = device.wake_at().is_some_and(|at| at <= now);
        let mut poll = std::mem::take(&mut device.touched) || woken;
        for _ in 0..10_000 {
            if poll {
                while let Some(output) =
                    device.wallet.poll_output(now, &self.headers, &mut self.rng)
                {
                    self.act(device, output);
                }
            }
            device.waiting.retain(|(call, request, sent_at, delay)| {
                let reply = self.chain.reply(request, self.now - *sent_at);
                let reply = reply.map(|reply| (self.now + *delay, *call, reply));
                reply.map(|it| device.on_the_way.push(it)).is_none()
            });
            let is_due = |at: &Time| *at <= self.now;
            if let Some(index) = device.proving.iter().position(|it| is_due(&it.0)) {
                let (_, job) = device.proving.remove(index);
                job.execute(&self.chain.keyring()).unwrap();
                device.wallet.handle_proof(job.id(), Some(Bytes::new()));
            } else if let Some(index) = device.on_the_way.iter().position(|it| is_due(&it.0)) {
                let (_, call, reply) = device.on_the_way.remove(index);
                device.wallet.handle_reply(now, &self.headers, call, reply);
            } else {
                return;
            }
            poll = true;
        }
        let last = device
            .sent
            .iter()
            .rev()
            .take(4)
            .map(|(_, call)| format!("{:.60}", format!("{call:?}")));
        panic!(
            "the wallet asks without end: {:?}",
            last.collect::<Vec<_>>()
        );
    }

    fn act(&mut self, device: &mut Device, output: Output) {
        // The saved progress will not do: a step saves its failures first.
        if let Output::Save(Change::Failed(_, failure))
        | Output::Event(Event::Failed { failure, .. }) = &output
            && *failure == Failure::Unfunded
        {
            let is_open = device.progress().state.is_some_and(|it| !it.is_unopened());
            assert!(!is_open, "it could have voided the key");
        }
        match output {
            Output::Save(change) => device.store.apply(change),
            Output::Event(event) => device.events.push(event),
            Output::Prove(job) => device.proving.push((self.now + device.proof_time, job)),
            Output::Send { call, request } => self.send(device, call, request),
        }
    }

    fn send(&mut self, device: &mut Device, call: CallId, request: Request) {
        let is_probe = request == Call::TIP.at_least(0);
        let seen = device.progress().seen.height;
        assert!(
            request.min_height == seen || is_probe,
            "a read went backward"
        );
        device.sent.push((self.now, request.call.clone()));
        device.out.push(call);
        if let (Some(pass), Some(attempt)) = (&request.pass, device.attempts().last()) {
            let network = self.headers.genesis().network();
            device.passes += usize::from(pass.is_for(&network, &attempt.intent));
        }
        let mut fate = (device.network)(&request.call);
        device.marks.extend(request.is_void);
        device.order_keys.extend(request.order_keys);
        if let (Some(true), Some(pause)) = (request.is_void, self.chain.full_pool) {
            fate = Fate::refuse(Refusal::new(Cause::PoolFull, "full").with_retry_after(pause));
        }
        let (height, tip) = (self.chain.tip().height, || self.chain.signed_tip().into());
        let mut say = |outcome| {
            let answer = Answer::Outcome(outcome);
            device
                .on_the_way
                .push((self.now, call, Ok(Response::new(height, answer))));
        };
        let delay = match fate {
            Fate::Deliver => Duration::ZERO,
            Fate::Late(delay) => delay,
            Fate::LoseReply => {
                self.chain.receive(&request.call);
                return device.wallet.handle_lost(device.clock(self.now), call);
            }
            Fate::Swallow => return,
            Fate::Reply(reply) => return device.on_the_way.push((self.now, call, *reply)),
            Fate::Never(reason) => return say(Outcome::Never { reason, tip: tip() }),
            Fate::Accepted(wait) => {
                let expected_wait_ms = wait.as_millis() as u32;
                return say(Outcome::Accepted {
                    expected_wait_ms,
                    tip: tip(),
                });
            }
        };
        self.chain.receive(&request.call);
        device.waiting.push((call, request, self.now, delay));
    }

    pub fn notes_made(&self) -> u64 {
        self.chain.tip().next_position()
    }
}
