//! A wallet file, opened and connected to its network.

mod driver;

use std::{
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use tally_api::{Call, TransactionsPage};
use tally_client::Client;
use tally_config::{CertifiedKey, ClientFile};
use tally_kernel::Address;
use tally_proof::{PROOF_TIME, Prover, calibrate};
use tally_protocol::{AccountId, Genesis, Grant, HeaderChecker};
use tokio::sync::{broadcast, oneshot};
use zeroize::Zeroizing;

use self::driver::{Clock, Driver, Input};
use crate::{
    Action, Balance, Book, Commit, Error, Event, Fate, HeldNote, Key, Keys, OrderError, Payment,
    PaymentProof, Proving, Seed, Store, Wallet, store,
};

/// A subscriber that falls further behind misses events. No outcome depends on them.
const EVENT_BACKLOG: usize = 4096;

#[derive(Clone)]
pub struct Options {
    pub passphrase: Option<Zeroizing<String>>,
    pub device: Option<DeviceProver>,
    /// No new attempt at an order starts this long after it was first given.
    pub give_up_after: Duration,
    /// How long callers wait while every call goes wrong, before they are told "unknown".
    pub patience: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            passphrase: None,
            device: None,
            give_up_after: Duration::from_secs(120),
            patience: Duration::from_secs(30),
        }
    }
}

/// Lets this device prove for its own account.
#[derive(Clone)]
pub struct DeviceProver {
    pub key: CertifiedKey,
    /// Prove here even when the pool would be as quick.
    pub always: bool,
}

#[derive(Debug, Clone, Default)]
pub struct Claimed {
    pub consumed: Vec<Arc<HeldNote>>,
    /// The other party was first.
    pub lost: Vec<Arc<HeldNote>>,
}

impl Claimed {
    pub fn amount(&self) -> u64 {
        let amounts = self.consumed.iter().map(|held| held.note.amount);
        amounts.fold(0, u64::saturating_add)
    }
}

/// An order that the wallet has taken. Dropping this does not cancel it.
pub struct Placed(oneshot::Receiver<Result<Commit, Error>>);

impl Placed {
    pub async fn outcome(self) -> Result<Commit, Error> {
        self.0.await.map_err(|_| Error::Closed)?
    }
}

async fn only_outcome(mut placed: Vec<Placed>) -> Result<Commit, Error> {
    placed.pop().ok_or(Error::Closed)?.outcome().await
}

/// Calls may overlap: payments that wait together share a transaction. Opening a wallet resumes
/// the orders that it had not finished.
pub struct Purse {
    inputs: mpsc::Sender<Input>,
    events: broadcast::Sender<Event>,
    headers: Arc<HeaderChecker>,
    client: Client,
}

impl Purse {
    /// Makes the file of a new account, without using the network.
    pub fn create(
        path: &Path,
        network: &ClientFile,
        seed: &Seed,
        passphrase: Option<&str>,
    ) -> Result<Address, Error> {
        let keys = Keys::new(seed, &network.genesis.network());
        Store::create(path, network, &keys, passphrase)?;
        Ok(keys.address())
    }

    /// Makes the file of an existing account, with its balance, history and notes.
    pub async fn restore(
        path: &Path,
        network: &ClientFile,
        seed: &Seed,
        options: Options,
    ) -> Result<Self, Error> {
        if path.exists() {
            return Err(Error::Exists(path.to_owned()));
        }
        // Only a finished file knows which generation of keys the account is at.
        let folder = tempfile::tempdir_in(store::folder_of(path))?;
        let unfinished = folder.path().join("wallet");
        Self::create(&unfinished, network, seed, options.passphrase())?;
        let purse = Self::open(&unfinished, options.clone()).await?;
        let synced = purse.sync_with(Some(seed.clone())).await;
        purse.close().await;
        synced?;
        store::publish(&unfinished, path)?;
        Self::open(path, options).await
    }

    pub async fn open(path: &Path, options: Options) -> Result<Self, Error> {
        let setup = |why: &dyn std::fmt::Display| Error::Setup(format!("{why:#}"));
        let network = Book::open(path)?.network()?;
        let client = Client::to_gateways(&network.authority_pem, &network.gateways);
        let client = client.map_err(|why| setup(&why))?;
        let (inputs, receiver) = mpsc::channel();
        let purse = Self {
            inputs: inputs.clone(),
            events: broadcast::Sender::new(EVENT_BACKLOG),
            headers: Arc::new(HeaderChecker::new(network.genesis)),
            client: client.clone(),
        };
        let (events, headers) = (purse.events.clone(), purse.headers.clone());
        let (path, runtime) = (path.to_owned(), tokio::runtime::Handle::current());
        let load = move || {
            let store = Store::open(&path, options.passphrase())?;
            let mut wallet = Wallet::load(store.load()?);
            let device = options.device.as_ref();
            let device = device.map(|it| it.prepare(headers.genesis(), wallet.account()));
            let (prover, proving) = device.transpose()?.unzip();
            wallet.set_proving(proving.unwrap_or_default());
            Ok::<_, Error>(Driver {
                wallet,
                store,
                headers,
                client,
                prover: prover.map(Arc::new),
                runtime,
                inputs,
                events,
                clock: Clock::start(),
                patience: options.patience,
                give_up_after: options.give_up_after,
                waiters: Default::default(),
            })
        };
        let driver = tokio::task::spawn_blocking(load).await;
        let driver = driver.map_err(|why| setup(&why))??;
        let thread = std::thread::Builder::new().name("wallet".to_owned());
        thread.spawn(move || driver.run(receiver))?;
        Ok(purse)
    }

