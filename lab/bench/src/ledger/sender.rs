//! One thread that sends at a fixed pace, whatever the ledger does, and checks every answer.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use tally_api::{Answer, Call, ReplyBody, Response, pb};
use tally_client::{CheckedReader, Client};
use tally_node::ClientFile;
use tally_protocol::{CheckedHeader, Intent, Never, NeverReason, Outcome};
use tokio::sync::{mpsc, oneshot};

use super::{
    accounts::Accounts,
    observed::Observed,
    receipts::KnownHeaders,
    signer::Signer,
    traffic::{Account, Traffic},
};

const TICK: Duration = Duration::from_millis(1);
/// Replies are read between bursts, so a sender that has fallen behind still sees its receipts.
const LONGEST_BURST: u64 = 256;
/// A sender gives up on what it could not send within this, and the summary shows less offered.
const LONGEST_CATCH_UP: Duration = Duration::from_millis(250);
/// Two lifetimes: by then every transaction has committed or expired.
const SETTLING: Duration = Duration::from_secs(30);

pub(crate) struct Plan {
    pub network: ClientFile,
    pub accounts: Accounts,
    pub senders: u64,
    pub rate_per_sender: f64,
    pub start: Instant,
    pub measured: Range<Instant>,
}

struct Transaction {
    account: Account,
    intent: Intent,
    proof: Bytes,
    first_sent: Instant,
}

struct Sender {
    plan: Arc<Plan>,
    client: Client,
    signer: Signer,
    traffic: Traffic,
    reference: CheckedHeader,
    headers: KnownHeaders,
    idle: Vec<Account>,
    refused: VecDeque<Box<Transaction>>,
    unresolved: u64,
    sent: u64,
    replies: mpsc::UnboundedSender<(Box<Transaction>, ReplyBody)>,
    observed: Observed,
}

pub(crate) fn spawn(
    plan: Arc<Plan>,
    index: u64,
    signer: Signer,
) -> oneshot::Receiver<Result<Observed>> {
    let (done, result) = oneshot::channel();
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        _ = done.send(
            runtime
                .map_err(Into::into)
                .and_then(|runtime| runtime.block_on(run(plan, index, signer))),
        );
    });
    result
}

async fn run(plan: Arc<Plan>, index: u64, signer: Signer) -> Result<Observed> {
    let Plan {
        network, accounts, ..
    } = &*plan;
    let own = (index..accounts.count).step_by(plan.senders as usize);
    let rows = own.map(|number| accounts.first_state(&network.genesis.network(), number));
    let idle = rows
        .map(|row| Account {
            id: row.account,
            commitment: row.commitment,
            nonce: 0,
        })
        .collect();
    let client = Client::to_gateways(&network.authority_pem, &network.gateways)?;
    let reader = CheckedReader::new(client.clone(), network.genesis.clone());
    tokio::time::sleep_until(plan.start.into()).await;
    let (replies, replied) = mpsc::unbounded_channel();
    let sender = Sender {
        traffic: Traffic::new(accounts, index)?,
        reference: reader.tip().await?,
        headers: KnownHeaders::default(),
        plan,
        client,
        signer,
        idle,
        refused: VecDeque::new(),
        unresolved: 0,
        sent: 0,
        replies,
        observed: Observed::default(),
    };
    sender.run(replied, &reader).await
}

impl Sender {
    async fn run(
        mut self,
        mut replied: mpsc::UnboundedReceiver<(Box<Transaction>, ReplyBody)>,
        reader: &CheckedReader,
    ) -> Result<Observed> {
        let (start, end, rate) = (
            self.plan.start,
            self.plan.measured.end,
            self.plan.rate_per_sender,
        );
        let mut turns = 0;
        loop {
            let now = Instant::now();
            if now >= end && (self.unresolved == 0 || now >= end + SETTLING) {
                break;
            }
            let due = ((now - start).as_secs_f64() * rate) as u64;
            turns = due
                .saturating_sub(1 + (LONGEST_CATCH_UP.as_secs_f64() * rate) as u64)
                .max(turns);
            let burst = (due - turns).min(LONGEST_BURST);
            (0..burst).for_each(|_| self.send_one(now));
            turns += burst;

            let expired_before = self.observed.expired;
            while let Ok((transaction, reply)) = replied.try_recv() {
                self.take_reply(transaction, reply);
            }
            if self.observed.expired > expired_before {
                self.reference = reader.tip().await?;
            }
            if turns < due {
                tokio::task::yield_now().await
            } else {
                tokio::time::sleep(TICK).await
            }
        }
        for _ in 0..self.unresolved {
            self.observed
                .wrong_answer("a transaction never got its outcome");
        }
        Ok(self.observed)
    }

