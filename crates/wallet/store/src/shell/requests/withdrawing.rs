//! Ends a request, for every device of the account.

use tally_protocol::ChainTime;

use crate::{
    Error, OpenWallet, PaymentRequest,
    shell::driver::Driver,
    store::{ReadTo, WithdrawalStep},
};

impl OpenWallet {
    /// Ends an open request. Its link cannot be called back, so any later payment of it is `late`.
    /// It first claims a payment that its payer could still take back.
    ///
    /// It takes a transaction, unless the wallet [can make none](Self::withdraws_on_the_ledger).
    pub async fn withdraw_request(&self, id: &str) -> Result<(), Error> {
        let mut last = None;
        while let Some(step) = self.next_step_to_withdraw(id).await? {
            let is_again = last.replace(step) == Some(step);
            match step {
                WithdrawalStep::Claim if is_again => {
                    let why = "a payment of the request is unclaimed, and its payer can still take it back";
                    return Err(Error::CannotClaim(why.to_owned()));
                }
                WithdrawalStep::Claim => drop(self.claim().await?),
                WithdrawalStep::Void if is_again => {
                    return Err(is_under_way("it has not committed"));
                }
                WithdrawalStep::Void => self.void_request(id).await?,
            }
        }
        Ok(())
    }

    /// If not, as with a view key or an account that has never been able to take money in, a withdrawal
    /// holds in this file alone.
    pub async fn withdraws_on_the_ledger(&self) -> Result<bool, Error> {
        let needs_the_cap = self.with(|driver| {
            let needs_it = driver.can_void() && driver.is_unopened();
            needs_it.then(|| driver.wallet.doubt_rulebook());
            Ok(needs_it)
        });
        if needs_the_cap.await? {
            self.sync().await?;
        }
        self.with(|driver| Ok(driver.can_void_a_request())).await
    }

    async fn next_step_to_withdraw(&self, id: &str) -> Result<Option<WithdrawalStep>, Error> {
        self.sync().await?;
        self.withdraws_on_the_ledger().await?;
        let read_to = self.seen_to().await?;
        self.sync().await?;
        self.finish_cross_check().await?;
        let id = id.to_owned();
        self.with(move |it| {
            let can_void = it.can_void_a_request();
            it.store.withdraw_request(&id, read_to, can_void)
        })
        .await
    }

    async fn void_request(&self, id: &str) -> Result<(), Error> {
        let key = PaymentRequest::withdrawal_key(id);
        match self.cancel_on_every_device(key).await {
            Err(Error::Unknown(_, why)) => Err(is_under_way(&why)),
            voided => voided,
        }
    }

    /// The next sync reads the mailbox at least up to this block.
    pub(in crate::shell) async fn seen_to(&self) -> Result<ReadTo, Error> {
        self.with(|it| {
            Ok(ReadTo {
                time_ms: it.wallet.tip().map_or(0, |tip| tip.time_ms),
                clock_ms: it.wallet.progress().seen_clock_ms,
            })
        })
        .await
    }
}

impl Driver {
    fn is_unopened(&self) -> bool {
        (self.wallet.progress().state).is_some_and(|it| it.is_unopened())
    }

    /// The void that opens an account takes in a note, which must fit under the balance cap.
    fn can_void_a_request(&self) -> bool {
        let (wallet, progress) = (&self.wallet, self.wallet.progress());
        let now_ms = ChainTime::from(progress.seen_clock_ms).measured_ms();
        let allowance =
            progress.allowance(self.handles.headers.keyring(), wallet.account(), now_ms);
        let has_room = allowance
            .filter(|_| self.is_unopened())
            .is_none_or(|allowance| {
                let mut notes = wallet.notes().map(|it| &it.note);
                notes.any(|it| it.hold().is_none() && allowance.can_open_with(it.amount))
            });
        self.can_void() && has_room
    }
}

fn is_under_way(why: &str) -> Error {
    Error::Unreachable(format!(
        "{why}. The withdrawal goes on, and the request can be paid until it commits: repeat the call"
    ))
}
