//! Two wallet files of one account pay, try again and cancel the same keys at random, with and
//! without a signal, and are closed at any moment.
//! Each answer is held against what the ledger has in the end.

use std::{net::UdpSocket, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tally_node::ClientFile;
use tally_protocol::IntentId;
use tally_wallet::{Action, Book, Error, Fate, Key, OpenWallet, Options, Payment, Store, Terms};
use tokio::time::timeout;

use super::{Person, Town};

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
