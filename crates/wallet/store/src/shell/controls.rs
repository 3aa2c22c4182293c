//! Whether the operator has stopped the account. Every read of the account says so.

use std::time::Duration;

use tally_api::{AccountAnswer, AccountControl, Call};
use tally_client::CheckedReader;
use tally_protocol::AccountId;
use tally_runtime::timeout;
use tally_timing::SLOWEST_ANSWER;

use super::OpenWallet;
use crate::{Error, Stop, Time};

/// An answer this recent is not asked for again.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// A request can be made with no network, so it waits only briefly for one.
const REQUEST_WAITS: Duration = SLOWEST_ANSWER;

/// The newest answer of this run.
#[derive(Default)]
pub(super) struct ControlReading {
    /// With the height at which it held.
    newest: Option<(u64, Option<Stop>)>,
    asked_at: Option<Time>,
}

impl ControlReading {
    pub fn hear(&mut self, answer: &AccountAnswer) {
        let height = answer.tip.header.height;
        if self.newest.is_none_or(|(known, _)| known <= height) {
            self.newest = Some((height, stop_in(answer)));
        }
    }

    pub fn stop(&self) -> Option<Option<Stop>> {
        self.newest.map(|(_, stop)| stop)
    }
}

fn stop_in(answer: &AccountAnswer) -> Option<Stop> {
    match answer.control {
        AccountControl::Frozen => Some(Stop::Frozen),
        AccountControl::NoPermit => Some(Stop::NoPermit),
        AccountControl::Free | AccountControl::Unknown => None,
    }
}

async fn read_account(
    ledger: &CheckedReader,
    account: AccountId,
    within: Duration,
) -> Option<AccountAnswer> {
    let answer = timeout(within, ledger.ask(Call::Account(account)));
    answer.await.ok()?.ok()
}

fn refuse(stop: Option<Stop>) -> Result<(), Error> {
    stop.map_or(Ok(()), |it| Err(Error::CannotClaim(it.to_string())))
}

/// Fails if the ledger says that a control stops `account`. It passes if the ledger does not answer.
pub async fn check_not_stopped(ledger: &CheckedReader, account: AccountId) -> Result<(), Error> {
    refuse(
        read_account(ledger, account, REQUEST_WAITS)
            .await
            .as_ref()
            .and_then(stop_in),
    )
}

impl OpenWallet {
    /// Asks the ledger whether a control stops the account. Gives the height of its answer.
    pub async fn read_control(&self, within: Duration) -> Result<u64, Error> {
        let account = self.with(|driver| {
            driver.outputs.control.asked_at = Some(driver.now());
            Ok(driver.wallet.account())
        });
        let answer = read_account(&self.ledger(), account.await?, within).await;
        let answer =
            answer.ok_or_else(|| Error::Unreachable("no gateway shows the account".to_owned()))?;
        self.with(move |driver| {
            driver.outputs.control.hear(&answer);
            let (now, account) = (driver.now(), driver.wallet.account());
            if let Ok(Some(leaf)) = answer.proof.check(&answer.tip.header, &account) {
                driver.wallet.hear_of_nonce(now, leaf.nonce);
            }
            driver.save_control().map(|()| answer.tip.header.height)
        })
        .await
    }

    /// Fails while the account is frozen or lacks a permit. With no network it goes by its last answer.
    pub async fn check_can_claim(&self) -> Result<(), Error> {
        let fresh = self.with(|driver| {
            driver.check_not_refused()?;
            let (now, asked_at) = (driver.now(), driver.outputs.control.asked_at);
            Ok(asked_at
                .is_some_and(|at| now < at + FRESH_FOR)
                .then_some(driver.store.stop))
        });
        if let Some(stop) = fresh.await? {
            return refuse(stop);
        }
        _ = self.read_control(REQUEST_WAITS).await;
        refuse(self.with(|driver| Ok(driver.store.stop)).await?)
    }
}

impl super::driver::Driver {
    /// A gateway repeats a refusal for a while after its control is lifted. So that stands until what
    /// it refused has committed, or is given up.
    fn check_not_refused(&self) -> Result<(), Error> {
        let is_trying =
            self.wallet.due_notes().next().is_some() || self.wallet.unfinished().next().is_some();
        match &self.waiters.control {
            Some(refusal) if is_trying => Err(Error::CannotClaim(refusal.to_string())),
            _ => Ok(()),
        }
    }

    pub(super) fn save_control(&mut self) -> Result<(), Error> {
        (self.outputs.control.stop()).map_or(Ok(()), |stop| self.store.set_stop(stop))
    }
}
