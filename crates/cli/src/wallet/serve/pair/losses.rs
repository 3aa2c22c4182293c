//! Each server sends the other the lost payments that it knows of.

use std::time::Duration;

use anyhow::Result;
use axum::{Json, extract::State};
use serde::{Deserialize, Serialize};
use tally_protocol::AccountId;
use tally_wallet::{Book, LostCursor, LostPayments, OpenWallet};
use tokio::time::sleep;

use super::{Pair, copies::COPY_WITHIN, pair_of};
use crate::wallet::serve::{
    Shared,
    answers::{Body, JsonResult},
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Under 1 MB with the longest memos.
const PAYMENTS_A_CALL: usize = 128;

#[derive(Serialize, Deserialize)]
pub struct Losses {
    account: AccountId,
    page: LostPayments,
}

impl Pair {
    /// Sends all of them whenever their number changes, and to each new run of the partner.
    pub(super) async fn send_losses(&self, wallet: &OpenWallet) -> Result<()> {
        let mut sent = None;
        loop {
            let partner = self.election.borrow().partner().map(|it| it.tenure());
            let count = wallet.read(Book::count_lost).await?;
            let due = partner.map(|it| (it, count)).filter(|_| count > 0);
            if due.is_some() && due != sent && self.send_each_loss(wallet).await.is_ok() {
                sent = due;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn send_each_loss(&self, wallet: &OpenWallet) -> Result<()> {
        let (account, mut cursor) = (self.account, LostCursor::default());
        loop {
            let read = wallet.read(move |book| book.lost_payments(cursor, PAYMENTS_A_CALL));
            let (page, next) = read.await?;
            let losses = Losses { account, page };
            self.call::<()>("losses", &losses, COPY_WITHIN).await?;
            if losses.page.is_last() {
                return Ok(());
            }
            cursor = next;
        }
    }
}

pub async fn hear_losses(State(api): Shared, Body(losses): Body<Losses>) -> JsonResult<()> {
    pair_of(&api, losses.account)?;
    Ok(Json(api.wallet.copy_lost_payments(losses.page).await?))
}
