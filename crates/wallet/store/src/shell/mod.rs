//! A wallet file, opened and connected to its network.

mod admission;
mod answers;
mod backlog;
mod call;
mod claims;
mod clock;
mod controls;
mod cores;
mod cross_check;
mod driver;
mod events;
mod exchange;
mod expiry;
mod holds;
mod key_boxes;
mod links;
mod listening;
mod lists;
mod live;
mod losses;
mod lost_addresses;
mod lost_shutouts;
mod lost_vetoes;
mod note_marks;
mod options;
mod orders;
mod payers;
mod payouts;
mod periods;
mod policies;
mod pulse;
mod recovery;
mod refunds;
mod requests;
mod saving;
mod signer;
mod supply;
mod tiers;
mod tries;
mod unnamed;
mod unreadable;
mod unverified;
mod views;
mod waiters;

use std::{
    path::Path,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use tally_client::{CheckedReader, Client, Gateways, Learned};
use tally_config::ClientFile;
use tally_kernel::Address;
use tally_protocol::{CheckedHeader, Genesis, HeaderChecker};
use tokio::sync::{broadcast, oneshot};

use self::driver::{Driver, Input, Job, Sender};
pub(crate) use self::{
    admission::Prepared,
    clock::{Clock, SystemClocks},
    cores::Cores,
    cross_check::Listed,
    note_marks::is_note_mark,
    unnamed::CutOff,
};
pub use self::{
    call::{as_one as as_one_call, as_one_after as as_one_call_after},
    claims::Claimed,
    controls::check_not_stopped,
    holds::{Charge, Charged, HoldRefusal},
    live::{NoteStatus, confirm, look_up, shows_a_later_restore},
    losses::Loss,
    options::{DeviceProver, Options},
    orders::{Placed, Submitted, Terms},
    periods::{EVENTS_CURSOR, WEBHOOK_CURSOR, webhook_cursor},
    policies::Approved,
    recovery::{approve_recovery, request_recovery},
    refunds::Refund,
    signer::Signer,
    supply::{SupplyAt, supply_at},
    tiers::Limits,
};
use crate::{
    Balance, Book, Error, Event, Incoming, Keys, Passphrase, Seed, Store, store::Unpublished,
};
pub(crate) use crate::{CheckedHistory, folded, request_of};

/// A subscriber that falls further behind misses events. No outcome depends on them.
const EVENT_BACKLOG: usize = 4096;

/// Calls may overlap: payments that wait together share a transaction. Opening a wallet resumes
/// the orders that it had not finished.
pub struct OpenWallet {
    inputs: Sender<Input>,
    events: broadcast::Sender<Event>,
    headers: Arc<HeaderChecker>,
    client: Mutex<Client>,
    /// Until it has tried to, the file may hold payments whose blocks the network has lost.
    has_caught_up: AtomicBool,
    /// The chain clock that the file had seen before any wait for it.
    first_seen_ms: u64,
    /// Drawn at each opening.
    run: u32,
}

impl OpenWallet {
    /// Makes the file of a new account, without using the network.
    pub fn create(
        path: &Path,
        network: &ClientFile,
        seed: &Seed,
        passphrase: Option<&Passphrase>,
    ) -> Result<Address, Error> {
        let keys = Keys::new(seed, &network.keyring.network());
        Unpublished::create(path, network, &keys, passphrase)?.publish()?;
        Ok(keys.address())
    }

    /// Makes the file of an existing account, with its balance, history and notes. If that is cut off
    /// once the file is there, a repeat finishes it: see [`Balance::unsearched_notes`].
    pub async fn restore(
        path: &Path,
        network: &ClientFile,
        seed: &Seed,
        options: Options,
    ) -> Result<Self, Error> {
        let keys = Keys::new(seed, &network.keyring.network());
        Self::restore_with(path, network, &keys, Some(seed), options).await
    }

    async fn restore_with(
        path: &Path,
        network: &ClientFile,
        keys: &Keys,
        seed: Option<&Seed>,
        options: Options,
    ) -> Result<Self, Error> {
        if Book::is_unfinished_restore(path, keys, options.passphrase()) {
            return Self::finish_restore(path, seed, options).await;
        }
        // Only a finished file knows which generation of keys the account is at.
        let mut file = Unpublished::create(path, network, keys, options.passphrase())?;
        let lent = file.lend_keys()?;
        let meanwhile = Options {
            passphrase: Some(lent.clone()),
            ..options.clone()
        };
        let wallet = Self::open(&file.path(), meanwhile).await?;
        let synced = wallet.sync_with(seed.cloned()).await;
        let noted = wallet
            .with(|it| {
                it.store
                    .await_the_phrase(&it.wallet.notes_that_await_the_seed())
            })
            .await;
        wallet.close().await;
        synced.and(noted)?;
        // One time in 16, the first half of a phrase is a phrase too, of an empty account.
        if seed.is_some_and(Seed::is_from_short_phrase)
            && Book::unlock(&file.path(), Some(&lent))?.is_unused()?
        {
            let why = "the phrase has fewer than 24 words and its account has never been used: some words are probably missing";
            return Err(Error::Setup(why.to_owned()));
        }
        // A flood of junk can make the rest long, so the file is there first.
        file.publish()?;
        Self::finish_restore(path, seed, options).await
    }

    pub async fn open(path: &Path, options: Options) -> Result<Self, Error> {
        let book = Book::unlock(path, options.passphrase())?;
        let (network, learned) = (book.network()?, book.learned()?);
        let first_seen_ms = book.progress()?.seen_clock_ms;
        drop(book);
        let client = connect(&network, learned)?;
        let (inputs, receiver) = driver::channel();
        let wallet = Self {
            inputs,
            events: broadcast::Sender::new(EVENT_BACKLOG),
            headers: Arc::new(HeaderChecker::new(network.keyring)),
            client: Mutex::new(client),
            has_caught_up: AtomicBool::new(false),
            first_seen_ms,
            run: rand::random(),
        };
        let (path, handles) = (path.to_owned(), wallet.handles());
        let (answer, opened) = oneshot::channel();
        driver::start(move || {
            let driver = Driver::open(&path, options, handles, receiver);
            _ = answer.send(driver.as_ref().map(drop).map_err(Error::clone));
            driver.ok()
        })?;
        opened.await.map_err(|_| Error::Closed)??;
        Ok(wallet)
    }

    fn handles(&self) -> driver::Handles {
        driver::Handles {
            headers: self.headers.clone(),
            client: self.client(),
            runtime: tally_runtime::Handle::current(),
            inputs: self.inputs.clone(),
            events: self.events.clone(),
        }
    }

    fn client(&self) -> Client {
        self.client
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }

    /// Takes the gateways from a newer `client.json` of the same network. Calls under way go on.
    pub async fn set_network(&self, mut network: ClientFile) -> Result<(), Error> {
        let client = self.with(move |driver| {
            let keyring = driver.handles.headers.keyring();
            if network.keyring == *keyring {
                // The charter that the client learns must reach the wallet's own checks.
                _ = network.keyring.charter().map(|it| keyring.adopt(&it));
                network.keyring = keyring.clone();
            }
            driver.note_what_was_learned();
            let learned = serde_json::from_str(&driver.store.memory.learned).unwrap_or_default();
            let client = {
                let _runtime = driver.handles.runtime.enter();
                connect(&network, learned)?
            };
            driver.store.set_network(&network)?;
            driver.replace_client(client.clone());
            Ok(client)
        });
        let client = client.await?;
        *self.client.lock().unwrap_or_else(PoisonError::into_inner) = client;
        Ok(())
    }

    /// Counts the orders and new tries that follow as given that much earlier, as by a command that had to wait
    /// for the file.
    pub async fn backdate(&self, by: Duration) -> Result<(), Error> {
        let seen_ms = self.first_seen_ms;
        self.with(move |driver| {
            driver.give_up_after = driver.give_up_after.saturating_sub(by);
            driver.backdated = Some((driver.now().saturating_sub(by), seen_ms));
            Ok(())
        })
        .await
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

    /// Checked reads of the ledger, over the wallet's own connection.
    pub fn ledger(&self) -> CheckedReader {
        CheckedReader::new(self.client(), self.headers.keyring().clone())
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

    /// Catches up with the account's other devices and its mailbox.
    pub async fn sync(&self) -> Result<Balance, Error> {
        self.sync_with(None).await?;
        self.cross_check().await?;
        self.search_on().await;
        self.read_marked_notes().await?;
        self.verify_closed_notes().await?;
        self.balance().await
    }

    async fn sync_with(&self, seed: Option<Seed>) -> Result<(), Error> {
        self.run_sync(seed, false).await
    }

    /// Reads all that was committed before the call, as a refusal must. It takes about 100 ms longer.
    async fn sync_up_to_now(&self) -> Result<(), Error> {
        self.run_sync(None, true).await
    }

    async fn run_sync(&self, seed: Option<Seed>, is_current: bool) -> Result<(), Error> {
        if let Some(why) = call::unreached() {
            return Err(Error::Unreachable(why));
        }
        let (answer, synced) = oneshot::channel();
        self.with(move |driver| {
            // The keys are forgotten at the end of the sync that is under way.
            let at_once = seed.is_some();
            seed.map(|seed| driver.wallet.lend_seed(&seed))
                .transpose()?;
            driver.waiters.wait_for_sync(answer);
            driver.waiters.next_sync_is_current |= is_current;
            driver.begin_sync(at_once);
            Ok(())
        })
        .await?;
        let synced = synced.await.map_err(|_| Error::Closed)?;
        if let Err(Error::Unreachable(why)) = &synced {
            call::note_unreached(why);
        }
        synced?;
        self.read_passed_over().await?;
        self.has_caught_up.store(true, Ordering::Relaxed);
        self.with(|driver| driver.store.book().check_whole()).await
    }

    /// Gives the cause if the network does not answer. The file may then be out of date.
    async fn catch_up(&self) -> Result<Option<String>, Error> {
        match self.sync_with(None).await {
            Ok(()) => Ok(None),
            Err(Error::Unreachable(why)) => Ok(Some(why)),
            Err(error) => Err(error),
        }
    }

    /// As far as the wallet has read. It does not use the network.
    pub async fn balance(&self) -> Result<Balance, Error> {
        self.with(|driver| driver.balance()).await
    }

    /// The height and the date of the newest block that the wallet has seen since it was opened.
    pub(crate) async fn newest_block(&self) -> Result<(u64, u64), Error> {
        let newest = |tip: &CheckedHeader| (tip.height, tip.time_ms);
        self.with(move |it| Ok(it.wallet.tip().map(newest).unwrap_or_default()))
            .await
    }

    /// [`Book::incoming`], after catching up the first time, and if the file cannot answer.
    pub async fn incoming(&self, cursor: u64, limit: usize) -> Result<Vec<Incoming>, Error> {
        self.read_from_cursor(|| self.checked_incoming(cursor, limit))
            .await
    }

    async fn read_from_cursor<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, Error> {
        call::as_one(async {
            if !self.has_caught_up.load(Ordering::Relaxed) {
                self.unless_on_a_backlog(async {
                    self.catch_up().await?;
                    self.has_caught_up.store(true, Ordering::Relaxed);
                    Ok(())
                })
                .await?;
            }
            match read().await {
                Err(Error::UnknownCursor { .. } | Error::UnknownPage | Error::Rereading) => {
                    // Another device may have given it out, from a block that this gateway lacks.
                    self.sync_up_to_now().await?;
                    self.sync().await.and(read().await)
                }
                page => page,
            }
        })
        .await
    }

    /// Runs `job` on the wallet's thread.
    async fn with<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Driver) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        run_on(&self.inputs, job).await
    }
}

async fn run_on<T: Send + 'static>(
    inputs: &Sender<Input>,
    job: impl FnOnce(&mut Driver) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    run_as(inputs, Input::Run, job).await
}

