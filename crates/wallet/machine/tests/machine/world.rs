//! Devices around one chain, with a clock that moves a block at a time.

use std::{
    ops::{Deref, DerefMut},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tally_api::{Answer, Call, Refusal, Response};
use tally_kernel::{Address, Transaction, execute};
use tally_protocol::{Hash, HeaderChecker, Never, NeverReason, Outcome};
use tally_wallet_machine::{
    Action, CallId, Event, Failure, Key, Keys, Order, Output, Payment, Time, Wallet,
};

use crate::chain::{Chain, FUNDED, seed};

pub const BLOCK: Duration = Duration::from_millis(250);
const GIVE_UP: Duration = Duration::from_secs(120);

/// What the network does with one call.
pub enum Fate {
    Deliver,
    /// The server gets it, and the connection breaks before the reply.
    LoseReply,
    /// Nothing arrives and nothing is said.
    Swallow,
    /// A read is answered at once, and the answer takes this long to arrive.
    Late(Duration),
    Reply(Box<Result<Response, Refusal>>),
}

impl Fate {
    pub fn refuse(refusal: Refusal) -> Self {
        Self::Reply(Box::new(Err(refusal)))
    }

    pub fn never(reason: NeverReason) -> Self {
        let height = u64::MAX;
        let answer = Answer::Outcome(Outcome::Never(Never { height, reason }));
        Self::Reply(Box::new(Ok(Response { height, answer })))
    }
}

pub struct Device {
    pub wallet: Wallet,
    pub events: Vec<Event>,
    pub sent: Vec<(Time, Call)>,
    pub network: Box<dyn FnMut(&Call) -> Fate>,
    /// The test, not the world, says when a proof on the device is done.
    pub slow_prover: bool,
    waiting: Vec<(CallId, Call)>,
    on_the_way: Vec<(Time, CallId, Response)>,
    highest_sent: u64,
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
    pub fn new(wallet: Wallet) -> Self {
        Self {
            wallet,
            events: Vec::new(),
            sent: Vec::new(),
            network: Box::new(|_| Fate::Deliver),
            slow_prover: false,
            waiting: Vec::new(),
            on_the_way: Vec::new(),
            highest_sent: 0,
            touched: true,
        }
    }

    /// The same device after a crash.
    pub fn restarted(&self) -> Self {
        Self::new(Wallet::load(self.saved()))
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

    pub fn attempts(&self) -> Vec<&Arc<Transaction>> {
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
        let chain = Chain::new();
        Self {
            headers: HeaderChecker::new(chain.genesis().clone()),
            chain,
            now: Time::from_secs(1000),
            rng: ChaCha8Rng::seed_from_u64(0),
        }
    }

    pub fn keys(&self, number: u8) -> Keys {
        Keys::new(&seed(number), &self.chain.genesis().network())
    }

    pub fn device(&self, number: u8) -> Device {
        Device::new(match number {
            ..FUNDED => Wallet::funded(self.keys(number), self.chain.genesis()),
            _ => Wallet::new(self.keys(number)),
        })
    }

    pub fn restore(&mut self, number: u8) -> Device {
        let mut device = Device::new(Wallet::new(self.keys(number)));
        device.lend_seed(&seed(number)).unwrap();
        device.sync();
        self.finish(&mut [&mut device]);
        device
    }

    pub fn order_until(&self, device: &mut Device, name: &str, action: Action, give_up: Duration) {
        let order = Order {
            key: key(name),
            action,
            give_up_at: self.now + give_up,
        };
        device.order(self.chain.genesis(), order).unwrap();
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
        for _ in 0..1000 {
            devices.iter_mut().for_each(|device| self.exchange(device));
            if devices.iter().all(|device| !device.is_busy()) {
                return;
            }
            self.seal(1);
        }
        panic!("a wallet never finished");
    }

    pub fn run(&mut self, blocks: usize, devices: &mut [&mut Device]) {
        for _ in 0..blocks {
            devices.iter_mut().for_each(|device| self.exchange(device));
            self.seal(1);
        }
        devices.iter_mut().for_each(|device| self.exchange(device));
    }

    pub fn seal(&mut self, blocks: usize) {
        for _ in 0..blocks {
            self.chain.seal();
            self.now += BLOCK;
        }
    }

    /// Passes messages until the device waits for a block or a timer. A device with no message
    /// is polled only at the time that it asked for.
    pub fn exchange(&mut self, device: &mut Device) {
        let arrived = device.on_the_way.extract_if(.., |it| it.0 <= self.now);
        for (_, call, response) in arrived.collect::<Vec<_>>() {
            device.handle_reply(self.now, &self.headers, call, Ok(response));
        }
        let woken = device.wake_at().is_some_and(|at| at <= self.now);
        let mut poll = std::mem::take(&mut device.touched) || woken;
        for _ in 0..10_000 {
            while poll
                && let Some(output) =
                    device
                        .wallet
                        .poll_output(self.now, &self.headers, &mut self.rng)
            {
                self.act(device, output);
            }
            let ready = |(index, (_, call)): (usize, &(CallId, Call))| {
                Some((index, self.chain.answer(call)?))
            };
            let Some((index, response)) = device.waiting.iter().enumerate().find_map(ready) else {
                return;
            };
            let (call, _) = device.waiting.remove(index);
            device
                .wallet
                .handle_reply(self.now, &self.headers, call, Ok(response));
            poll = true;
        }
        panic!("the wallet asks without end");
    }

    fn act(&mut self, device: &mut Device, output: Output) {
        match output {
            Output::Save(_) => {}
            Output::Event(event) => device.events.push(event),
            Output::Prove(_) if device.slow_prover => {}
            Output::Prove(transaction) => {
                let Transaction { intent, witness } = &*transaction;
                execute(self.chain.genesis(), intent, witness).unwrap();
                device
                    .wallet
                    .handle_proof(self.now, intent.id(), Some(Bytes::new()));
            }
            Output::Send { call, request } => {
                assert!(
                    request.min_height >= device.highest_sent,
                    "a read went backward"
                );
                device.highest_sent = request.min_height;
                device.sent.push((self.now, request.call.clone()));
                match (device.network)(&request.call) {
                    Fate::Deliver => {
                        self.chain.receive(&request.call);
                        device.waiting.push((call, request.call));
                    }
                    Fate::LoseReply => {
                        self.chain.receive(&request.call);
                        device.wallet.handle_lost(self.now, call);
                    }
                    Fate::Swallow => {}
                    Fate::Late(delay) => {
                        let response = self.chain.answer(&request.call).unwrap();
                        device.on_the_way.push((self.now + delay, call, response));
                    }
                    Fate::Reply(reply) => {
                        device
                            .wallet
                            .handle_reply(self.now, &self.headers, call, *reply)
                    }
                }
            }
        }
    }

    pub fn notes_made(&self) -> u64 {
        self.chain.tip().next_position()
    }
}
