//! One thread that sends proved transactions, and checks every answer.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashMap;
use tally_api::{Answer, Call, Cause, ReplyBody, pb};
use tally_client::{CheckedReader, Client};
use tally_node::ClientFile;
use tally_protocol::{CheckedHeader, IntentFields, NeverReason, Outcome, Reference, Transaction};
use tokio::sync::mpsc;

use super::{
    accounts::SeededAccounts,
    observed::Observed,
    pace::{Load, Pace},
    receipts::KnownHeaders,
    signer::Signer,
    traffic::{Account, Conflict, Traffic},
};

const TICK: Duration = Duration::from_millis(1);
/// Replies are read between bursts, so a sender that has fallen behind still sees its receipts.
const LONGEST_BURST: u64 = 256;
/// After the last measured second, every transaction must have its outcome within this.
const SETTLING: Duration = Duration::from_secs(30);

pub(crate) struct SenderPlan {
    pub network: ClientFile,
    pub accounts: SeededAccounts,
    pub senders: u64,
    /// For each sender.
    pub load: Load,
    /// In percent.
    pub late_claims: u32,
    pub start: Instant,
    pub measured: Range<Instant>,
}

struct Submission {
    account: Account,
    transaction: Transaction,
    proof: Bytes,
    first_sent: Instant,
    /// The gateway has accepted it, so the next call only waits for its outcome.
    is_accepted: bool,
    /// Two attempts share this, and exactly one of them must commit.
    conflict: Option<(u64, Conflict)>,
}

struct Sender {
    plan: Arc<SenderPlan>,
    client: Client,
    signer: Signer,
    traffic: Traffic,
    pace: Pace,
    tip: CheckedHeader,
    headers: KnownHeaders,
    idle: Vec<Account>,
    /// Refused attempts and rivals, which go before new ones.
    next: VecDeque<Box<Submission>>,
    /// For each conflict that is half decided, whether that half committed.
    half_decided: HashMap<u64, bool>,
    unresolved: u64,
    sent: u64,
    replies: mpsc::UnboundedSender<(Box<Submission>, ReplyBody)>,
    observed: Observed,
}

