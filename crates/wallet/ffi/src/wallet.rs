use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use futures::future::join_all;
use tally_wallet::{
    Action, Balance, Book, Connection, Event, Key, OpenWallet, PaymentProof, PaymentRequest,
    Refund, Seed, Terms,
};
use tokio::sync::broadcast::error::RecvError;

use crate::{
    callbacks::Foreign,
    client_file,
    error::{WalletError, invalid},
    history::{Arrival, Closing, Entry, HistoryPage, Incoming, Movement, Requested},
    process::{Unforked, guard_forks, reseed, runtime},
    record::{each, optional_text},
    types::{self, Claimed, Commit, Options, Payment, Standing, Submitted, SupplyAt},
};

type Result<T> = std::result::Result<T, WalletError>;

/// Called on a thread of the library's. An exception is printed, and later events still come.
#[uniffi::export(with_foreign)]
pub trait Listener: Send + Sync {
    /// A payment waits for its proof, for about this long.
    fn waiting(&self, expected_ms: u64);
    /// The balance or the history has changed.
    fn changed(&self);
}

/// Called as a `Listener` is.
#[uniffi::export(with_foreign)]
pub trait ExpiryListener: Send + Sync {
    /// This device's try under `key` has expired unpaid. That is not final: the payment fails once
    /// its key is void, and another device can pay it until then.
    fn expired(&self, key: String);
}

/// A wallet file, opened and connected. Opening it resumes any payment that it had not finished.
#[derive(uniffi::Object)]
pub struct Wallet(Unforked<OpenWallet>);

impl Wallet {
    pub(crate) fn new(open: OpenWallet) -> Self {
        Self(Unforked::new(open))
    }

    fn change_supply(&self, key: &str, action: Action, again: bool) -> Result<Commit> {
        let terms = if again {
            Terms::RETRY
        } else {
            Terms::default()
        };
        let key = Key::new(key).map_err(invalid)?;
        Ok(wait(self.0.get()?.order_on(terms, key, action))?.into())
    }

    pub(crate) fn open(&self) -> Result<&OpenWallet> {
        self.0.get()
    }
}

#[uniffi::export]
impl Wallet {
    /// Makes the file of a new account. `network` is the text of `client.json`.
    #[uniffi::constructor(default(options = None))]
    fn create(path: &str, network: &str, phrase: &str, options: Option<Options>) -> Result<Self> {
        let options = types::options(options)?;
        guard_forks();
        reseed();
        OpenWallet::create(
            path.as_ref(),
            &client_file(network)?,
            &seed(phrase)?,
            options.passphrase(),
        )?;
        wait(OpenWallet::open(path.as_ref(), options)).map(Self::new)
    }

    /// Makes the file of an existing account, with its balance, history and notes.
    #[uniffi::constructor(default(options = None))]
    fn restore(path: &str, network: &str, phrase: &str, options: Option<Options>) -> Result<Self> {
        let (network, options) = (client_file(network)?, types::options(options)?);
        reseed();
        wait(OpenWallet::restore(
            path.as_ref(),
            &network,
            &seed(phrase)?,
            options,
        ))
        .map(Self::new)
    }

    /// Like `restore`, from what `view_key` gave. The wallet reads, and cannot spend.
    #[uniffi::constructor(default(options = None))]
    fn restore_view(
        path: &str,
        network: &str,
        view_key: &str,
        options: Option<Options>,
    ) -> Result<Self> {
        let (network, options) = (client_file(network)?, types::options(options)?);
        let key = view_key.parse().map_err(invalid)?;
        reseed();
        wait(OpenWallet::restore_view(
            path.as_ref(),
            &network,
            &key,
            options,
        ))
        .map(Self::new)
    }

    /// A secret that reads the account until its next rotation, and cannot spend.
    fn view_key(&self) -> Result<String> {
        Ok(wait(self.0.get()?.view_key())?.to_text().to_string())
    }

    #[uniffi::constructor(default(options = None))]
    fn load(path: &str, options: Option<Options>) -> Result<Self> {
        wait(OpenWallet::open(path.as_ref(), types::options(options)?)).map(Self::new)
    }

    /// Frees the file for another process. Unfinished payments stay in it.
    fn release(&self) {
        if let Ok(open) = self.0.get() {
            runtime().block_on(open.close());
        }
    }

    /// Takes the gateways from the text of a newer `client.json` of the same network.
    fn set_network(&self, network: &str) -> Result<()> {
        wait(self.0.get()?.set_network(client_file(network)?))
    }