    /// Returns once another process can open the file. Unfinished orders stay in it.
    pub async fn close(&self) {
        let (closer, closed) = oneshot::channel();
        _ = self.inputs.send(Input::Close(Some(closer)));
        _ = closed.await;
    }

    pub fn genesis(&self) -> &Genesis {
        self.headers.genesis()
    }

    /// Progress from now on, such as the wait that the pool expects.
    pub fn events(&self) -> broadcast::Receiver<Event> {
        self.events.subscribe()
    }

    pub async fn address(&self) -> Result<Address, Error> {
        self.with(|driver| Ok(driver.wallet.address())).await
    }

    /// Reads the history in the wallet's file.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Book) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.with(|driver| {
            let _snapshot = driver.store.book().snapshot()?;
            read(driver.store.book())
        })
        .await
    }

    /// Whether another process is waiting for [`close`](Self::close).
    pub async fn is_wanted(&self) -> Result<bool, Error> {
        self.with(|driver| Ok(driver.store.is_wanted())).await
    }

    /// A key that has ended gives the same answer again, and pays nothing.
    pub async fn pay(&self, key: Key, payment: Payment) -> Result<Commit, Error> {
        self.order(key, Action::Pay(payment)).await
    }

    pub async fn order(&self, key: Key, action: Action) -> Result<Commit, Error> {
        only_outcome(self.place(vec![(key, action)]).await?).await
    }

    /// Like [`order`](Self::order), but a key that has failed is tried again. It is for a key that
    /// the payer did not choose, such as a payment request's. It still commits at most once.
    pub async fn retry(&self, key: Key, action: Action) -> Result<Commit, Error> {
        only_outcome(self.place_or_renew(vec![(key, action)], true).await?).await
    }

    /// A key for a caller that has none. Until [`answered`](Self::answered) is called the same
    /// action gets the same key, so a command that was cut off can be run again. The flag says
    /// that this is such a repeat.
    pub async fn key_for(&self, action: Action) -> Result<(Key, bool), Error> {
        self.with(move |driver| {
            let mut keys = Vec::new();
            for key in driver.store.book().unanswered()? {
                let order = driver.store.book().order(&key)?;
                match order.filter(|it| !matches!(it.fate, Fate::Failed(_))) {
                    Some(order) if order.action == action => return Ok((key, true)),
                    Some(_) => keys.push(key),
                    None => {}
                }
            }
            let key = Key::random();
            keys.push(key.clone());
            driver.store.set_unanswered(&keys)?;
            Ok((key, false))
        })
        .await
    }

    /// The user has been told that the order under `key` committed.
    pub async fn answered(&self, key: Key) -> Result<(), Error> {
        self.with(move |driver| {
            let mut keys = driver.store.book().unanswered()?;
            let Some(index) = keys.iter().position(|it| *it == key) else {
                return Ok(());
            };
            keys.remove(index);
            driver.store.set_unanswered(&keys)
        })
        .await
    }

    /// Takes all of the orders or, if one is not valid, none.
    pub async fn place(&self, orders: Vec<(Key, Action)>) -> Result<Vec<Placed>, Error> {
        self.place_or_renew(orders, false).await
    }

    pub(crate) async fn place_or_renew(
        &self,
        orders: Vec<(Key, Action)>,
        renew: bool,
    ) -> Result<Vec<Placed>, Error> {
        self.with(move |it| it.place(orders, renew)).await
    }

    /// Shuts out every other device of the account. The address changes, and old ones still work.
    pub async fn rotate(&self, seed: &Seed) -> Result<Commit, Error> {
        // A device that is shut out already may have passed over notes that it could not read.
        self.sync().await?;
        let seed = seed.clone();
        let placed = self.with(move |driver| {
            driver.wallet.lend_seed(&seed)?;
            driver.place(vec![(Key::random(), Action::Rotate)], false)
        });
        only_outcome(placed.await?).await
    }

    /// Catches up with the account's other devices and its mailbox.
    pub async fn sync(&self) -> Result<Balance, Error> {
        self.sync_with(None).await
    }

    async fn sync_with(&self, seed: Option<Seed>) -> Result<Balance, Error> {
        let (answer, synced) = oneshot::channel();
        self.with(move |driver| {
            seed.map(|seed| driver.wallet.lend_seed(&seed))
                .transpose()?;
            driver.wallet.sync();
            driver.waiters.syncs.push(answer);
            Ok(())
        })
        .await?;
        synced.await.map_err(|_| Error::Closed)??;
        self.balance().await
    }

    /// As far as the wallet has read. It does not use the network.
    pub async fn balance(&self) -> Result<Balance, Error> {
        self.with(|Driver { wallet, .. }| {
            Ok(Balance::of(
                wallet.account(),
                wallet.progress(),
                wallet.notes(),
            ))
        })
        .await
    }

    /// Claims every note that is waiting.
    pub async fn claim(&self) -> Result<Claimed, Error> {
        self.consume(|driver| {
            driver.wallet.claim();
            Ok(())
        })
        .await
    }

    /// Claims the note in a payer's receipt, even one that was not sealed so that it can be read.
    pub async fn claim_receipt(&self, proof: &PaymentProof) -> Result<Claimed, Error> {
        let paid = proof.verify(&self.headers)?;
        paid.check_recipient(&self.address().await?)?;
        let call = Call::Transactions {
            account: paid.payer,
            block: paid.height,
            from_nonce: paid.nonce,
        };
        let page = self.client.ask(call.at_least(paid.height)).await;
        let page: TransactionsPage = page.map_err(|why| Error::Unreachable(why.to_string()))?;
        let held = page
            .transactions
            .first()
            .and_then(|it| paid.locate(&self.headers, it));
        let held = held.ok_or_else(|| Error::Unreachable("no path to the note".to_owned()))?;
        self.sync().await?;
        self.consume(move |driver| {
            if !driver.store.book().has_consumed(held.position)? {
                driver.wallet.claim_opened(held);
            }
            Ok(())
        })
        .await
    }

    /// Takes back the payment under `key`, and waits for its reclaim height if need be. With no
    /// key, takes back every unclaimed payment that has reached its height.
    pub async fn reclaim(&self, key: Option<Key>) -> Result<Claimed, Error> {
        self.sync().await?;
        self.consume(move |driver| {
            let Some(key) = key else {
                driver.wallet.reclaim_all();
                return Ok(());
            };
            let note = match driver.store.book().order(&key)?.map(|order| order.fate) {
                Some(Fate::Committed(commit)) => commit.note,
                _ => None,
            };
            let note = note.ok_or(Error::NoSuchPayment(key))?;
            note.reclaim.ok_or(OrderError::NotReclaimable)?;
            Ok(driver.wallet.reclaim(note.commitment())?)
        })
        .await
    }

    /// While this is on, notes are claimed as they arrive. [`Book::incoming`] lists them.
    pub async fn set_watching(&self, on: bool) -> Result<(), Error> {
        self.with(move |driver| {
            driver.wallet.set_watching(on);
            Ok(())
        })
        .await
    }

    pub(crate) async fn set_unfinished_payout(&self, name: Option<String>) -> Result<(), Error> {
        let set = move |driver: &mut Driver| driver.store.set_unfinished_payout(name.as_deref());
        self.with(set).await
    }

    async fn consume(
        &self,
        start: impl FnOnce(&mut Driver) -> Result<(), Error> + Send + 'static,
    ) -> Result<Claimed, Error> {
        let (answer, claimed) = oneshot::channel();
        self.with(move |driver| {
            start(driver)?;
            driver.waiters.claims.push((Claimed::default(), answer));
            Ok(())
        })
        .await?;
        claimed.await.map_err(|_| Error::Closed)?
    }

    /// Runs `job` on the wallet's thread.
    async fn with<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Driver) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (answer, result) = oneshot::channel();
        let job = move |driver: &mut Driver| {
            let stopped = driver.waiters.stopped.clone();
            _ = answer.send(stopped.map_or_else(|| job(driver), Err));
        };
        _ = self.inputs.send(Input::Run(Box::new(job)));
        result.await.map_err(|_| Error::Closed)?
    }
}

impl Drop for Purse {
    fn drop(&mut self) {
        _ = self.inputs.send(Input::Close(None));
    }
}

impl Options {
    pub fn passphrase(&self) -> Option<&str> {
        self.passphrase.as_deref().map(String::as_str)
    }
}

impl DeviceProver {
    fn prepare(&self, genesis: &Genesis, account: AccountId) -> Result<(Prover, Proving), Error> {
        let CertifiedKey { secret, credential } = &self.key;
        let key = secret.signing_key();
        if credential.grant != Grant::Device(account)
            || credential.key != key.public()
            || !credential.is_issued_by(genesis)
        {
            let why = "the device key was not issued for this account on this network";
            return Err(Error::Setup(why.to_owned()));
        }
        let slowness = genesis.parameters().work_rounds as f64 / calibrate().max(1) as f64;
        let proving = if self.always {
            Proving::Device
        } else {
            Proving::Either
        };
        let prover = Prover::new(genesis, key, *credential);
        Ok((prover, proving(PROOF_TIME.mul_f64(slowness))))
    }
}
