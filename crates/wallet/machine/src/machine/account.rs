//! Reads the account, and walks back through the transactions that the wallet has not seen.

use std::{collections::BTreeSet, mem, time::Duration};

use tally_api::{AccountAnswer, Answer, Call, Refusal, TransactionsPage};
use tally_kernel::AccountState;
use tally_protocol::{AccountLeaf, CheckedHeader, EMPTY_COMMITMENT, Hash};

use super::{
    CallId, Change, Core, Event,
    calls::{Question, Topic},
    currency::Currency,
    governing::Governing,
    holds::Party,
    rulebook::RulebookReader,
    settle::Opened,
    work::{Step, Work, unsound},
};
use crate::Time;

const LOOK_FOR_CAPTURES: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(super) struct AccountReader {
    /// The last call whose proof showed that the wallet had read every transaction.
    pub checked: CallId,
    /// The account may be ahead of the wallet until this call, or a later one, has shown that.
    needed: CallId,
    /// When to read the account again, though nothing says that it has moved.
    read_at: Option<Time>,
    /// The last height that [`read_once_at`](Self::read_once_at) was given.
    read_height: Option<u64>,
    pub reclaim_when_located: BTreeSet<Hash>,
    pub currency: Currency,
    pub governing: Governing,
    pub rulebook: RulebookReader,
    walk: Option<Walk>,
    /// The lowest nonce at which a walk has failed since the wallet last caught up.
    stuck_at: Option<u64>,
}

impl AccountReader {
    /// While it is, nothing is built.
    pub fn is_behind(&self) -> bool {
        self.needs_a_proof() || self.rulebook.is_behind() || self.currency.next_read().is_some()
    }

    /// One is read beside the rulebook, however long that takes to come.
    fn needs_a_proof(&self) -> bool {
        let for_rulebook = self.rulebook.is_behind() && self.checked < self.rulebook.needed;
        self.checked < self.needed || self.walk.is_some() || for_rulebook
    }

    /// Whether it only goes again over what a failed walk had read.
    pub fn is_repeating(&self) -> bool {
        let is_past = |at| self.walk.as_ref().is_some_and(|it| it.nonce < at);
        self.stuck_at.is_some_and(|at| !is_past(at))
    }

    /// While the chain stands still, a second read would show nothing new.
    pub fn read_once_at(&mut self, height: u64, now: Time) {
        if self.read_height.replace(height) != Some(height) {
            self.read_by(now);
        }
    }

    pub fn read_by(&mut self, time: Time) {
        self.read_at = Some(self.read_at.map_or(time, |at| at.min(time)));
    }
}

impl Work {
    /// Nothing is built until an account proof that is asked for after now has been read.
    pub fn mark_stale(&mut self, core: &Core) {
        self.account.needed = core.next_call;
        let asked = self.calls.on(Topic::Account);
        if asked.is_some_and(|it| matches!(it.call, Call::Account(_)) && it.sent_at.is_some()) {
            self.calls.cancel(Topic::Account);
        }
    }

    /// Reads the account, and then the mailbox to its end.
    pub fn read_everything(&mut self, core: &Core) {
        self.mark_stale(core);
        self.mailbox.read_after = core.next_call;
        self.last_read_of_sync = None;
    }
}

/// An account proof that passed its check.
#[derive(Clone)]
struct Reading {
    call: CallId,
    asked_at: Time,
    tip: CheckedHeader,
    age: Duration,
}

/// The way back from the account's newest transaction to the wallet's state.
#[derive(Clone)]
struct Walk {
    /// The proof that started it.
    reading: Reading,
    /// The newest transaction that is still to be found, and its block.
    nonce: u64,
    block: u64,
    /// What the pages of `block` have held so far, oldest first, and the block before those.
    in_block: Vec<Opened>,
    earlier_block: Option<u64>,
    /// Newest first.
    found: Vec<Opened>,
}

