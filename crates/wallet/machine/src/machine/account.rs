//! Reads the account: catches up with its records, and proves that doomed orders are dead.

use std::{collections::BTreeSet, mem, sync::Arc};

use tally_api::{AccountAnswer, Answer, Call, CommittedTransaction, Refusal, TransactionsPage};
use tally_kernel::AccountState;
use tally_protocol::{AccountLeaf, CheckedReceipt, EMPTY_COMMITMENT, Hash, Intent};

use super::{
    CallId, Change, Done, Event, HeldNote, Settled,
    calls::{Lane, Question},
    work::{Step, unsound},
};
use crate::{
    Action, Failure, Key, Time,
    record::{Envelope, Record},
};

#[derive(Clone, Default)]
pub(super) struct AccountReader {
    /// The last call whose proof showed that the wallet had read every transaction.
    pub checked: CallId,
    /// When to read the account again, though nothing says that it has moved.
    pub read_at: Option<Time>,
    pub reclaim_when_located: BTreeSet<Hash>,
    walk: Option<Walk>,
}

impl AccountReader {
    pub fn is_resting(&self) -> bool {
        self.walk.is_none()
    }

    pub fn read_by(&mut self, time: Time) {
        self.read_at = Some(self.read_at.map_or(time, |at| at.min(time)));
    }
}

/// An account proof that passed its check.
#[derive(Clone, Copy)]
struct Reading {
    call: CallId,
    asked_at: Time,
    height: u64,
}

/// The way back from the account's newest transaction to the wallet's state.
#[derive(Clone)]
struct Walk {
    /// The proof that started it.
    reading: Reading,
    /// The newest transaction that is still to be found, and its block.
    nonce: u64,
    block: u64,
    /// What the pages of `block` have held so far, oldest first.
    in_block: Vec<Opened>,
    /// Newest first.
    found: Vec<Opened>,
}

/// A committed transaction whose record has been read.
#[derive(Clone)]
pub(super) struct Opened {
    intent: Intent,
    receipt: CheckedReceipt,
    envelope: Arc<Envelope>,
    record: Record,
    first_position: Option<u64>,
}

