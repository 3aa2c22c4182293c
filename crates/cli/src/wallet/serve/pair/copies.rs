//! Each server sends the other its requests, and a change is confirmed only once that has answered.

use std::{
    sync::atomic::Ordering::SeqCst,
    time::{Duration, Instant},
};

use anyhow::Result;
use axum::{Json, extract::State};
use serde::{Deserialize, Serialize};
use tally_protocol::AccountId;
use tally_wallet::{Copied, Error, OpenWallet, RequestChanges, RequestSender};
use tokio::time::{sleep, timeout};

use super::{CALL_EVERY, Pair, Role, SILENCE, pair_of};
use crate::wallet::serve::{
    Shared,
    answers::{Body, JsonResult},
};

/// About 150 kB, and under 1 MB with the longest memos. It is halved after each call that fails.
const REQUESTS_A_CALL: usize = 512;
/// The partner writes them to its file, which may be busy with a long write of its own.
pub(super) const COPY_WITHIN: Duration = SILENCE.saturating_mul(4);
/// It takes a write, so no sale waits for it.
const NOTE_AGREED_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct Copies {
    account: AccountId,
    is_from_leader: bool,
    /// A server of 0.5.0 does not say, and cannot take a refusal, so it counts as the later.
    led_at: Option<u64>,
    changes: RequestChanges,
}

impl Pair {
    /// Makes a change to a request, and returns once the partner has it or is known to be behind.
    pub async fn share<T, F: Future<Output = Result<T, Error>>>(
        &self,
        change: impl Fn() -> F,
    ) -> Result<T, Error> {
        loop {
            let refusals = self.refusals.load(SeqCst);
            let made = change().await?;
            self.changed.send_modify(|it| *it += 1);
            let wanted = *self.changed.borrow();
            let (mut shared, mut election) = (self.shared.subscribe(), self.election.subscribe());
            tokio::select! {
                _ = shared.wait_for(|it| *it >= wanted) => {}
                _ = election.wait_for(|it| it.is_ahead() && it.candidate().leads) => {}
            }
            // A partner that has taken the lead meanwhile may have refused this very change.
            if self.refusals.load(SeqCst) == refusals {
                return Ok(made);
            }
            if !self.leads() {
                let why = "the lead of the pair has changed, so repeat the call";
                return Err(Error::Unreachable(why.to_owned()));
            }
        }
    }

    /// Refuses unless the partner would hear of a change. One that is away may be judging payments by itself.
    pub async fn check_is_not_parted(&self) -> Result<(), Error> {
        self.share(async || Ok(())).await?;
        if self.role() == Role::Leader && !self.election.borrow().is_ahead() {
            return Ok(());
        }
        let why = "the other server of the pair may be taking payments, and would not hear of this change to a request. If it is gone for good, start this one without --partner";
        Err(Error::Unreachable(why.to_owned()))
    }

    pub fn check_partner_reads_withdrawals(&self) -> Result<(), Error> {
        let why = "the other server of the pair runs 0.5.0, and would not learn of a withdrawal: upgrade it first";
        match self.partner_is_old.load(SeqCst) {
            true => Err(Error::Unreachable(why.to_owned())),
            false => Ok(()),
        }
    }

    pub(super) async fn send_requests(&self, wallet: &OpenWallet) -> Result<()> {
        let (mut sender, mut changed) = (RequestSender::default(), self.changed.subscribe());
        let (mut limit, mut has_told) = (REQUESTS_A_CALL, false);
        let mut noted_at = Instant::now();
        loop {
            let (count, changes);
            count = *changed.borrow_and_update();
            let read = wallet.read(move |book| Ok((sender.poll_changes(book, limit)?, sender)));
            (changes, sender) = read.await?;
            let copies = Copies {
                account: self.account,
                is_from_leader: self.leads(),
                led_at: Some(self.led_at.load(SeqCst)),
                changes,
            };
            let answer: Copied = match self.call("requests", &copies, COPY_WITHIN).await {
                Ok(answer) => answer,
                Err(why) => {
                    if matches!(self.role(), Role::Leader | Role::Follower) && !has_told {
                        eprintln!("the partner could not be sent this server's requests: {why:#}");
                        has_told = true;
                    }
                    limit = limit.div_ceil(2);
                    self.set_is_ahead(true);
                    sleep(CALL_EVERY).await;
                    continue;
                }
            };
            (limit, has_told) = (REQUESTS_A_CALL.min(2 * limit), false);
            if answer.refuses_any() {
                self.refusals.fetch_add(1, SeqCst);
                wallet.take_back_refused(answer.clone()).await?;
            }
            let (changes, is_done) = (&copies.changes, copies.changes.were_the_last(&answer));
            if is_done || !changes.were_taken(&answer) {
                self.set_is_ahead(!is_done);
            }
            sender.handle_answer(changes, answer);
            if is_done {
                self.shared.send_replace(count);
                if noted_at.elapsed() > NOTE_AGREED_EVERY {
                    wallet.note_agreed(copies.changes).await?;
                    noted_at = Instant::now();
                }
                _ = timeout(CALL_EVERY, changed.changed()).await;
            }
        }
    }

    fn set_is_ahead(&self, is_ahead: bool) {
        if self.election.borrow().is_ahead() != is_ahead {
            self.election.send_modify(|it| it.handle_is_ahead(is_ahead));
        }
    }
}

pub async fn hear_requests(State(api): Shared, Body(copies): Body<Copies>) -> JsonResult<Copied> {
    let pair = pair_of(&api, copies.account)?;
    pair.partner_is_old.store(copies.led_at.is_none(), SeqCst);
    pair.partner_led_at
        .fetch_max(copies.led_at.unwrap_or(0), SeqCst);
    let senders = (copies.is_from_leader, copies.led_at.unwrap_or(u64::MAX));
    let prevails = senders >= (pair.leads(), pair.led_at.load(SeqCst));
    let answer = api
        .wallet
        .copy_requests(copies.changes.clone(), prevails)
        .await?;
    if copies.changes.were_the_last(&answer) {
        // It changes nobody's role, so no waiting call is woken.
        pair.election.send_if_modified(|it| {
            it.handle_all_requests_copied();
            false
        });
    }
    Ok(Json(answer))
}