impl Step<'_> {
    pub fn read_account(&mut self) {
        if self.is_asking(Topic::Account) {
            return;
        }
        let account = self.core.keys.account();
        let transactions = |block, from_nonce| Call::Transactions {
            account,
            block,
            from_nonce,
        };
        // A capture by another device puts nothing in the payee's mailbox.
        let mailbox = &self.work.mailbox;
        let mut holds = self.core.notes.expired_holds(Party::Payee, u64::MAX);
        let awaits_captures = (mailbox.watching || mailbox.listening) && holds.next().is_some();
        drop(holds);
        if awaits_captures {
            self.work.account.read_by(self.now + LOOK_FOR_CAPTURES);
        }
        let read_at = self.work.account.read_at;
        let doubt_at = self.work.account.currency.next_read();
        let is_due = doubt_at.is_some_and(|at| self.has_reached(at))
            || read_at.is_some_and(|at| at <= self.now);
        // Positions come first, since a later record may name one.
        let call = if let Some(&(block, nonce)) = self.core.progress.unlocated.first() {
            transactions(block.height, nonce)
        } else if let Some(walk) = &self.work.account.walk {
            let read = walk.in_block.last().map(|it| it.intent.nonce());
            transactions(walk.block, read.unwrap_or(self.core.nonce()) + 1)
        } else if self.work.account.needs_a_proof() || is_due {
            self.work.account.read_at = None;
            Call::Account(account)
        } else {
            // Nothing else has the account read later.
            let is_awaited = awaits_captures || self.work.orders.doomed().next().is_some();
            if let Some(at) = read_at.filter(|_| is_awaited) {
                self.has_reached(at);
            }
            return;
        };
        self.ask(Topic::Account, call);
    }

    pub fn account_answer(&mut self, question: &Question, answer: Answer) -> Result<(), Refusal> {
        let (block, from_nonce) = match question.call {
            Call::Transactions {
                block, from_nonce, ..
            } => (block, from_nonce),
            _ => return self.account_proved(question, answer.try_into()?),
        };
        let page: TransactionsPage = answer.try_into()?;
        let mut opened = Vec::with_capacity(page.transactions.len());
        for listed in page.transactions {
            match self.open_listed(listed)? {
                Some(transaction) => opened.push(transaction),
                None => return Ok(()),
            }
        }
        let unlocated = self.core.progress.unlocated.first();
        if unlocated.is_some_and(|(mark, nonce)| (mark.height, *nonce) == (block, from_nonce)) {
            self.locate(&opened)
        } else {
            self.walk_back(opened, page.more, page.earlier_block);
            Ok(())
        }
    }

    fn account_proved(
        &mut self,
        question: &Question,
        answer: AccountAnswer,
    ) -> Result<(), Refusal> {
        let age = answer.age();
        let tip = self.check_tip(question, answer.tip)?;
        let account = self.core.keys.account();
        let leaf = answer.proof.check(&tip, &account).map_err(unsound)?;
        self.work.account.rulebook.hear(self.core, answer.rulebook);
        if answer.control == tally_api::AccountControl::Frozen {
            self.make_way_for_a_veto();
        }
        let AccountLeaf {
            commitment,
            nonce,
            height,
        } = leaf.unwrap_or(AccountLeaf {
            commitment: EMPTY_COMMITMENT,
            nonce: 0,
            height: 0,
        });
        let reading = Reading {
            call: question.id,
            asked_at: question.sent_at.unwrap_or(self.now),
            tip,
            age,
        };
        if nonce > self.core.nonce() {
            self.work.account.walk = Some(Walk {
                reading,
                nonce,
                block: height,
                in_block: Vec::new(),
                earlier_block: None,
                found: Vec::new(),
            });
            return Ok(());
        }
        let state = self.core.progress.state;
        let state = state.unwrap_or_else(|| self.opening_state(commitment));
        let last_height = self.core.progress.last_height;
        // A receipt may have overtaken the proof.
        if reading.tip.height >= last_height
            && state.nonce > 0
            && (commitment, height) != (state.commitment(&account), last_height)
        {
            return Err(self.start_over());
        }
        self.core.progress.state = Some(state);
        self.caught_up(&reading);
        Ok(())
    }

    fn walk_back(&mut self, page: Vec<Opened>, more: bool, earlier_block: Option<u64>) {
        let known = self.core.nonce();
        let Some(walk) = &mut self.work.account.walk else {
            return;
        };
        if walk.nonce > known && !walk.take_page(page, more, earlier_block, known) {
            // No proof shows which block comes earlier, so an earlier page may be at fault.
            let refusal = unsound("it leaves out a transaction");
            self.walk_again(&refusal);
            return self.tell(Event::Setback(refusal));
        }
        self.finish_walk();
    }

    /// Drops the walk, and reads the account anew after a pause.
    fn walk_again(&mut self, refusal: &Refusal) {
        let reader = &mut self.work.account;
        let failed_at = reader.walk.take().map(|it| it.nonce);
        reader.stuck_at = failed_at.into_iter().chain(reader.stuck_at).min();
        self.work.mark_stale(self.core);
        let question = self.question(Topic::Account, Call::Account(self.core.keys.account()));
        self.retry(question, refusal);
    }

    fn finish_walk(&mut self) {
        // The wallet's own receipt may have come meanwhile.
        let known = self.core.nonce();
        if self.core.progress.unlocated.is_empty()
            && let Some(walk) = self.work.account.walk.take_if(|it| it.nonce <= known)
            && walk.found.into_iter().rev().all(|it| self.settle(it))
        {
            self.caught_up(&walk.reading);
        }
    }

    /// Up to the reading's tip, the account has no transaction that is still unread.
    fn caught_up(&mut self, reading: &Reading) {
        self.work.account.checked = reading.call;
        self.work.account.stuck_at = None;
        self.weigh_age(reading.asked_at, reading.age);
        self.tell_of_recovery();
        let clock_ms = self.genesis().clock_at(&reading.tip);
        self.give_verdicts(reading.call, clock_ms, reading.asked_at);
        let spent = self.core.notes.spent();
        let lost = spent.filter(|it| it.spent_at <= Some(reading.tip.height));
        for held in lost.map(|it| it.held.clone()).collect::<Vec<_>>() {
            self.core.notes.remove(held.position);
            self.save(Change::NoteLost(held.position));
            self.tell(Event::NoteLost(held));
        }
        self.expire_holds(Party::Payee, clock_ms.into());
        self.save_progress();
    }

    fn opening_state(&self, commitment: Hash) -> AccountState {
        let owner = self.core.keys.first_owner();
        if commitment == EMPTY_COMMITMENT {
            AccountState::unopened(owner)
        } else {
            AccountState::funded(owner, self.genesis().funding().opening_balance)
        }
    }
}

impl Walk {
    /// Whether the page continues the walk. The wallet has read up to the nonce `known`.
    fn take_page(
        &mut self,
        page: Vec<Opened>,
        more: bool,
        earlier: Option<u64>,
        known: u64,
    ) -> bool {
        let mut run = mem::take(&mut self.in_block);
        if run.is_empty() {
            self.earlier_block = earlier;
        }
        let grew = !page.is_empty();
        run.extend(page);
        run.retain(|it| it.intent.nonce() <= self.nonce);
        let nonce = |it: &Opened| it.intent.nonce();
        let unbroken = run.is_sorted_by(|a, b| nonce(a) + 1 == nonce(b));
        let whole = run.last().map(nonce) == Some(self.nonce);
        match run.first() {
            Some(first) if unbroken && whole => {
                self.nonce = nonce(first) - 1;
                match first.record.previous_height.or(self.earlier_block) {
                    Some(block) => self.block = block,
                    None if self.nonce > known => return false,
                    None => {}
                }
                self.found.extend(run.into_iter().rev());
            }
            Some(_) if unbroken && more && grew => self.in_block = run,
            _ => return false,
        }
        true
    }
}