    fn listen(&self, listener: Arc<dyn Listener>) -> Result<()> {
        let mut events = self.0.get()?.events();
        let listener = Foreign::new(listener);
        // Its own thread, so that a listener may call the wallet.
        std::thread::spawn(move || {
            let mut has_changed = false;
            loop {
                match events.blocking_recv() {
                    Err(RecvError::Closed) => return,
                    Ok(Event::Waiting { expected } | Event::Accepted { expected, .. }) => {
                        tell(|| _ = listener.call(|it| it.waiting(expected.as_millis() as u64)));
                    }
                    Ok(
                        Event::Settled(_)
                        | Event::NoteFound(_)
                        | Event::NoteLost(_)
                        | Event::HoldExpired(_)
                        | Event::Failed { .. }
                        | Event::Reread,
                    )
                    | Err(_) => has_changed = true,
                    Ok(_) => {}
                }
                if events.is_empty() && std::mem::take(&mut has_changed) {
                    tell(|| _ = listener.call(|it| it.changed()));
                }
            }
        });
        Ok(())
    }

    fn listen_for_expiry(&self, listener: Arc<dyn ExpiryListener>) -> Result<()> {
        let listener = Foreign::new(listener);
        let mut events = self.0.get()?.events();
        std::thread::spawn(move || {
            loop {
                match events.blocking_recv() {
                    Err(RecvError::Closed) => return,
                    Ok(Event::Expired { key }) => {
                        tell(|| _ = listener.call(|it| it.expired(key.to_string())))
                    }
                    _ => {}
                }
            }
        });
        Ok(())
    }

    fn address(&self) -> Result<String> {
        Ok(wait(self.0.get()?.address())?.to_string())
    }

    /// A `tally:` URI to show as a QR code. One account pays a request with an `id` at most once.
    /// Such a request asks for the payer's address, for a refund. `expires` is in seconds since 1970.
    #[uniffi::method(default(amount = None, memo = "", id = None, expires = None))]
    fn request(
        &self,
        amount: Option<u64>,
        memo: String,
        id: Option<String>,
        expires: Option<u64>,
    ) -> Result<String> {
        let request = PaymentRequest {
            to: wait(self.0.get()?.address())?,
            amount,
            memo,
            refundable: id.is_some(),
            id,
            expires,
            stamp: None,
        };
        Ok(wait(self.0.get()?.remember_request(request))?.to_string())
    }

    /// Catches up, and gives what has been paid under `id`. It gives nothing for an id that it does not know.
    fn request_status(&self, id: &str) -> Result<Option<Requested>> {
        let found = wait(self.0.get()?.look_up_request(id))?;
        Ok(found.map(|(found, status)| Requested {
            status,
            settled_by: optional_text(found.settled_by),
            payments: each(found.payments),
        }))
    }

    /// Ends an open request, so that any later payment of its link is `late`. It raises if that is paid.
    fn withdraw_request(&self, id: &str) -> Result<()> {
        wait(self.0.get()?.withdraw_request(id))
    }

    /// Adds money to the issuer's account, once under `key`. With `again`, a key that has failed is tried again.
    #[uniffi::method(default(again = false))]
    fn mint(&self, key: &str, amount: u64, again: bool) -> Result<Commit> {
        self.change_supply(key, Action::Mint(amount), again)
    }

    /// Takes money out of circulation from the issuer's account, as `mint` adds it.
    #[uniffi::method(default(again = false))]
    fn redeem(&self, key: &str, amount: u64, again: bool) -> Result<Commit> {
        self.change_supply(key, Action::Redeem(amount), again)
    }

    /// At the last block that is dated `at_ms` or earlier, or at the newest.
    #[uniffi::method(default(at_ms = None))]
    fn supply(&self, at_ms: Option<u64>) -> Result<SupplyAt> {
        Ok(wait(self.0.get()?.supply_at(at_ms))?.into())
    }

    /// Catches up with the account's other devices and its mailbox.
    fn sync(&self) -> Result<Balance> {
        wait(self.0.get()?.sync())
    }

    /// As far as the wallet has read. It does not use the network.
    fn balance(&self) -> Result<Balance> {
        wait(self.0.get()?.balance())
    }

    /// Returns once the payment is committed. A key that has ended pays nothing: it fails again,
    /// or gives its commit with `repeat` set.
    fn pay(&self, payment: Payment) -> Result<Commit> {
        let (key, action) = payment.into_order(self.0.get()?.genesis())?;
        Ok(wait(self.0.get()?.order(key, action))?.into())
    }

    /// Like `pay`, but it also returns once a gateway has queued the payment. The app may then go
    /// offline, and `pay` with the same key tells how it ended.
    fn submit(&self, payment: Payment) -> Result<Submitted> {
        let (key, action) = payment.into_order(self.0.get()?.genesis())?;
        Ok(wait(self.0.get()?.submit(Terms::default(), key, action))?.into())
    }

