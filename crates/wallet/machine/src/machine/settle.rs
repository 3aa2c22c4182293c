//! Moves the wallet past a committed transaction, whichever device made it.

use std::{iter, sync::Arc};

use tally_api::{CommittedTransaction, Refusal};
use tally_kernel::{AccountState, Condition, Note};
use tally_protocol::{CheckedReceipt, Intent};

use super::{
    BlockMark, Change, Done, Event, HeldNote, Settled,
    chain::Serial,
    issuing::tops_up,
    orders::Pending,
    work::{Step, unsound},
};
use crate::{
    Action, Failure, Key,
    keys::Epoch,
    record::{Envelope, Extension, Record, take_voids},
};

/// A committed transaction whose record has been read.
#[derive(Clone)]
pub(super) struct Opened {
    pub intent: Intent,
    receipt: CheckedReceipt,
    envelope: Arc<Envelope>,
    pub record: Record,
    first_position: Option<u64>,
    /// The note from a receipt that it consumes, as its record tells.
    claimed: Option<Arc<HeldNote>>,
}

impl Step<'_> {
    pub fn open_listed(&mut self, listed: CommittedTransaction) -> Result<Option<Opened>, Refusal> {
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
        let epoch = Epoch::at(receipt.header().restored_ms, intent.deadline());
        let genesis = self.headers.genesis();
        let Some((envelope, record)) =
            Envelope::follow(genesis, &mut self.core.keys, generation, epoch, &intent)
        else {
            self.lock_out();
            return None;
        };
        let block = receipt.header();
        let claimed = match (&record.extension, &record.consumed[..]) {
            (Some(Extension::ClaimedNote(it)), &[position]) => {
                it.held(genesis, (&intent, block), position)
            }
            _ => None,
        };
        // One that the wallet holds has its true dates, and is saved by the time that it is consumed.
        let claimed = claimed.filter(|it| {
            let entry = self.core.notes.get(it.position);
            entry.is_none_or(|entry| entry.held.commitment != it.commitment)
        });
        Some(Opened {
            claimed: claimed.map(Arc::new),
            intent,
            receipt,
            envelope: Arc::new(envelope),
            record,
            first_position,
        })
    }

    /// Receipts come in any order, and count in the chain's.
    pub fn settle_receipts(&mut self) {
        while let Some(first) = self.work.chain.attempts.front_mut()
            && let Some(receipt) = first.receipt.take()
        {
            let intent = first.signed.intent.clone();
            if let Some(opened) = self.open(intent, receipt, None) {
                self.settle(opened);
            }
        }
    }

    /// Whether the wallet goes on from there. One that it has read before changes nothing.
    pub fn settle(&mut self, opened: Opened) -> bool {
        if self.work.locked_out || opened.intent.nonce() != self.core.nonce() + 1 {
            return !self.work.locked_out;
        }
        let (keys, progress) = (&mut self.core.keys, &mut self.core.progress);
        let old = progress.state.filter(|state| state.nonce > 0);
        if old.is_some_and(|it| it.commitment(&keys.account()) != opened.intent.old_commitment()) {
            self.start_over();
            return false;
        }
        let generation = opened.envelope.generation;
        let rotated = generation != progress.generation;
        let owner = match opened.record.rotation() {
            _ if !rotated => progress.state.map(|state| state.owner),
            Some(rotation) => {
                keys.learn(rotation);
                keys.owner_after(rotation)
            }
            None => None,
        };
        let with_owner = |owner| AccountState {
            owner,
            nonce: opened.intent.nonce(),
            balance: opened.record.balance,
            salt: opened.envelope.salt(),
            has_written_rules: false,
        };
        let of_generation = iter::once_with(|| keys.owner_of(generation));
        let checked = opened.record.checked.as_ref();
        let ruled =
            checked.and_then(|it| it.apply(progress.rules.as_deref(), opened.intent.nonce()));
        let plain = owner.into_iter().chain(of_generation).map(with_owner);
        let mut states = ruled.iter().map(|(state, _)| *state).chain(plain);
        let Some(state) =
            states.find(|it| it.commitment(&keys.account()) == opened.intent.new_commitment())
        else {
            self.lock_out();
            return false;
        };
        let before = (rotated || checked.is_some()).then(|| progress.clone());
        (progress.state, progress.generation) = (Some(state), generation);
        progress.rules = ruled.map(|(_, rules)| rules.into());
        progress.last_height = opened.receipt.header().height;
        let clock_ms = self.genesis().clock_at(opened.receipt.header());
        if let Some(before) = before {
            self.follow_succession(before, checked.map(|it| &**it), clock_ms);
        }
        if rotated {
            self.save(Change::Keys(self.core.keys.without_seed()));
            self.open_unread_notes();
        }
        let serial = self.advance_chain(opened.intent.id());
        let own = serial.is_some();
        let mut orders = self.orders_of(&opened);
        let voided = take_voids(&mut orders, rotated);
        self.keep_sent_notes(&opened, &orders);
        if orders.iter().any(|it| matches!(it.action, Action::Lent(_))) {
            self.work.mailbox.lent_before = self.core.next_call;
        }
        let settled = Arc::new(Settled {
            denies_rows: opened.record.extension == Some(Extension::NoRows),
            writer: opened.envelope.writer(&self.core.keys, state.nonce),
            intent: opened.intent,
            receipt: opened.receipt,
            orders,
            voided,
            consumed: opened.record.consumed,
            balance: state.balance,
            own,
        });
        self.save(Change::Settled(settled.clone()));
        if state.nonce == 1 {
            self.resume_voiding();
        }
        let outdated = self.outdated_by(&settled);
        let cancels = self.core.take_cancels(&settled.intent);
        self.end_orders(&settled, serial, &cancels);
        for key in outdated {
            self.work.withdraw(self.core, &key);
        }
        self.core.show_voids_to_tries(&settled, &cancels, clock_ms);
        self.consume_notes(&settled);
        self.forget_stamped_sales(&settled);
        match opened.claimed {
            Some(mut held) if checked.is_some() => {
                // The annex's date stays if the note's block is gone, and the claim came no sooner.
                Arc::make_mut(&mut held).time_ms =
                    held.time_ms.min(settled.receipt.header().time_ms);
                self.work.undated.add(held);
            }
            Some(held) => self.save(Change::Note(held)),
            None => {}
        }
        self.narrow_exposure();
        self.save_progress();
        self.tell(Event::Settled(settled));
        true
    }

    fn end_orders(&mut self, settled: &Arc<Settled>, own: Option<Serial>, cancels: &[Key]) {
        let mut commitments = settled.intent.outputs().map(|output| output.commitment);
        for done in &settled.orders {
            let own_outputs = commitments.by_ref().take(done.action.output_count());
            let note = own_outputs
                .reduce(|first, _| first)
                .filter(|_| done.note.is_some());
            let known = self.work.orders.get(&done.key);
            let is_other = known.is_some_and(|it| {
                !it.is_bare
                    && !self.carries_out(&done.action, &it.order.action)
                    && !tops_up(settled, &done.action, &it.order.action)
            });
            if is_other {
                self.doom(&done.key, Failure::KeyReused);
            }
            let Some(Pending { order, .. }) = self.work.orders.remove(&done.key) else {
                continue;
            };
            self.tell(if !is_other {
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
        for key in &settled.voided {
            self.voided(key, own, cancels.contains(key));
        }
        if self.work.orders.doomed().any(|it| it.awaits_a_read()) {
            self.work.account.read_by(self.now);
        }
    }

    fn consume_notes(&mut self, settled: &Arc<Settled>) {
        for &position in &settled.consumed {
            if position >= self.core.progress.cursor {
                self.core.notes.consume_ahead(position);
            }
            if let Some(entry) = self.core.notes.remove(position) {
                if entry.is_from_receipt {
                    self.save(Change::Note(entry.held.clone()));
                }
                self.tell(Event::NoteConsumed {
                    note: entry.held,
                    transaction: settled.clone(),
                });
            }
        }
    }

    fn orders_of(&self, opened: &Opened) -> Vec<Done> {
        opened.envelope.orders(&self.core.keys, &opened.record)
    }

    /// Takes the positions of the reclaimable notes that the wallet's own receipts left open.
    pub fn locate(&mut self, page: &[Opened]) -> Result<(), Refusal> {
        let before = self.core.progress.unlocated.len();
        for opened in page {
            let transaction = (opened.receipt.header().height, opened.intent.nonce());
            let unlocated = &mut self.core.progress.unlocated;
            if let Some(index) = unlocated
                .iter()
                .position(|(mark, nonce)| (mark.height, *nonce) == transaction)
            {
                *unlocated = [&unlocated[..index], &unlocated[index + 1..]]
                    .concat()
                    .into();
                self.keep_sent_notes(opened, &self.orders_of(opened));
            }
        }
        if self.core.progress.unlocated.len() == before {
            // Either the server lies, or the block is another than it was.
            self.work.checks.add(self.core.progress.unlocated[0].0);
            return Err(unsound("it leaves out a transaction"));
        }
        if self.core.progress.unlocated.is_empty() {
            self.work.account.reclaim_when_located.clear();
        }
        self.save_progress();
        Ok(())
    }

    /// Those that may come back.
    fn keep_sent_notes(&mut self, opened: &Opened, orders: &[Done]) {
        let (account, header) = (self.core.keys.account(), opened.receipt.header());
        // A note to oneself is found in the mailbox.
        let may_return =
            |note: &Note| note.condition != Condition::Final && note.recipient != account;
        if !orders.iter().flat_map(|done| &done.note).any(may_return) {
            return;
        }
        let notes = opened.envelope.notes(&self.core.keys, &opened.record);
        for (index, note, _) in notes.into_iter().filter(|(_, note, _)| may_return(note)) {
            let Some(first_position) = opened.first_position else {
                // A receipt does not say where its notes are.
                let transaction = (BlockMark::of(header), opened.intent.nonce());
                let unlocated = &mut self.core.progress.unlocated;
                *unlocated = [&unlocated[..], &[transaction]].concat().into();
                return;
            };
            let held = Arc::new(HeldNote {
                position: first_position + index as u64,
                height: header.height,
                time_ms: header.time_ms,
                clock_ms: self.genesis().clock_at(header),
                commitment: note.commitment(),
                note,
            });
            // Its change may have come before the wallet knew of the hold.
            if held.note.hold().is_some() && held.position < self.core.progress.cursor {
                self.look_up_soon(vec![held.position]);
            }
            let due = self
                .work
                .account
                .reclaim_when_located
                .remove(&held.commitment);
            self.core
                .notes
                .insert(self.headers.genesis(), account, held.clone(), due);
            self.save(Change::Note(held));
        }
    }

    fn lock_out(&mut self) {
        self.drop_attempts(0);
        self.work.locked_out = true;
        self.work.calls = Default::default();
        self.tell(Event::LockedOut);
    }
}
