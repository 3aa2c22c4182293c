//! The operator's limits on this account.

use serde::Serialize;
use tally_kernel::{DAY_MS, day_of};

use super::{OpenWallet, driver::Driver};
use crate::Error;

/// Dates are in ms since 1970.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Limits {
    /// The tier's name. `None` if no tier binds the account.
    pub tier: Option<String>,
    /// When the account falls back to the base tier, if it is in another.
    pub tier_ends_ms: Option<u64>,
    pub balance_cap: Option<u64>,
    pub daily_cap: Option<u64>,
    /// `None` for a plain account, which keeps no such count.
    pub sent_today: Option<u64>,
    pub day_ends_ms: u64,
    /// Of each payment that the account takes in. A plain account pays none.
    pub fee_basis_points: u16,
}

impl OpenWallet {
    /// It catches up first.
    pub async fn limits(&self) -> Result<Limits, Error> {
        let doubt = |driver: &mut Driver| {
            driver.wallet.doubt_rulebook();
            Ok(())
        };
        self.with(doubt).await?;
        self.sync_up_to_now().await?;
        self.with(|driver| driver.limits()).await
    }
}

impl Driver {
    fn limits(&self) -> Result<Limits, Error> {
        let (keyring, wallet) = (self.handles.headers.keyring(), &self.wallet);
        let (tip, progress) = (wallet.tip().ok_or(Error::NotRead)?, wallet.progress());
        let now_ms = tip.clock().measured_ms();
        let end_of =
            |day: u32| (tip.time_ms + (u64::from(day) + 1) * DAY_MS).saturating_sub(now_ms);
        let allowance = progress.allowance(keyring, wallet.account(), now_ms);
        let allowance = allowance.as_ref();
        let tier = allowance.map(|it| it.tier);
        Ok(Limits {
            tier: tier.map(|it| it.name.clone()),
            tier_ends_ms: allowance.and_then(|it| it.last_day).map(end_of),
            balance_cap: tier.and_then(|it| it.balance_cap),
            daily_cap: tier.and_then(|it| it.daily_cap),
            sent_today: progress.sent_on(now_ms),
            day_ends_ms: end_of(day_of(now_ms)),
            fee_basis_points: allowance
                .and_then(|it| it.fee)
                .map_or(0, |it| it.basis_points),
        })
    }
}