/// A busy wallet takes the network's replies during a write, and [`run_on`] then costs it another write
/// during which it takes none. This spares that [where it can](Driver::run_early).
async fn run_early<T: Send + 'static>(
    inputs: &Sender<Input>,
    can_do_without: impl FnOnce(&Driver) -> bool + Send + 'static,
    job: impl FnOnce(&mut Driver) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let input = |job| Input::Early(Box::new(|it| it.run_early(can_do_without, job)));
    run_as(inputs, input, job).await
}

async fn run_as<T: Send + 'static>(
    inputs: &Sender<Input>,
    input: impl FnOnce(Job) -> Input,
    job: impl FnOnce(&mut Driver) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let (answer, result) = oneshot::channel();
    let job = move |driver: &mut Driver| {
        let stopped = driver.waiters.stopped.clone();
        _ = answer.send(stopped.map_or_else(|| job(driver), Err));
    };
    _ = inputs.send(input(Box::new(job)));
    result.await.map_err(|_| Error::Closed)?
}

/// Runs `read` once the file holds all that the wallet knows now. The wallet need not stop for it.
async fn read_on<T: Send + 'static>(
    inputs: &Sender<Input>,
    read: impl FnOnce(&Store) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let (answer, result) = oneshot::channel();
    let read = move |store: Result<&Store, Error>| _ = answer.send(store.and_then(read));
    _ = inputs.send(Input::Read(Box::new(read)));
    result.await.map_err(|_| Error::Closed)?
}

fn connect(network: &ClientFile, learned: Learned) -> Result<Client, Error> {
    let gateways = Gateways::of(network);
    let gateways = gateways.map_err(|why| Error::Setup(format!("{why:#}")))?;
    Ok(Client::phone(&gateways, learned))
}

impl Drop for OpenWallet {
    fn drop(&mut self) {
        _ = self.inputs.send(Input::Close(None));
    }
}
