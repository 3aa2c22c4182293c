//! Holds and mandates.

use std::time::Duration;

use tally_wallet::{Action, Authorisation, HoldStatus, Key, Schedule, Terms, hold_id};

use crate::{
    error::{WalletError, invalid},
    record::{each, optional_text, record, text},
    types::Commit,
    wallet::{Wallet, wait},
};

type Result<T> = std::result::Result<T, WalletError>;

#[derive(uniffi::Record)]
pub struct Held {
    /// The id by which payer and payee name it.
    hold: String,
    commit: Commit,
}

#[uniffi::remote(Enum)]
pub enum HoldStatus {
    Scheduled,
    Open,
    Captured,
    Released,
    Cancelled,
    Expired,
}

record! {
    /// A firm hold, or one period of a mandate.
    struct HoldEntry {
        hold: String = text,
        position: u64,
        /// Gives the entries after this one.
        cursor: String,
        /// Its payer can cancel it.
        is_mandate: bool,
        /// This account is its payer.
        is_sent: bool,
        status: HoldStatus,
        amount: u64,
        captured: u64,
        memo: String,
        /// An address.
        payer: Option<String> = optional_text,
        /// An account id.
        payee: String = text,
        opens_time_ms: u64,
        expires_time_ms: u64,
        /// The id of the payment that its capture is.
        note: String = text,
    }
}

record! {
    struct Charged {
        amount: u64,
        commit: Commit = Commit::from,
    }
}

#[derive(uniffi::Record)]
pub struct Charge {
    hold: String,
    /// All that it holds, if absent.
    #[uniffi(default = None)]
    amount: Option<u64>,
}

/// Either `charged` is set, or the other two are.
#[derive(uniffi::Record)]
pub struct ChargeOutcome {
    charged: Option<Charged>,
    /// As in the HTTP API. After `unknown` or `unavailable`, repeat the run.
    code: Option<String>,
    error: Option<String>,
}

#[uniffi::export]
impl Wallet {
    /// Sets `amount` aside, of which `to` can capture any part until the hold expires. With `again`,
    /// here and below, a key that has failed or was cancelled is tried again.
    #[uniffi::method(default(memo = "", again = false))]
    fn hold(
        &self,
        key: &str,
        to: &str,
        amount: u64,
        expires_in_seconds: u64,
        memo: String,
        again: bool,
    ) -> Result<Held> {
        let schedule = Schedule::Firm(Duration::from_secs(expires_in_seconds).into());
        let to = to.parse().map_err(invalid)?;
        self.authorise(
            key,
            again,
            Authorisation {
                to,
                amount,
                memo,
                schedule,
            },
        )
    }

    /// Sets `amount` aside for each of some `periods`, in each of which `to` can charge once.
    /// `every` is their length, such as "week", "month" or "3months".
    #[uniffi::method(default(every = "month", memo = "", again = false))]
    #[expect(
        clippy::too_many_arguments,
        reason = "callers name them, and most have defaults"
    )]
    fn mandate(
        &self,
        key: &str,
        to: &str,
        amount: u64,
        periods: u16,
        every: &str,
        memo: String,
        again: bool,
    ) -> Result<Held> {
        let schedule = Schedule::Mandate(every.parse().map_err(invalid)?, periods);
        let to = to.parse().map_err(invalid)?;
        self.authorise(
            key,
            again,
            Authorisation {
                to,
                amount,
                memo,
                schedule,
            },
        )
    }

    /// Takes `amount`, or all, from a hold or from a mandate's present period. The rest goes back.
    #[uniffi::method(default(amount = None, again = false))]
    fn capture(&self, key: &str, hold: &str, amount: Option<u64>, again: bool) -> Result<Charged> {
        let (key, hold) = (
            Key::new(key).map_err(invalid)?,
            hold.parse().map_err(invalid)?,
        );
        let charge = tally_wallet::Charge { key, hold, amount };
        Ok(wait(self.open()?.capture(terms(again), charge))?.into())
    }

    /// Charges each mandate at most once under the run's `name`, and answers for each in their order.
    #[uniffi::method(default(again = false))]
    fn collect(&self, name: &str, charges: Vec<Charge>, again: bool) -> Result<Vec<ChargeOutcome>> {
        let charge = |Charge { hold, amount }| {
            let hold = hold.parse().map_err(invalid)?;
            let key = tally_wallet::Charge::key_in_run(name, &hold)?;
            Ok(tally_wallet::Charge { key, hold, amount })
        };
        let charges = charges.into_iter().map(charge).collect::<Result<_>>()?;
        let outcomes = wait(self.open()?.capture_each(terms(again), charges))?;
        let outcomes = outcomes.into_iter().map(|it| ChargeOutcome {
            code: it.as_ref().err().map(|it| it.code().to_owned()),
            error: optional_text(it.as_ref().err()),
            charged: it.ok().map(Charged::from),
        });
        Ok(outcomes.collect())
    }

    /// Gives back all that is left of a hold, as its payee, or of a mandate, as either party.
    fn release_hold(&self, hold: &str) -> Result<Vec<HoldEntry>> {
        wait(self.open()?.release(hold.parse().map_err(invalid)?)).map(each)
    }

    /// Catches up, and lists all holds or the one with that id, oldest first and from an entry's `cursor`.
    /// `after` takes its position instead, and is refused once the network has lost blocks.
    #[uniffi::method(default(hold = None, after = None, limit = 1000, cursor = None))]
    fn holds(
        &self,
        hold: Option<String>,
        after: Option<u64>,
        limit: u32,
        cursor: Option<String>,
    ) -> Result<Vec<HoldEntry>> {
        let hold = hold.map(|it| it.parse()).transpose().map_err(invalid)?;
        match cursor {
            Some(cursor) => wait(self.open()?.holds_after(hold, cursor, limit as usize)),
            None => wait(self.open()?.holds(hold, after, limit as usize)),
        }
        .map(each)
    }
}

impl Wallet {
    fn authorise(&self, key: &str, again: bool, authorisation: Authorisation) -> Result<Held> {
        let (key, action) = (Key::new(key).map_err(invalid)?, Action::Hold(authorisation));
        let commit = wait(self.open()?.order_on(terms(again), key, action))?;
        let hold = commit
            .note
            .as_ref()
            .and_then(hold_id)
            .expect("the order made a hold");
        Ok(Held {
            hold: hold.to_string(),
            commit: commit.into(),
        })
    }
}

fn terms(retry_failed: bool) -> Terms {
    Terms {
        retry_failed,
        ..Terms::default()
    }
}
