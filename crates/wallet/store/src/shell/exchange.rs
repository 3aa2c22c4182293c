//! The part of the driver that talks to the network. It needs no file, so it goes on during a write.

use std::collections::HashMap;

use tally_api::{Answer, Call, NotesPage, Refusal, Request, Response};
use tally_runtime::AbortHandle;
use tokio::sync::oneshot;

use super::{
    controls::ControlReading,
    driver::{Handles, Input},
    pulse::Pulse,
    waiters::Waiters,
};
use crate::{Action, CallId, Change, Commit, Event, Output, Time, Wallet};

/// What the wallet has said, and what has become of it so far.
#[derive(Default)]
pub(super) struct Outputs {
    pub unsaved: Vec<Change>,
    /// What waits for `unsaved`.
    pub held: Vec<Output>,
    /// Those under way. Dropping one ends it at the gateway too.
    pub calls: HashMap<CallId, AbortHandle>,
    pub pulse: Pulse,
    pub control: ControlReading,
    pub expects_a_page: bool,
    /// Many orders have come, and are not to be built until their write has begun.
    pub holds_building: bool,
    /// The last call for a page of notes, unless that was a subscription.
    page: Option<(CallId, Call)>,
    next_page: Option<Started>,
}

/// A call that is under way, and has yet to be told which of the wallet's it is.
struct Started {
    request: Request,
    task: AbortHandle,
    name: oneshot::Sender<CallId>,
}

pub(super) struct Exchange<'a> {
    pub wallet: &'a mut Wallet,
    pub handles: &'a Handles,
    pub waiters: &'a mut Waiters,
    pub outputs: &'a mut Outputs,
}

impl Exchange<'_> {
    /// Takes all that the wallet has to say, and acts on what need not wait for the disk: reads,
    /// attempts with no order in them, which any device could make, and receipts, which a wallet
    /// that crashes finds again in the ledger.
    pub fn poll(&mut self, now: Time) {
        let (rng, genesis) = (&mut rand::rng(), self.handles.headers.genesis());
        while let Some(output) = match self.outputs.holds_building {
            true => self
                .wallet
                .poll_without_building(now, &self.handles.headers),
            false => self.wallet.poll_output(now, &self.handles.headers, rng),
        } {
            match output {
                Output::Save(change) => self.outputs.unsaved.push(change),
                Output::Send { call, request }
                    if !is_submission(&request) || self.holds_no_order(call) =>
                {
                    self.send(call, request)
                }
                Output::Event(Event::Settled(settled)) => {
                    // A new address is shown only once the file has it.
                    if settled.own && settled.orders.iter().all(|it| it.action != Action::Rotate) {
                        self.waiters
                            .end_orders(&settled, |done| Ok(Commit::new(genesis, &settled, done)));
                    }
                    let settled = Output::Event(Event::Settled(settled));
                    self.outputs.held.push(settled);
                }
                other => self.outputs.held.push(other),
            }
        }
    }

    /// Whether `call` submits an attempt that was just built, and only claims.
    fn holds_no_order(&self, call: CallId) -> bool {
        let id = self.wallet.attempt_of(call);
        self.outputs.held.iter().rev().any(|output| {
            matches!(output, Output::Event(Event::Submitted { transaction, keys })
                if keys.is_empty() && Some(transaction.intent.id()) == id)
        })
    }

    pub fn send(&mut self, call: CallId, request: Request) {
        self.outputs.pulse.sent(call, &request.call);
        if let Call::Notes { wait_ms: 0, .. } = request.call {
            self.outputs.page = Some((call, request.call.clone()));
        }
        let started = self.outputs.next_page.take_if(|it| it.request == request);
        let (task, name) = started.map_or_else(|| self.start(request), |it| (it.task, it.name));
        _ = name.send(call);
        if let Some(earlier) = self.outputs.calls.insert(call, task) {
            earlier.abort();
        }
    }

    fn start(&self, request: Request) -> (AbortHandle, oneshot::Sender<CallId>) {
        let (client, inputs) = (self.handles.client.clone(), self.handles.inputs.clone());
        let (name, named) = oneshot::channel();
        let task = self.handles.runtime.spawn(async move {
            let reply = client.call(request).await;
            if let Ok(call) = named.await {
                _ = inputs.send(Input::Reply(call, Box::new(reply)));
            }
        });
        (task.abort_handle(), name)
    }

    pub fn reply(&mut self, now: Time, call: CallId, reply: Result<Response, Refusal>) {
        if let Ok(Response { answer, .. }) = &reply {
            if let Answer::Notes(page) = answer {
                // A payment often needs only a first page, and the second would hold up its receipt.
                if self.outputs.expects_a_page && page.more && !self.wallet.reads_ahead() {
                    self.outputs.next_page = self.fetch_page_after(call, page);
                }
                self.outputs.expects_a_page = page.more;
            }
            if let Answer::Account(account) = answer {
                self.outputs.control.hear(account);
            }
            self.outputs.pulse.heard(answer);
        }
        if (self.wallet).handle_reply(now, &self.handles.headers, call, reply) {
            self.waiters.had_reply();
        }
        self.poll(now);
        if let Some(unwanted) = self.outputs.next_page.take() {
            unwanted.task.abort();
        }
    }

    /// Starts the call that the wallet will make once it has checked and unsealed `page`. The
    /// answer is used only if it makes exactly that call, with no other input in between.
    fn fetch_page_after(&mut self, answered: CallId, page: &NotesPage) -> Option<Started> {
        let (_, mut call) = self.outputs.page.take_if(|(id, _)| *id == answered)?;
        if let Call::Notes { from_position, .. } = &mut call {
            *from_position = page.next_position;
        }
        let seen = self.wallet.progress().seen.height;
        let request = call.at_least(seen.max(page.tip.header.height));
        let (task, name) = self.start(request.clone());
        Some(Started {
            request,
            task,
            name,
        })
    }
}

fn is_submission(request: &Request) -> bool {
    matches!(request.call, Call::Prove { .. } | Call::Submit { .. })
}
