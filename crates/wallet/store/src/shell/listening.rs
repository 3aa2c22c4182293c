//! Hearing of notes: at once while somebody waits for money, and cheaply while nobody does.

use std::time::Duration;

use tally_client::Connection;
use tally_timing::unix_time;

use super::{OpenWallet, driver::Driver};
use crate::{Arrival, Error, HeldNote, PaymentRequest, Time};

/// Somebody who has shown a request waits at most this long for it to be paid.
const REQUEST_IS_OPEN: Duration = Duration::from_secs(10 * 60);

/// Why the wallet expects money. That costs a second subscription and frequent pings.
#[derive(Default)]
pub(super) struct Expecting {
    by_app: bool,
    pub is_watching: bool,
    /// The newest request, until it is paid or that time comes.
    request: Option<(PaymentRequest, Time)>,
}

impl Expecting {
    pub fn note_request(&mut self, now: Time, request: PaymentRequest) {
        let left = |at| Duration::from_secs(at).saturating_sub(unix_time());
        let open_for = request
            .expires
            .map_or(REQUEST_IS_OPEN, left)
            .min(REQUEST_IS_OPEN);
        self.request = Some((request, now + open_for));
    }

    pub fn note_found(&mut self, held: &HeldNote) {
        self.request.take_if(|(request, _)| {
            let id = PaymentRequest::split_memo(&held.note.memo).1;
            id.is_some() && id == request.id.as_deref() && Some(held.note.amount) >= request.amount
        });
    }

    pub fn ends_at(&self) -> Option<Time> {
        self.request.as_ref().map(|(_, at)| *at)
    }

    pub fn holds(&mut self, now: Time) -> bool {
        self.request.take_if(|(_, at)| *at <= now);
        self.by_app || self.is_watching || self.request.is_some()
    }
}

impl OpenWallet {
    /// While this is on, each note gives [`Event::NoteFound`](crate::Event::NoteFound), and is not
    /// claimed. Unless the wallet expects money, a connection that dies silently goes unnoticed
    /// for minutes. It expects money while it watches, while a request is open, and when told to.
    pub async fn set_listening(&self, on: bool) -> Result<(), Error> {
        self.change(move |driver| driver.wallet.set_listening(on))
            .await
    }

    /// See [`Wallet::set_claiming_late`](crate::Wallet::set_claiming_late).
    pub async fn set_claiming_late(&self, on: bool) -> Result<(), Error> {
        self.change(move |driver| driver.wallet.set_claiming_late(on))
            .await
    }

    /// While this is on, notes are claimed as they arrive. [`incoming`](Self::incoming) lists them.
    pub async fn set_watching(&self, on: bool) -> Result<(), Error> {
        if on {
            self.with(|driver| Ok(driver.wallet.check_can_sign()?))
                .await?;
        }
        self.change(move |driver| {
            driver.expecting.is_watching = on;
            driver.wallet.set_watching(on);
        })
        .await
    }

    /// See [`Wallet::set_following`](crate::Wallet::set_following).
    pub async fn set_following(&self, on: bool) -> Result<(), Error> {
        self.change(move |driver| driver.wallet.set_following(on))
            .await
    }

    /// See [`Wallet::forget_lost_races`](crate::Wallet::forget_lost_races).
    pub async fn forget_lost_races(&self) -> Result<(), Error> {
        self.change(|driver| driver.wallet.forget_lost_races())
            .await
    }

    /// [`Book::arrivals`](crate::Book::arrivals), after catching up the first time, and if the file cannot answer.
    /// Another device may have withdrawn a request, so its payment waits until the account is read that far.
    pub async fn arrivals(&self, after: Option<&str>, limit: usize) -> Result<Vec<Arrival>, Error> {
        let read = |limit| {
            let after = after.map(str::to_owned);
            self.read(move |book| {
                let page = book.arrivals(after.as_deref(), limit)?;
                Ok((page, book.progress()?.last_height))
            })
        };
        super::call::as_one(async {
            let (mut page, read_to) = self.read_from_cursor(|| read(limit)).await?;
            let is_unsure = |it: &Arrival| it.request.is_some() && it.height > read_to;
            if let Some(first) = page.iter().position(is_unsure) {
                match self.unless_on_a_backlog(self.catch_up()).await? {
                    Some(None) => page = read(page.len()).await?.0,
                    None | Some(Some(_)) => page.truncate(first),
                }
            }
            Ok(page)
        })
        .await
    }

    /// Turn this on while the app is in front.
    pub async fn set_expecting_money(&self, on: bool) -> Result<(), Error> {
        self.change(move |driver| driver.expecting.by_app = on)
            .await
    }

    /// The device woke or changed network. Connections are checked, and failed calls repeated, now.
    pub async fn woke(&self) -> Result<(), Error> {
        self.client().woke();
        self.change(|driver| driver.wallet.handle_wake()).await
    }

    pub fn connection(&self) -> Connection {
        self.client().connection()
    }

    async fn change(&self, change: impl FnOnce(&mut Driver) + Send + 'static) -> Result<(), Error> {
        self.with(|driver| {
            change(driver);
            Ok(())
        })
        .await
    }
}

#[test]
fn an_open_request_expects_money_until_it_expires() {
    let keys = crate::Keys::new(
        &crate::Seed::from_bytes([1; 32]),
        &tally_protocol::NetworkId([1; 32]),
    );
    let in_a_minute = unix_time().as_secs() + 60;
    for (expires, open_for) in [(None, 600), (Some(in_a_minute), 60)] {
        let mut expecting = Expecting::default();
        assert!(!expecting.holds(Time::ZERO));
        expecting.note_request(
            Time::ZERO,
            PaymentRequest {
                expires,
                ..PaymentRequest::new(keys.address())
            },
        );
        assert!(expecting.holds(Time::from_secs(open_for / 2)));
        assert!(!expecting.holds(Time::from_secs(open_for)));
    }
}