    /// Refused transactions go before new ones.
    fn send_one(&mut self, now: Instant) {
        let Some(transaction) = self
            .refused
            .pop_front()
            .or_else(|| self.new_transaction(now))
        else {
            return;
        };
        let call = Call::Submit {
            intent: transaction.intent.bytes().clone(),
            proof: transaction.proof.clone(),
        };
        let replies = self.replies.clone();
        self.sent += 1;
        self.observed.offered += u64::from(self.plan.measured.contains(&now));
        let request = call.at_least(self.reference.height);
        self.client
            .send_from(self.sent as usize, request.into(), move |reply| {
                _ = replies.send((transaction, reply))
            });
    }

    fn new_transaction(&mut self, now: Instant) -> Option<Box<Transaction>> {
        if self.idle.is_empty() || now >= self.plan.measured.end {
            return None;
        }
        let account = self.idle.swap_remove(self.traffic.below(self.idle.len()));
        let intent = self
            .traffic
            .next(&self.plan.network.genesis, &account, &self.reference);
        let proof = self.signer.prove(intent.id());
        self.unresolved += 1;
        Some(Box::new(Transaction {
            account,
            intent,
            proof,
            first_sent: now,
        }))
    }

    fn take_reply(&mut self, transaction: Box<Transaction>, reply: ReplyBody) {
        if let ReplyBody::Outcome(pb::OutcomeResponse {
            outcome: Some(pb::outcome_response::Outcome::Committed(receipt)),
            ..
        }) = &reply
        {
            self.unresolved -= 1;
            return self.take_receipt(&transaction, receipt);
        }
        match reply.into_response() {
            Ok(Response {
                answer: Answer::Outcome(outcome),
                ..
            }) => match outcome {
                Outcome::Pending { .. } => return self.refused.push_back(transaction),
                Outcome::Committed(_) => unreachable!("a receipt is taken undecoded"),
                Outcome::Never(Never {
                    reason: NeverReason::Expired,
                    ..
                }) => {
                    self.observed.expired += 1;
                    self.observed.waits_us.saturating_record(u64::MAX);
                    self.idle.push(transaction.account);
                }
                Outcome::Never(never) => self
                    .observed
                    .wrong_answer(format_args!("will never commit: {}", never.reason)),
            },
            Ok(_) => self
                .observed
                .wrong_answer("the answer was to another question"),
            Err(refusal) if refusal.cause().is_temporary() && refusal.retry_after_ms > 0 => {
                self.observed.refused += u64::from(self.plan.measured.contains(&Instant::now()));
                return self.refused.push_back(transaction);
            }
            Err(refusal) => self
                .observed
                .wrong_answer(format_args!("refused with no retry signal: {refusal}")),
        }
        self.unresolved -= 1;
    }

    fn take_receipt(&mut self, transaction: &Transaction, receipt: &[u8]) {
        let Transaction {
            account,
            intent,
            first_sent,
            ..
        } = transaction;
        let (header, position) = match self.headers.split(&self.plan.network.genesis, receipt) {
            Ok(halves) => halves,
            Err(error) => return self.observed.wrong_answer(error),
        };
        let (now, observed, measured) = (Instant::now(), &mut self.observed, &self.plan.measured);
        observed
            .receipts_by_height
            .entry(header.height)
            .or_default()
            .add(intent.id(), position);
        if measured.contains(&now) {
            observed.committed += 1;
            observed.committed_bytes += intent.bytes().len() as u64;
        }
        if measured.contains(first_sent) {
            observed
                .waits_us
                .saturating_record((now - *first_sent).as_micros() as u64);
        }
        if header.height > self.reference.height {
            self.reference = header.clone();
        }
        self.idle.push(Account {
            id: account.id,
            commitment: intent.new_commitment(),
            nonce: intent.nonce(),
        });
    }
}
