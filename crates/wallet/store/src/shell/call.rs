//! One start and one time-out for all the steps of a call. Its orders' give-up time counts from that
//! start. Once a step has waited out the time-out with no answer from the network, the later ones do
//! what they can offline, and do not wait again.

use std::{cell::OnceCell, time::Duration};

use super::SystemClocks;

struct Call {
    began: SystemClocks,
    unreached: OnceCell<String>,
}

tokio::task_local! {
    static CALL: Call;
}

/// Runs the `steps` as one call, or as a part of the one that is under way. The give-up time of an
/// order among them counts from before the first.
pub async fn as_one<T>(steps: impl Future<Output = T>) -> T {
    since(SystemClocks::now(), Box::pin(steps)).await
}

/// Like [`as_one`], for a call that has `waited` already, perhaps on another machine.
pub async fn as_one_after<T>(waited: Duration, steps: impl Future<Output = T>) -> T {
    since(SystemClocks::ago(waited), Box::pin(steps)).await
}

/// Like [`as_one`], for a call that `began` before its steps are run.
pub(super) async fn since<T>(began: SystemClocks, steps: impl Future<Output = T> + Unpin) -> T {
    let unreached = OnceCell::new();
    match CALL.try_with(|_| ()) {
        Ok(()) => steps.await,
        Err(_) => CALL.scope(Call { began, unreached }, steps).await,
    }
}

pub(super) fn began() -> SystemClocks {
    (CALL.try_with(|it| it.began)).unwrap_or_else(|_| SystemClocks::now())
}

pub(super) fn note_unreached(why: &str) {
    _ = CALL.try_with(|it| it.unreached.set(why.to_owned()));
}

/// Why an earlier step of this call stopped waiting.
pub(super) fn unreached() -> Option<String> {
    CALL.try_with(|it| it.unreached.get().cloned()).ok()?
}

#[cfg(test)]
mod tests {
    use std::{fs, future::pending, net::TcpListener, time::Duration};

    use tokio::time::{sleep, timeout};

    use crate::{Action, Book, Error, Key, OpenWallet, Options, Payment, Seed, Terms};

    #[tokio::test]
    async fn a_new_try_with_no_network_waits_once_and_stays_in_the_wallet() {
        let (dir, silent) = (tempfile::tempdir(), TcpListener::bind("127.0.0.1:0"));
        let (dir, silent) = (dir.unwrap(), silent.unwrap());
        let (path, mut network) = (dir.path().join("wallet"), crate::store::tests::network());
        let released = dir.path().join("released");
        fs::write(&released, include_bytes!("../../tests/voids/wallet-5")).unwrap();
        network.authority_pem = Book::open(&released)
            .unwrap()
            .network()
            .unwrap()
            .authority_pem;
        network.gateways = vec![silent.local_addr().unwrap().to_string()];
        let to = OpenWallet::create(&path, &network, &Seed::from_bytes([1; 32]), None).unwrap();
        let options = Options {
            patience: Duration::from_secs(1),
            ..Options::default()
        };
        let open = OpenWallet::open(&path, options).await.unwrap();
        let action = Action::Pay(Payment::new(to, 1));
        let has_order = async || {
            let pending = open.with(|it| Ok(it.wallet.pending(&Key::from(1)).is_some()));
            pending.await.unwrap()
        };
        let make_a_second_wait_endless = async {
            while !has_order().await {
                sleep(Duration::from_millis(10)).await;
            }
            let lengthen = open.with(|it| {
                it.patience = Duration::from_secs(3600);
                Ok(())
            });
            lengthen.await.unwrap();
            pending().await
        };
        let retry = open.order_on(Terms::RETRY, Key::from(1), action);
        let outcome = tokio::select! {
            () = make_a_second_wait_endless => unreachable!(),
            outcome = timeout(Duration::from_secs(100), retry) => outcome.expect("it waits again"),
        };
        assert!(matches!(outcome, Err(Error::Unknown(..))) && has_order().await);
    }
}
