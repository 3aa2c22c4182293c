//! Which jobs run before the file has all that the wallet knows.

use std::{fs, net::TcpListener};

use tokio::sync::oneshot;

use super::Driver;
use crate::{
    Action, Book, Change, Failure, Fate, Key, OpenWallet, Options, Order, Seed, Time,
    shell::read_on,
};

#[tokio::test]
async fn only_routine_may_be_unsaved_when_a_job_runs_early_and_nothing_when_a_read_does() {
    let (dir, silent) = (
        tempfile::tempdir().unwrap(),
        TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    let [path, released] = ["wallet", "released"].map(|it| dir.path().join(it));
    fs::write(&released, include_bytes!("../../../tests/voids/wallet-5")).unwrap();
    let mut network = crate::store::tests::network();
    network.authority_pem = Book::open(&released)
        .unwrap()
        .network()
        .unwrap()
        .authority_pem;
    network.gateways = vec![silent.local_addr().unwrap().to_string()];
    OpenWallet::create(&path, &network, &Seed::from_bytes([1; 32]), None).unwrap();
    let open = OpenWallet::open(&path, Options::default()).await.unwrap();
    let failed = |key: u64| {
        let (key, action, give_up_at) = (Key::from(key), Action::Redeem(1), Time::ZERO);
        Change::Failed(
            Order {
                key,
                action,
                give_up_at,
            },
            Failure::Overdraft,
        )
    };

    for (is_routine, can_do_without) in [(true, true), (true, false), (false, true)] {
        let (answer, lacked) = oneshot::channel();
        let job = Box::new(|it: &mut Driver| _ = answer.send(!it.outputs.unsaved.is_empty()));
        let give = open.with(move |driver| {
            driver.outputs.unsaved.push(match is_routine {
                true => Change::Progress(driver.wallet.progress().clone()),
                false => failed(1),
            });
            driver.run_early(|_| can_do_without, job);
            Ok(())
        });
        give.await.unwrap();
        assert_eq!(lacked.await.unwrap(), is_routine && can_do_without);
    }

    // The longer write runs on a thread of its own.
    for keys in [2..3, 3..2000] {
        let last = Key::from(keys.end - 1);
        let learn = open.with(move |driver| {
            driver.outputs.unsaved.extend(keys.map(failed));
            Ok(())
        });
        let read = read_on(&open.inputs, move |store| {
            let book = store.book();
            Ok((book.fate(&last)?, book.has_none_of(&[Key::from(0), last])))
        });
        let (_, found) = futures::join!(learn, read);
        assert!(matches!(found, Ok((Some(Fate::Failed(_)), false))));
    }
}
