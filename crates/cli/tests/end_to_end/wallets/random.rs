//! Two wallet files of one account pay, try again and cancel the same keys at random, with and
//! without a signal, are closed at any moment, and live through losses of blocks.
//! Each answer is held against what the ledger has in the end.

use std::{net::UdpSocket, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tally_node::ClientFile;
use tally_protocol::IntentId;
use tally_wallet::{Action, Book, Error, Fate, Key, OpenWallet, Options, Payment, Store, Terms};
use tokio::time::timeout;

use super::{Person, Town};
use crate::harness::eventually;

const KEYS: usize = 20;
const STEPS_A_KEY: usize = 5;

/// What the user has been told of one key.
#[derive(Debug, Default)]
struct Told {
    /// A new try has been begun since the last cancel that succeeded.
    is_tried_again: bool,
    /// It was called failed or cancelled, and no try is left that this does not cover.
    is_dead: bool,
    paid_in: Vec<IntentId>,
}

async fn open(device: &Person, network: ClientFile, options: Options) -> OpenWallet {
    Store::open(&device.file, None)
        .unwrap()
        .set_network(&network)
        .unwrap();
    OpenWallet::open(&device.file, options).await.unwrap()
}

#[tokio::test]
async fn no_answer_of_either_of_two_devices_is_taken_back() {
    let (town, issuer) = Town::start().await;
    let (phone, shop) = (
        town.funded(&issuer, "phone", 1000).await,
        town.person("shop").await,
    );
    let devices = [town.restore("tablet", &phone).await, phone];
    let action = Action::Pay(Payment::new(shop.address.parse().unwrap(), 1));
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (mut rng, mut answers) = (StdRng::seed_from_u64(1), Vec::new());
    for number in 0..KEYS {
        let (key, mut told) = (Key::from(number as u64), Told::default());
        // Most keys begin with a failure, of which both devices know.
        if number % 4 > 0 {
            let hasty = Options {
                give_up_after: Duration::ZERO,
                ..Options::default()
            };
            for device in &devices {
                let wallet = open(device, town.network.client_file(), hasty.clone()).await;
                let failed = wallet.order(key.clone(), action.clone()).await;
                assert!(matches!(failed, Err(Error::Failed(..))), "{failed:?}");
                wallet.close().await;
            }
        }
        for _ in 0..STEPS_A_KEY {
            let (device, step) = (&devices[rng.random_range(0..2)], rng.random_range(0..5));
            let cancels = step >= 3;
            // Most payments are given with no signal, so that there is something to cancel.
            let is_offline = rng.random_bool(if cancels { 0.2 } else { 0.75 });
            let (mut network, mut options) = (town.network.client_file(), Options::default());
            if is_offline {
                network
                    .gateways
                    .fill(silent.local_addr().unwrap().to_string());
                options.patience = Duration::ZERO;
            }
            let wallet = open(device, network, options).await;
            let limit = match !is_offline && rng.random_bool(0.25) {
                true => Duration::from_millis(rng.random_range(0..50)),
                false => Duration::MAX,
            };
            let terms = Terms {
                retry_failed: matches!(step, 1 | 2),
                ..Terms::default()
            };
            if terms.retry_failed {
                (told.is_tried_again, told.is_dead) = (true, false);
            }
            let call = async {
                match cancels {
                    true => wallet.cancel(key.clone()).await.map(|()| None),
                    false => (wallet.order_on(terms, key.clone(), action.clone()).await).map(Some),
                }
            };
            let answer = timeout(limit, call).await;
            let is_denied = matches!(answer, Ok(Ok(None) | Err(Error::Failed(..))));
            assert!(!is_denied || told.paid_in.is_empty(), "{key}: {told:?}");
            match answer {
                Ok(Ok(Some(commit))) => told.paid_in.push(commit.transaction),
                Ok(Err(Error::TooLate(_, commit))) => told.paid_in.push(commit.transaction),
                Ok(Ok(None)) => (told.is_tried_again, told.is_dead) = (false, true),
                Ok(Err(Error::Failed(..))) => told.is_dead |= !told.is_tried_again,
                Ok(Err(Error::NoSuchOrder(_) | Error::Unknown(..))) | Err(_) => {}
                Ok(Err(Error::Unreachable(_))) if cancels && is_offline => {}
                Ok(Err(other)) => panic!("{other}"),
            }
            wallet.close().await;
        }
        // Whatever is unfinished gets its chance.
        for device in &devices {
            let (wallet, key) = (
                open(device, town.network.client_file(), Options::default()).await,
                key.clone(),
            );
            let stored = Book::open(&device.file).unwrap().fate(&key).unwrap();
            if matches!(stored, Some(Fate::Pending { .. })) {
                let ended = wallet.order(key, action.clone()).await;
                assert!(matches!(ended, Ok(_) | Err(Error::Failed(..))), "{ended:?}");
            }
            wallet.close().await;
        }
        answers.push((key, told));
    }

    let ledger = Book::open(&town.restore("later", &devices[0]).await.file).unwrap();
    let mut paid = 0;
    for (key, told) in &answers {
        let paid_in = match ledger.fate(key).unwrap() {
            Some(Fate::Committed(commit)) => Some(commit.transaction),
            _ => None,
        };
        assert!(!(told.is_dead && paid_in.is_some()), "{key}: {told:?}");
        assert!(
            told.paid_in.iter().all(|it| Some(*it) == paid_in),
            "{key}: {told:?}"
        );
        paid += u64::from(paid_in.is_some());
    }
    assert_eq!(shop.money().await, [0, paid, 0]);
    println!("{paid} of {KEYS} keys were paid");
    town.network.finish().await;
}

/// What two devices have been asked and have answered, for one debt that has two spellings of its key.
#[derive(Debug, Default)]
struct Debt {
    /// Each spelling's cancel has succeeded, and nobody has given it since blocks were next lost.
    is_cancelled: [bool; 2],
    cancel_may_be_lost: [bool; 2],
    /// The answers since the last loss of blocks, and those that a backup holds.
    paid_in: Vec<IntentId>,
    backed_up: usize,
}

fn spelt(number: usize, spelling: usize) -> Key {
    Key::new(&format!("{}-{number}", ["bill", "Bill"][spelling])).unwrap()
}

struct Story {
    town: Town,
    devices: [Person; 2],
    action: Action,
    rng: StdRng,
    debts: Vec<Debt>,
}

impl Story {
    /// Leaves the order in the device's file, with a deadline, so that it goes on unasked.
    async fn leave_unfinished(&mut self, device: usize, number: usize, spelling: usize) {
        let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut network = self.town.network.client_file();
        let patient = Options {
            give_up_after: Duration::from_secs(3000),
            ..Options::default()
        };
        let wallet = open(&self.devices[device], network.clone(), patient).await;
        wallet.sync().await.unwrap();
        network
            .gateways
            .fill(silent.local_addr().unwrap().to_string());
        wallet.set_network(network).await.unwrap();
        let order = (spelt(number, spelling), self.action.clone());
        wallet.place(vec![order], Terms::default()).await.unwrap();
        let is_saved = async || {
            Book::open(&self.devices[device].file)
                .unwrap()
                .fate(&spelt(number, spelling))
                .unwrap()
        };
        eventually("the order is saved", is_saved).await;
        wallet.close().await;
    }

    async fn step(&mut self, number: usize) {
        let (device, spelling) = (
            self.rng.random_range(0..2),
            usize::from(self.rng.random_bool(0.2)),
        );
        let options = Options {
            waits_for_first_call: true,
            ..Options::default()
        };
        let wallet = open(
            &self.devices[device],
            self.town.network.client_file(),
            options,
        )
        .await;
        let (key, debt) = (spelt(number, spelling), &mut self.debts[number]);
        match self.rng.random_range(0..6) {
            0 => drop(wallet.sync().await.unwrap()),
            1 | 2 => {
                debt.is_cancelled[spelling] &= !debt.cancel_may_be_lost[spelling];
                let typed = Terms {
                    is_typed: true,
                    ..Terms::default()
                };
                match wallet.order_on(typed, key, self.action.clone()).await {
                    Ok(commit) => debt.paid_in.push(commit.transaction),
                    Err(Error::Repeat(_, commit)) => debt.paid_in.push(commit.transaction),
                    Err(Error::Failed(..) | Error::Unknown(..)) => {}
                    Err(other) => panic!("{other}"),
                }
            }
            _ => match wallet.cancel(key).await {
                Ok(()) => {
                    (
                        debt.is_cancelled[spelling],
                        debt.cancel_may_be_lost[spelling],
                    ) = (true, false)
                }
                Err(Error::TooLate(_, commit)) => debt.paid_in.push(commit.transaction),
                Err(Error::NoSuchOrder(_) | Error::Unknown(..)) => {}
                Err(other) => panic!("{other}"),
            },
        }
        wallet.close().await;
    }

    /// Both devices hold a new debt. Some steps follow, and then all since the backup is lost.
    async fn round(&mut self) {
        if self.debts.is_empty() || self.rng.random_bool(0.3) {
            // Backups of an earlier chain would have to be told apart.
            _ = std::fs::remove_dir_all(self.town.path("backups"));
            self.town.back_up().await;
            self.debts
                .iter_mut()
                .for_each(|it| it.backed_up = it.paid_in.len());
        }
        for steps in [4, 1] {
            let number = self.debts.len();
            self.debts.push(Debt::default());
            for device in 0..2 {
                let spelling = usize::from(self.rng.random_bool(0.2));
                self.leave_unfinished(device, number, spelling).await;
            }
            for _ in 0..steps {
                self.step(number).await;
            }
        }
        self.town.lose_every_disk().await;
        for debt in &mut self.debts {
            debt.paid_in.truncate(debt.backed_up);
            debt.cancel_may_be_lost = [true; 2];
        }
        for _ in 0..3 {
            let number = self.rng.random_range(0..self.debts.len());
            self.step(number).await;
        }
        self.check().await;
    }

    /// Whatever is unfinished gets its chance, and the answers are then held against a new device's.
    async fn check(&self) {
        for device in self.devices.iter().cycle().take(3) {
            let wallet = open(device, self.town.network.client_file(), Options::default()).await;
            let is_done = async || (wallet.sync().await.unwrap().set_aside == 0).then_some(());
            eventually("every order ends", is_done).await;
            wallet.close().await;
        }
        let name = format!("auditor-{}", self.debts.len());
        let auditor = self.town.restore(&name, &self.devices[0]).await;
        for (number, debt) in self.debts.iter().enumerate() {
            let paid_in = |device: &Person| {
                [0, 1].map(|it| {
                    match Book::open(&device.file)
                        .unwrap()
                        .fate(&spelt(number, it))
                        .unwrap()
                    {
                        Some(Fate::Committed(commit)) => Some(commit.transaction),
                        _ => None,
                    }
                })
            };
            let truth = paid_in(&auditor);
            println!("{number}: {truth:?} {debt:?}");
            assert!(truth.contains(&None), "{number} is paid twice");
            assert!(
                (0..2).all(|it| !debt.is_cancelled[it] || truth[it].is_none()),
                "{number} is cancelled and paid"
            );
            assert!(
                debt.paid_in.iter().all(|it| truth.contains(&Some(*it))),
                "{number} has a false receipt"
            );
            assert_eq!(self.devices.each_ref().map(paid_in), [truth; 2]);
        }
    }
}

async fn through_losses(seed: u64) {
    let (town, issuer) = Town::start().await;
    let phone = town.funded(&issuer, "phone", 1000).await;
    let mut story = Story {
        devices: [town.restore("tablet", &phone).await, phone],
        action: Action::Pay(Payment::new(issuer.address.parse().unwrap(), 1)),
        rng: StdRng::seed_from_u64(seed),
        debts: Vec::new(),
        town,
    };
    for _ in 0..3 {
        story.round().await;
    }
}

#[tokio::test]
async fn losses_of_blocks_make_neither_of_two_devices_pay_twice_or_undo_a_cancel() {
    through_losses(1).await;
}

#[tokio::test]
async fn the_same_holds_for_a_second_seed() {
    through_losses(2).await;
}

#[tokio::test]
#[ignore = "it takes minutes"]
async fn the_same_holds_for_more_seeds() {
    for seed in 3..10 {
        println!("seed {seed}");
        through_losses(seed).await;
    }
}