    /// Races an unfinished payment. It gives nothing if that will never commit, or else its commit.
    fn cancel(&self, key: &str) -> Result<Option<Commit>> {
        let key = Key::new(key).map_err(invalid)?;
        match runtime().block_on(self.0.get()?.cancel(key)) {
            Ok(()) => Ok(None),
            Err(tally_wallet::Error::TooLate(_, commit)) => Ok(Some((*commit).into())),
            Err(error) => Err(error.into()),
        }
    }

    /// Like `pay`, but a key that has failed or was cancelled is tried again. Call it only when the
    /// user asks for a new try.
    fn retry(&self, payment: Payment) -> Result<Commit> {
        let (key, action) = payment.into_order(self.0.get()?.genesis())?;
        Ok(wait(self.0.get()?.order_on(Terms::RETRY, key, action))?.into())
    }

    /// Pays a `tally:` URI on its terms, under `key` or else its own. `amount` is for a request that
    /// has none. With `again`, one that has failed or was cancelled is tried again. An order
    /// under the request's own key answers for any `key`. If it has failed, that raises `Uncertain`.
    #[uniffi::method(default(amount = None, key = None, again = false))]
    fn pay_request(
        &self,
        uri: &str,
        amount: Option<u64>,
        key: Option<String>,
        again: bool,
    ) -> Result<Commit> {
        let request: PaymentRequest = uri.parse().map_err(invalid)?;
        let key = key.map(|it| Key::new(&it)).transpose().map_err(invalid)?;
        Ok(wait(self.0.get()?.pay_request(&request, amount, key, again))?.into())
    }

    /// Gives back `amount` of the claimed payment `note`, or all that is left. Each `part` of a
    /// payment, counted 1, 2, 3, is refunded at most once. With `again`, one that has failed is
    /// tried again.
    #[uniffi::method(default(amount = None, part = 1, again = false))]
    fn refund(&self, note: &str, amount: Option<u64>, part: u32, again: bool) -> Result<Commit> {
        let note = note.parse().map_err(invalid)?;
        let (_, _, commit) = wait(self.0.get()?.refund(Refund {
            note,
            amount,
            part,
            again,
        }))?;
        Ok(commit.into())
    }

    /// What has become of a receipt's payment. It raises if the ledger no longer holds it.
    fn look_up_receipt(&self, receipt: &str) -> Result<Standing> {
        let open = self.0.get()?;
        let proof = PaymentProof::from_json(receipt).map_err(invalid)?;
        let paid = proof.verify(open.ledger().headers()).map_err(invalid)?;
        wait(open.look_up(&paid)).map(Into::into)
    }

    /// Pays up to 1,024 in one transaction, or none if one is not valid or the money is short. Only
    /// a key that was paid apart from the list leads to `Partial`. After `Unknown`, repeat the list.
    fn pay_many(&self, payments: Vec<Payment>) -> Result<Vec<Commit>> {
        let genesis = self.0.get()?.genesis();
        let orders = payments.into_iter().map(|it| it.into_order(genesis));
        wait(self.0.get()?.order_all(orders.collect::<Result<_>>()?)).map(each)
    }

    /// Pays any number in their order, each by itself. If one is not paid, it raises that one's
    /// error once all have ended, and `pay` tells what became of each. After `Unknown`, repeat the list.
    fn pay_each(&self, payments: Vec<Payment>) -> Result<Vec<Commit>> {
        let open = self.0.get()?;
        let order = |payment: Payment| {
            let (key, action) = payment.into_order(open.genesis())?;
            Ok((Terms::default(), key, action))
        };
        let orders = payments.into_iter().map(order).collect::<Result<_>>()?;
        wait(async {
            let outcomes = join_all(open.order_each(orders).await).await;
            outcomes.into_iter().collect()
        })
        .map(each)
    }

    fn claim(&self) -> Result<Claimed> {
        Ok(wait(self.0.get()?.claim())?.into())
    }

    /// Claims the one note in a payer's receipt. It raises unless this call brought the money in.
    fn claim_receipt(&self, receipt: &str) -> Result<Claimed> {
        let proof = PaymentProof::from_json(receipt).map_err(invalid)?;
        Ok(wait(self.0.get()?.claim_receipt(&proof))?.into())
    }

    /// Takes back one payment, waiting for its time, or with no key all that are ready.
    #[uniffi::method(default(key = None))]
    fn reclaim(&self, key: Option<String>) -> Result<Claimed> {
        let key = key.map(|key| Key::new(&key)).transpose().map_err(invalid)?;
        Ok(wait(self.0.get()?.reclaim(key))?.into())
    }