impl Step<'_> {
    pub fn doom(&mut self, key: &Key, failure: Failure) {
        self.work.orders.doom(key, failure, self.core.next_call);
        self.work.account.read_at = Some(self.now);
    }

    pub fn read_account(&mut self) {
        if self.is_asking(Lane::Account) {
            return;
        }
        let account = self.core.keys.account();
        let transactions = |block, from_nonce| Call::Transactions {
            account,
            block,
            from_nonce,
        };
        // Positions come first, since a later record may name one.
        let call = if let Some(&(block, nonce)) = self.core.progress.unlocated.first() {
            transactions(block, nonce)
        } else if let Some(walk) = &self.work.account.walk {
            let read = walk.in_block.last().map(|it| it.intent.nonce());
            transactions(walk.block, read.unwrap_or(self.nonce()) + 1)
        } else if self.work.stale
            || self
                .work
                .account
                .read_at
                .is_some_and(|at| self.has_reached(at))
        {
            self.work.account.read_at = None;
            Call::Account(account)
        } else {
            return;
        };
        self.ask(Lane::Account, call);
    }

    pub fn account_answer(&mut self, question: &Question, answer: Answer) -> Result<(), Refusal> {
        match question.call {
            Call::Transactions {
                block, from_nonce, ..
            } => {
                let page = answer.try_into()?;
                if self.core.progress.unlocated.first() == Some(&(block, from_nonce)) {
                    self.locate(from_nonce, page)
                } else {
                    self.walk_back(page)
                }
            }
            _ => self.account_proved(question, answer.try_into()?),
        }
    }

    fn account_proved(
        &mut self,
        question: &Question,
        answer: AccountAnswer,
    ) -> Result<(), Refusal> {
        let tip = self.check_tip(question, answer.tip)?;
        let account = self.core.keys.account();
        let leaf = answer.proof.check(&tip, &account).map_err(unsound)?;
        let reading = Reading {
            call: question.id,
            asked_at: question.sent_at.unwrap_or(self.now),
            height: tip.height,
        };
        match leaf {
            Some(AccountLeaf { nonce, height, .. }) if nonce > self.nonce() => {
                self.work.stale = true;
                self.work.account.walk = Some(Walk {
                    reading,
                    nonce,
                    block: height,
                    in_block: Vec::new(),
                    found: Vec::new(),
                });
            }
            _ => {
                if self.core.progress.state.is_none() {
                    let commitment = leaf.map_or(EMPTY_COMMITMENT, |leaf| leaf.commitment);
                    self.core.progress.state = Some(self.opening_state(commitment));
                }
                self.caught_up(reading);
            }
        }
        Ok(())
    }

    fn walk_back(&mut self, page: TransactionsPage) -> Result<(), Refusal> {
        let mut opened = Vec::new();
        for transaction in page.transactions {
            let Some(transaction) = self.open_listed(transaction)? else {
                return Ok(());
            };
            opened.push(transaction);
        }
        let known = self.nonce();
        let Some(walk) = &mut self.work.account.walk else {
            return Ok(());
        };
        if walk.nonce > known {
            walk.take_page(opened, page.more)?;
        }
        // The wallet's own receipt may have come meanwhile.
        if walk.nonce <= known
            && self.core.progress.unlocated.is_empty()
            && let Some(walk) = self.work.account.walk.take()
        {
            walk.found.into_iter().rev().for_each(|it| self.settle(it));
            if !self.work.locked_out {
                self.caught_up(walk.reading);
            }
        }
        Ok(())
    }

    /// Up to the reading's height, the account has no transaction that is still unread.
    fn caught_up(&mut self, reading: Reading) {
        let Reading { call, height, .. } = reading;
        self.work.stale = false;
        self.work.account.checked = call;
        if self.core.progress.open_until <= height {
            self.core.progress.open_until = 0;
        }
        self.save_progress();
        for (order, failure) in self.work.orders.take_failed(call, height) {
            let key = order.key.clone();
            self.save(Change::Failed(order, failure));
            self.tell(Event::Failed { key, failure });
        }
        let lost = self.core.notes.by_position.extract_if(.., |_, entry| {
            entry.spent_at.is_some_and(|spent| spent <= height)
        });
        for (position, entry) in lost.collect::<Vec<_>>() {
            self.save(Change::NoteLost(position));
            self.tell(Event::NoteLost(entry.held));
        }
        if let Some(verdict) = self.work.orders.next_verdict_height() {
            // The chain has gone on while the answer was on its way.
            let at = reading.asked_at + self.blocks(verdict.saturating_sub(height));
            self.work.account.read_by(at);
        }
    }

    fn locate(&mut self, nonce: u64, page: TransactionsPage) -> Result<(), Refusal> {
        let missing = || unsound("it leaves out a transaction");
        let first = page.transactions.into_iter().next().ok_or_else(missing)?;
        let opened = self.open_listed(first)?;
        let opened = opened.filter(|it| it.intent.nonce() == nonce);
        let opened = opened.ok_or_else(missing)?;
        self.core.progress.unlocated.remove(0);
        self.hold_reclaimable(&opened, &self.orders_of(&opened));
        if self.core.progress.unlocated.is_empty() {
            self.work.account.reclaim_when_located.clear();
        }
        self.save_progress();
        Ok(())
    }

    fn open_listed(&mut self, listed: CommittedTransaction) -> Result<Option<Opened>, Refusal> {
        let intent = Intent::decode(&self.genesis().network(), listed.intent);
        let intent = intent.map_err(unsound)?;
        let receipt = listed.receipt.check(self.headers, intent.id());
        let receipt = receipt.map_err(unsound)?;
        if intent.account() != self.core.keys.account() {
            return Err(unsound("it lists another account's transaction"));
        }
        let first_position = intent.outputs().next().map(|output| {
            let path = listed.first_note.ok_or_else(|| unsound("no note path"))?;
            let position = path.check(receipt.header(), &output.commitment);
            position.map_err(unsound)
        });
        let first_position = first_position.transpose()?;
        Ok(self.open(intent, receipt, first_position))
    }

    /// `None` if these keys cannot read the record, which stops the wallet.
    pub fn open(
        &mut self,
        intent: Intent,
        receipt: CheckedReceipt,
        first_position: Option<u64>,
    ) -> Option<Opened> {
        let generation = self.core.progress.generation;
        let Some((envelope, record)) = Envelope::open(&self.core.keys, generation, &intent) else {
            self.lock_out();
            return None;
        };
        Some(Opened {
            intent,
            receipt,
            envelope: Arc::new(envelope),
            record,
            first_position,
        })
    }

    /// Moves the wallet past the account's next transaction, whichever device made it.
    pub fn settle(&mut self, opened: Opened) {
        if opened.intent.nonce() != self.nonce() + 1 || self.work.locked_out {
            return;
        }
        let (keys, progress) = (&self.core.keys, &mut self.core.progress);
        let generation = opened.envelope.generation;
        let rotated = generation != progress.generation;
        let state = AccountState {
            owner: match progress.state {
                Some(state) if !rotated => state.owner,
                _ => keys.owner(generation).public(),
            },
            nonce: opened.intent.nonce(),
            balance: opened.record.balance,
            salt: opened.envelope.salt(),
        };
        if state.commitment(&keys.account()) != opened.intent.new_commitment() {
            return self.lock_out();
        }
        progress.state = Some(state);
        progress.generation = generation;
        progress.last_height = opened.receipt.header().height;
        progress.open_until = 0;
        if rotated {
            self.save(Change::Keys(self.core.keys.through(generation)));
        }
        self.work.orders.forget_attempts();
        self.work.attempts.reset();
        self.work.calls.cancel(Lane::Attempt);

        let orders = self.orders_of(&opened);
        self.hold_reclaimable(&opened, &orders);
        let settled = Arc::new(Settled {
            intent: opened.intent,
            receipt: opened.receipt,
            orders,
            consumed: opened.record.consumed,
            balance: state.balance,
        });
        self.save(Change::Settled(settled.clone()));
        self.save_progress();
        self.end_orders(&settled);
        self.consume_notes(&settled);
        self.tell(Event::Settled(settled));
    }

    fn end_orders(&mut self, settled: &Arc<Settled>) {
        let mut commitments = settled.intent.outputs().map(|output| output.commitment);
        for done in &settled.orders {
            let note = done.note.as_ref().and_then(|_| commitments.next());
            let Some(order) = self.work.orders.remove(&done.key) else {
                continue;
            };
            self.tell(if order.action == done.action {
                Event::Committed {
                    key: order.key,
                    note,
                    transaction: settled.clone(),
                }
            } else {
                Event::Failed {
                    key: order.key,
                    failure: Failure::KeyReused,
                }
            });
        }
        if self.work.orders.next_verdict_height().is_some() {
            self.work.account.read_at = Some(self.now);
        }
    }

    fn consume_notes(&mut self, settled: &Arc<Settled>) {
        for &position in &settled.consumed {
            if let Some(entry) = self.core.notes.by_position.remove(&position) {
                self.tell(Event::NoteConsumed {
                    note: entry.held,
                    transaction: settled.clone(),
                });
            } else if position >= self.core.progress.cursor {
                self.core.notes.consumed_ahead.insert(position);
            }
        }
    }

    fn orders_of(&self, opened: &Opened) -> Vec<Done> {
        let (keys, reference) = (&self.core.keys, opened.intent.reference_height());
        let notes = opened
            .envelope
            .notes(keys, reference, opened.record.payments());
        let mut notes = notes.into_iter();
        let done = |(key, action): &(Key, Action)| Done {
            key: key.clone(),
            action: action.clone(),
            note: matches!(action, Action::Pay(_))
                .then(|| notes.next())
                .flatten(),
        };
        opened.record.orders.iter().map(done).collect()
    }

    fn hold_reclaimable(&mut self, opened: &Opened, orders: &[Done]) {
        let (account, height) = (self.core.keys.account(), opened.receipt.header().height);
        let notes = orders.iter().filter_map(|done| done.note.as_ref()).zip(0..);
        // A note to oneself is found in the mailbox.
        let notes = notes.filter(|(note, _)| note.reclaim.is_some() && note.recipient != account);
        for (note, index) in notes {
            let Some(first_position) = opened.first_position else {
                // A receipt does not say where its notes are.
                let transaction = (height, opened.intent.nonce());
                return self.core.progress.unlocated.push(transaction);
            };
            let held = Arc::new(HeldNote {
                position: first_position + index,
                height,
                time_ms: opened.receipt.header().time_ms,
                commitment: note.commitment(),
                note: note.clone(),
            });
            let due = self
                .work
                .account
                .reclaim_when_located
                .remove(&held.commitment);
            self.core.notes.insert(held.clone(), due);
            self.save(Change::Note(held));
        }
    }

    fn opening_state(&self, commitment: Hash) -> AccountState {
        let owner = self.core.keys.first_owner();
        if commitment == EMPTY_COMMITMENT {
            AccountState::unopened(owner)
        } else {
            AccountState::funded(owner, self.genesis().funding().opening_balance)
        }
    }

    fn nonce(&self) -> u64 {
        self.core.progress.state.map_or(0, |state| state.nonce)
    }

    fn lock_out(&mut self) {
        self.work.locked_out = true;
        self.work.calls = Default::default();
        self.tell(Event::LockedOut);
    }
}

impl Walk {
    fn take_page(&mut self, page: Vec<Opened>, more: bool) -> Result<(), Refusal> {
        let mut run = mem::take(&mut self.in_block);
        let grew = !page.is_empty();
        run.extend(page);
        run.retain(|it| it.intent.nonce() <= self.nonce);
        let nonce = |it: &Opened| it.intent.nonce();
        let unbroken = run.is_sorted_by(|a, b| nonce(a) + 1 == nonce(b));
        let whole = run.last().map(nonce) == Some(self.nonce);
        match run.first() {
            Some(first) if unbroken && whole => {
                (self.nonce, self.block) = (nonce(first) - 1, first.record.previous_height);
                self.found.extend(run.into_iter().rev());
            }
            Some(_) if unbroken && more && grew => self.in_block = run,
            _ => return Err(unsound("it leaves out a transaction")),
        }
        Ok(())
    }
}