pub(crate) async fn run(plan: Arc<SenderPlan>, index: u64, signer: Signer) -> Result<Observed> {
    let SenderPlan {
        network, accounts, ..
    } = &*plan;
    let own = (index..accounts.count).step_by(plan.senders as usize);
    let rows = own.map(|number| accounts.first_state(&network.keyring.network(), number));
    let idle = rows
        .map(|row| Account {
            id: row.account,
            commitment: row.commitment,
            nonce: 0,
        })
        .collect();
    let client = Client::to_network(network)?;
    let reader = CheckedReader::new(client.clone(), network.keyring.clone());
    tokio::time::sleep_until(plan.start.into()).await;
    let (replies, replied) = mpsc::unbounded_channel();
    let sender = Sender {
        traffic: Traffic::new(accounts, index, plan.late_claims)?,
        pace: Pace::new(plan.load),
        tip: reader.tip().await?,
        headers: KnownHeaders::default(),
        plan,
        client,
        signer,
        idle,
        next: VecDeque::new(),
        half_decided: HashMap::default(),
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
        mut replied: mpsc::UnboundedReceiver<(Box<Submission>, ReplyBody)>,
        reader: &CheckedReader,
    ) -> Result<Observed> {
        let (start, end) = (self.plan.start, self.plan.measured.end);
        loop {
            let now = Instant::now();
            if now >= end && (self.unresolved == 0 || now >= end + SETTLING) {
                break;
            }
            let under_way = self.unresolved - self.next.len() as u64;
            let burst = self.pace.take(now - start, under_way, LONGEST_BURST);
            (0..burst).for_each(|_| self.send_one(now));

            let mut stale = Vec::new();
            while let Ok((attempt, reply)) = replied.try_recv() {
                stale.extend(self.take_reply(attempt, reply, now));
            }
            if !stale.is_empty() {
                self.tip = reader.tip().await?;
                stale.into_iter().for_each(|it| self.prove_again(it));
            }
            if burst == LONGEST_BURST {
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

    fn send_one(&mut self, now: Instant) {
        let Some(attempt) = self.next.pop_front().or_else(|| self.new_attempt(now)) else {
            return;
        };
        let intent = attempt.transaction.intent.bytes().clone();
        let call = match attempt.is_accepted {
            true => Call::Outcome {
                intent,
                wait_ms: SETTLING.as_millis() as u32,
            },
            false => Call::Submit {
                intent,
                reference: attempt.transaction.reference,
                proof: attempt.proof.clone(),
            },
        };
        self.sent += 1;
        self.observed.offered += u64::from(self.plan.measured.contains(&now));
        let (request, replies) = (call.at_least(self.tip.height), self.replies.clone());
        // By its id, so that an attempt keeps to one gateway and rivals often meet only in the log.
        let gateway = attempt.transaction.intent.id().0[0].into();
        _ = self
            .client
            .send_from(gateway, request.into(), move |reply| {
                _ = replies.send((attempt, reply))
            });
    }

    fn draw_account(&mut self) -> Option<Account> {
        let count = self.idle.len();
        (count > 0).then(|| self.idle.swap_remove(self.traffic.below(count)))
    }

    fn new_attempt(&mut self, now: Instant) -> Option<Box<Submission>> {
        if now >= self.plan.measured.end {
            return None;
        }
        let (account, plan) = (self.draw_account()?, self.plan.clone());
        let genesis = &plan.network.keyring;
        let mut fields = self.traffic.next(genesis, &account, &self.tip);
        let rival = self.traffic.conflict().and_then(|kind| match kind {
            Conflict::Nonce => Some((kind, account)),
            Conflict::Note => Some((kind, self.draw_account()?)),
        });
        let conflict = rival.map(|(kind, _)| (self.sent, kind));
        if let Some((kind, owner)) = rival {
            let mut theirs = self.traffic.next(genesis, &owner, &self.tip);
            if kind == Conflict::Note {
                let note = self.traffic.nullifier(genesis, &self.tip);
                fields.nullifiers.push(note);
                theirs.nullifiers.push(note);
            }
            let rival = self.prove(owner, &theirs, conflict, now);
            self.next.push_back(rival);
        }
        Some(self.prove(account, &fields, conflict, now))
    }

    fn prove(
        &mut self,
        account: Account,
        fields: &IntentFields,
        conflict: Option<(u64, Conflict)>,
        now: Instant,
    ) -> Box<Submission> {
        let intent = fields.encode(&self.plan.network.keyring.network());
        let transaction = Transaction {
            intent: intent.expect("the fields are within every limit"),
            reference: Reference::of(&self.tip),
        };
        self.unresolved += 1;
        Box::new(Submission {
            account,
            proof: self.signer.prove(transaction.id()),
            transaction,
            first_sent: now,
            is_accepted: false,
            conflict,
        })
    }

    fn prove_again(&mut self, mut attempt: Box<Submission>) {
        self.observed.expired += 1;
        attempt.transaction.reference = Reference::of(&self.tip);
        attempt.proof = self.signer.prove(attempt.transaction.id());
        self.next.push_back(attempt);
    }

    /// Returns an attempt whose reference block has become too old.
    fn take_reply(
        &mut self,
        mut attempt: Box<Submission>,
        reply: ReplyBody,
        now: Instant,
    ) -> Option<Box<Submission>> {
        if let ReplyBody::Outcome(pb::OutcomeResponse {
            outcome: Some(pb::outcome_response::Outcome::Committed(receipt)),
            ..
        }) = &reply
        {
            self.take_receipt(&attempt, receipt, now);
            self.end(&attempt, true);
            return None;
        }
        attempt.is_accepted = false;
        let mistake = match reply.into_response().map(|response| response.answer) {
            Ok(Answer::Outcome(Outcome::Never { reason, .. })) => {
                match (reason, attempt.conflict.map(|(_, kind)| kind)) {
                    // The winner's receipt frees the account.
                    (NeverReason::NonceTaken, Some(Conflict::Nonce)) => None,
                    (NeverReason::NoteSpent(_), Some(Conflict::Note)) => {
                        self.idle.push(attempt.account);
                        None
                    }
                    _ => Some(format!("will never commit: {reason}")),
                }
            }
            Ok(Answer::Outcome(outcome)) => {
                attempt.is_accepted = matches!(outcome, Outcome::Accepted { .. });
                self.next.push_back(attempt);
                return None;
            }
            Ok(_) => Some("the answer was to another question".to_owned()),
            Err(refusal) if refusal.cause() == Cause::StaleReference => return Some(attempt),
            Err(refusal) if refusal.cause().is_temporary() && refusal.retry_after_ms > 0 => {
                self.observed.refused += u64::from(self.plan.measured.contains(&now));
                self.next.push_back(attempt);
                return None;
            }
            Err(refusal) => Some(format!("refused with no retry signal: {refusal}")),
        };
        match mistake {
            Some(mistake) => self.observed.wrong_answer(mistake),
            None => self.observed.lost += u64::from(self.plan.measured.contains(&now)),
        }
        self.end(&attempt, false);
        None
    }

    fn end(&mut self, attempt: &Submission, committed: bool) {
        self.unresolved -= 1;
        let Some((conflict, _)) = attempt.conflict else {
            return;
        };
        match self.half_decided.remove(&conflict) {
            None => _ = self.half_decided.insert(conflict, committed),
            Some(other) if other == committed => self
                .observed
                .wrong_answer("of two rivals, both committed or neither did"),
            Some(_) => {}
        }
    }

    fn take_receipt(&mut self, attempt: &Submission, receipt: &[u8], now: Instant) {
        let (intent, first_sent) = (&attempt.transaction.intent, attempt.first_sent);
        let (header, position) = match self.headers.split(&self.plan.network.keyring, receipt) {
            Ok(halves) => halves,
            Err(error) => return self.observed.wrong_answer(error),
        };
        self.pace.count_receipt();
        let (observed, measured) = (&mut self.observed, &self.plan.measured);
        observed
            .receipts_by_height
            .entry(header.height)
            .or_default()
            .add(intent.id(), position);
        if measured.contains(&now) {
            let since = now - measured.start;
            observed.second(since.as_secs()).committed += 1;
            observed.committed_bytes += intent.bytes().len() as u64;
            if header.height > self.tip.height {
                (observed.first_receipt_ms).insert(header.height, since.as_millis() as u64);
            }
        }
        if measured.contains(&first_sent) {
            let second = observed.second((first_sent - measured.start).as_secs());
            second.waits.record(first_sent.elapsed());
        }
        if header.height > self.tip.height {
            self.tip = header.clone();
        }
        self.idle.push(Account {
            id: attempt.account.id,
            commitment: intent.new_commitment(),
            nonce: intent.nonce(),
        });
    }
}