    /// For a phone app. Listeners are told of each note, and a final one is `spendable` at once and rides
    /// along in the next payment. Only notes that could be taken back, are many or are old get a claim.
    fn set_claiming_late(&self, on: bool) -> Result<()> {
        wait(self.0.get()?.set_claiming_late(on))
    }

    /// While this is on, notes are claimed as they arrive, and `incoming` lists them.
    fn set_watching(&self, on: bool) -> Result<()> {
        wait(self.0.get()?.set_watching(on))
    }

    /// While this is on, listeners are told of each note as it arrives, and none is claimed.
    fn set_listening(&self, on: bool) -> Result<()> {
        wait(self.0.get()?.set_listening(on))
    }

    /// Turn this on while the app is in front. A listener then hears of a note within seconds even
    /// if a gateway vanishes, at some cost in battery. Watching and an open request do the same.
    fn set_expecting_money(&self, on: bool) -> Result<()> {
        wait(self.0.get()?.set_expecting_money(on))
    }

    /// Call this when the device wakes or changes network, or a push arrives.
    fn woke(&self) -> Result<()> {
        wait(self.0.get()?.woke())
    }

    /// It returns at once.
    fn connection(&self) -> Result<Connection> {
        Ok(self.0.get()?.connection())
    }

    /// Claimed payments after `cursor`. Start at 0, then pass the last one's cursor.
    /// With `payers` it also asks the ledger which account made each.
    #[uniffi::method(default(cursor = 0, limit = 1000, payers = false))]
    fn incoming(&self, cursor: u64, limit: u32, payers: bool) -> Result<Vec<Incoming>> {
        let open = self.0.get()?;
        let mut page = wait(open.incoming(cursor, limit as usize))?;
        if payers {
            wait(open.name_payers(&mut page))?;
        }
        Ok(each(page))
    }

    /// Final payments as soon as they have committed, from the first or after one's `cursor`.
    #[uniffi::method(default(cursor = None, limit = 1000))]
    fn arrivals(&self, cursor: Option<String>, limit: u32) -> Result<Vec<Arrival>> {
        wait(self.0.get()?.arrivals(cursor.as_deref(), limit as usize)).map(each)
    }

    /// Newest first, from the top or from a page's `next`.
    #[uniffi::method(default(cursor = None, limit = 50))]
    fn history_page(&self, cursor: Option<String>, limit: u32) -> Result<HistoryPage> {
        let page = move |book: &Book| book.history_page(cursor.as_deref(), limit as usize);
        Ok(wait(self.0.get()?.read(page))?.into())
    }

    /// The movements of the balance, oldest first, from the start or after one's `cursor`.
    #[uniffi::method(default(cursor = None, limit = 1000))]
    fn statement(&self, cursor: Option<String>, limit: u32) -> Result<Vec<Movement>> {
        wait(
            self.0
                .get()?
                .statement(cursor, 0..=u64::MAX, limit as usize),
        )
        .map(each)
    }

    /// Moves the payments that were claimed up to the date `to_ms` out of the file. Save their `statement` first.
    /// With `rows`, it refuses unless the period has as many as were saved.
    #[uniffi::method(default(rows = None))]
    fn close_period(&self, to_ms: u64, rows: Option<u64>) -> Result<Closing> {
        let open = self.0.get()?;
        let delivered = tally_wallet::webhook_cursor(&wait(open.file())?)?;
        Ok(wait(open.close_period(to_ms, rows, delivered))?.into())
    }

    /// All of it, oldest first.
    fn history(&self) -> Result<Vec<Entry>> {
        wait(self.0.get()?.read(Book::history)).map(each)
    }

    /// What `verify_receipt` checks: one payment's receipt, with its note's opening.
    fn receipt(&self, key: &str) -> Result<String> {
        let key = Key::new(key).map_err(invalid)?;
        Ok(wait(self.0.get()?.receipt(key))?.to_json())
    }

    /// After a theft: shuts out every other device. The address changes, and old ones still work.
    fn rotate(&self, phrase: &str) -> Result<Commit> {
        Ok(wait(self.0.get()?.rotate(&seed(phrase)?))?.into())
    }
}

/// UniFFI turns a listener's exception into a panic, which has been printed by now.
fn tell(call: impl FnOnce()) {
    _ = catch_unwind(AssertUnwindSafe(call));
}

pub(crate) fn seed(phrase: &str) -> Result<Seed> {
    Seed::from_phrase(phrase).map_err(invalid)
}

pub(crate) fn wait<T>(
    work: impl Future<Output = std::result::Result<T, tally_wallet::Error>>,
) -> Result<T> {
    Ok(runtime().block_on(work)?)
}
