use std::sync::{Arc, LazyLock};

use tally_wallet::{Balance, Book, Event, Key, PaymentProof, Purse, Seed};
use tokio::{
    runtime::{Builder, Runtime},
    sync::broadcast::error::RecvError,
};

use crate::{
    client_file,
    error::{WalletError, invalid},
    types::{self, Claimed, Commit, Entry, Incoming, Options, Payment},
};

type Result<T> = std::result::Result<T, WalletError>;

/// It carries only the connections: each wallet has a thread of its own.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build();
    runtime.expect("the system lets a thread start")
});

/// Called on a thread of the library's.
#[uniffi::export(with_foreign)]
pub trait Listener: Send + Sync {
    /// The proving pool is full. The wallet holds a place in line, and expects this wait.
    fn waiting(&self, expected_ms: u64);
    /// The account has a new transaction, so its balance and history have changed.
    fn changed(&self);
}

/// A wallet file, opened and connected. Opening it resumes any payment that it had not finished.
#[derive(uniffi::Object)]
pub struct Wallet(Purse);

#[uniffi::export]
impl Wallet {
    /// Makes the file of a new account. `network` is the text of `client.json`.
    #[uniffi::constructor(default(options = None))]
    fn create(path: &str, network: &str, phrase: &str, options: Option<Options>) -> Result<Self> {
        let options = types::options(options)?;
        Purse::create(
            path.as_ref(),
            &client_file(network)?,
            &seed(phrase)?,
            options.passphrase(),
        )?;
        wait(Purse::open(path.as_ref(), options)).map(Self)
    }

    /// Makes the file of an existing account, with its balance, history and notes.
    #[uniffi::constructor(default(options = None))]
    fn restore(path: &str, network: &str, phrase: &str, options: Option<Options>) -> Result<Self> {
        let (network, options) = (client_file(network)?, types::options(options)?);
        wait(Purse::restore(
            path.as_ref(),
            &network,
            &seed(phrase)?,
            options,
        ))
        .map(Self)
    }

    #[uniffi::constructor(default(options = None))]
    fn load(path: &str, options: Option<Options>) -> Result<Self> {
        wait(Purse::open(path.as_ref(), types::options(options)?)).map(Self)
    }

    /// Frees the file for another process. Unfinished payments stay in it.
    fn release(&self) {
        RUNTIME.block_on(self.0.close());
    }

    fn listen(&self, listener: Arc<dyn Listener>) {
        let mut events = self.0.events();
        // Its own thread, so that a listener may call the wallet.
        std::thread::spawn(move || {
            loop {
                match events.blocking_recv() {
                    Ok(Event::Waiting { expected }) => {
                        listener.waiting(expected.as_millis() as u64)
                    }
                    Ok(Event::Settled(_)) | Err(RecvError::Lagged(_)) => listener.changed(),
                    Ok(_) => {}
                    Err(RecvError::Closed) => return,
                }
            }
        });
    }

    fn address(&self) -> Result<String> {
        Ok(wait(self.0.address())?.to_string())
    }

    /// A `tally:` URI to show as a QR code. One account pays a request with an `id` at most once.
    #[uniffi::method(default(amount = None, memo = "", id = None))]
    fn request(&self, amount: Option<u64>, memo: String, id: Option<String>) -> Result<String> {
        let to = wait(self.0.address())?;
        let uri = tally_wallet::PaymentRequest {
            to,
            amount,
            memo,
            id,
        }
        .to_string();
        crate::parse_request(&uri)?;
        Ok(uri)
    }

    /// Catches up with the account's other devices and its mailbox.
    fn sync(&self) -> Result<Balance> {
        wait(self.0.sync())
    }

    /// As far as the wallet has read. It does not use the network.
    fn balance(&self) -> Result<Balance> {
        wait(self.0.balance())
    }

    /// Returns once the payment is committed. A key that has ended gives the same answer again.
    fn pay(&self, payment: Payment) -> Result<Commit> {
        let (key, action) = payment.into_order()?;
        Ok(wait(self.0.order(key, action))?.into())
    }

    /// Like `pay`, but a key that has failed is tried again. It is for a payment request's key.
    fn retry(&self, payment: Payment) -> Result<Commit> {
        let (key, action) = payment.into_order()?;
        Ok(wait(self.0.retry(key, action))?.into())
    }

    /// Pays up to 1,024 in each transaction. If any is not valid, it pays none. Any other error is
    /// the first payment's that went wrong: `pay` then gives each one's own answer.
    fn pay_many(&self, payments: Vec<Payment>) -> Result<Vec<Commit>> {
        let orders = payments.into_iter().map(Payment::into_order);
        let placed = wait(self.0.place(orders.collect::<Result<_>>()?))?;
        placed
            .into_iter()
            .map(|it| Ok(wait(it.outcome())?.into()))
            .collect()
    }

    fn claim(&self) -> Result<Claimed> {
        Ok(wait(self.0.claim())?.into())
    }

    /// Claims the one note in a payer's receipt.
    fn claim_receipt(&self, receipt: &str) -> Result<Claimed> {
        let proof = PaymentProof::from_json(receipt).map_err(invalid)?;
        Ok(wait(self.0.claim_receipt(&proof))?.into())
    }

    /// Takes back one payment, waiting for its height, or with no key all that are ready.
    #[uniffi::method(default(key = None))]
    fn reclaim(&self, key: Option<String>) -> Result<Claimed> {
        let key = key.map(|key| Key::new(&key)).transpose().map_err(invalid)?;
        Ok(wait(self.0.reclaim(key))?.into())
    }

    /// While this is on, notes are claimed as they arrive, and `incoming` lists them.
    fn set_watching(&self, on: bool) -> Result<()> {
        wait(self.0.set_watching(on))
    }

    /// Claimed payments after `cursor`. Start at 0, then pass the last one's cursor.
    #[uniffi::method(default(cursor = 0, limit = 1000))]
    fn incoming(&self, cursor: u64, limit: u32) -> Result<Vec<Incoming>> {
        let page = wait(
            self.0
                .read(move |book| book.incoming(cursor, limit as usize)),
        )?;
        Ok(page.into_iter().map(Into::into).collect())
    }

    fn history(&self) -> Result<Vec<Entry>> {
        let entries = wait(self.0.read(Book::history))?;
        Ok(entries.into_iter().map(Into::into).collect())
    }

    /// What `verify_receipt` checks: one payment's receipt, with its note's opening.
    fn receipt(&self, key: &str) -> Result<String> {
        let key = Key::new(key).map_err(invalid)?;
        Ok(wait(self.0.read(move |book| book.payment_proof(&key)))?.to_json())
    }

    /// After a theft: shuts out every other device. The address changes, and old ones still work.
    fn rotate(&self, phrase: &str) -> Result<Commit> {
        Ok(wait(self.0.rotate(&seed(phrase)?))?.into())
    }
}

fn seed(phrase: &str) -> Result<Seed> {
    Seed::from_phrase(phrase).map_err(invalid)
}

fn wait<T>(work: impl Future<Output = std::result::Result<T, tally_wallet::Error>>) -> Result<T> {
    Ok(RUNTIME.block_on(work)?)
}
