//! Acts on what the wallet has said, once the file has it.

use std::{sync::Arc, time::Duration};

use tally_api::{Cause, Refusal};
use tally_proof::Effort;

use super::{Driver, Input};
use crate::{
    Commit, DeviceJob, Error, Event, Failure, HeldNote, OrderError, Output, Settled, Time,
    is_unsound, shell::waiters::Consumer,
};

impl Driver {
    pub fn release(&mut self, now: Time, output: Output) -> Result<(), Error> {
        match output {
            Output::Save(_) => {}
            Output::Send { call, request } => self.exchange().send(call, request),
            Output::Prove(job) => self.prove(job),
            Output::Event(event) => {
                _ = self.handles.events.send(event.clone());
                self.answer(now, event)?;
            }
        }
        Ok(())
    }

    fn answer(&mut self, now: Time, event: Event) -> Result<(), Error> {
        let account = self.wallet.account();
        if let Event::Settled(_) | Event::Failed { .. } | Event::Synced | Event::Reread = event {
            self.shut_out_if_lost();
        }
        match event {
            Event::Settled(settled) => self.waiters.end_orders(&settled, |done| {
                let commit = Commit::new(self.handles.headers.genesis(), &settled, done);
                match settled.own {
                    true => Ok(commit),
                    false => self.store.book().repeat(&done.key, commit),
                }
            }),
            Event::Failed { key, failure } => {
                let error = match failure {
                    Failure::KeyReused => OrderError::KeyReused(key.clone()).into(),
                    Failure::Forbidden(why) => OrderError::Forbidden(why).into(),
                    Failure::Unfunded => Error::Unfunded,
                    _ => Error::Failed(key.clone(), failure),
                };
                self.waiters.end(&key, Err(error));
                if matches!(failure, Failure::GaveUp | Failure::Withdrawn) {
                    self.veto_if_lost();
                }
            }
            Event::Expired { key } => {
                let void_at = self.wallet.voids_wait_until().unwrap_or(now);
                self.waiters
                    .expired(now, &key, void_at.saturating_add(self.patience));
                self.veto_if_lost();
            }
            // A capture, a release or a cancel is an order, and no part of a claim.
            Event::NoteConsumed { note, transaction } if is_captured(&note, &transaction) => {}
            Event::NoteLost(note) if note.note.hold().is_some() => {}
            Event::NoteConsumed { note, transaction } => {
                let by = match transaction.own {
                    true => Consumer::ThisProcess,
                    false => Consumer::ThisAccount,
                };
                self.waiters.count_note(&account, &note, by);
            }
            Event::NoteLost(note) => self
                .waiters
                .count_note(&account, &note, Consumer::OtherParty),
            Event::Synced => {
                if self.waiters.end_sync() {
                    self.soon(|it| it.begin_sync(false));
                }
            }
            Event::Setback(refusal) => {
                if is_unsound(&refusal) {
                    self.handles.client.leave_first_choice();
                }
                self.waiters.setback(now, refusal);
            }
            Event::Waiting { expected } | Event::Accepted { expected, .. } => {
                self.waiters.quoted(now, expected)
            }
            Event::Submitted { .. } => self.waiters.stall.queued(now, Duration::ZERO),
            Event::NeedsSignature(request) => self.ask_signer(request),
            Event::BlocksLost { .. } => {
                (self.outputs.control, self.tried_shutouts) = Default::default();
                self.waiters.blocks_lost();
            }
            // A caller who still waits gives its order again.
            Event::WithdrawnByLoss { keys } => {
                let unattended = keys.into_iter().filter(|it| !self.waiters.has_caller(it));
                self.withdrawn_by_loss.extend(unattended);
            }
            Event::Reread => {
                self.waiters.progress();
                self.soon(|it| _ = it.make_good());
            }
            Event::RecoveryPending(_) => self.veto_if_lost(),
            Event::NoteFound(held) => self.expecting.note_found(&held),
            Event::LockedOut => return Err(Error::LockedOut),
            Event::TooSlow { .. }
            | Event::HoldExpired(_)
            | Event::Outrun
            | Event::ClaimForbidden(_)
            | Event::ProofMissed
            | Event::ProofRefused(_)
            | Event::Committed { .. } => {}
        }
        Ok(())
    }

    /// As a job, so that the wallet is polled after it.
    pub fn soon(&self, job: fn(&mut Self)) {
        _ = self.handles.inputs.send(Input::Run(Box::new(job)));
    }

    fn prove(&self, job: Arc<DeviceJob>) {
        let (prover, headers) = (self.prover.clone(), self.handles.headers.clone());
        let (inputs, events) = (self.handles.inputs.clone(), self.handles.events.clone());
        self.handles.runtime.spawn_blocking(move || {
            let executed = job.execute(headers.keyring()).inspect_err(|error| {
                _ = events.send(Event::Setback(Refusal::new(Cause::BadWitness, error)));
            });
            let proof = executed.ok().zip(prover);
            let proof = proof.map(|(executed, prover)| executed.prove(&prover, Effort::Work));
            let handle = move |driver: &mut Driver| driver.wallet.handle_proof(job.id(), proof);
            _ = inputs.send(Input::Run(Box::new(handle)));
        });
    }
}

fn is_captured(held: &HeldNote, transaction: &Settled) -> bool {
    let mut captures = transaction
        .orders
        .iter()
        .filter_map(|it| it.action.capture());
    held.note.hold().is_some() && captures.any(|it| it.position == held.position)
}
