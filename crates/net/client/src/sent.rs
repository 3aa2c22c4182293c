//! The handle to a call under way.

use std::sync::{Arc, Weak};

use tally_api::{Cause, Refusal, ReplyBody};
use tokio::sync::oneshot;

use crate::{driver::Driver, machine::CallId};

pub(crate) type Done = Box<dyn FnOnce(ReplyBody) + Send>;

/// A call under way. Dropping this does nothing.
#[derive(Default)]
pub struct Sent(Option<(Weak<Driver>, CallId)>);

impl Sent {
    pub(crate) fn new(driver: &Arc<Driver>, call: CallId) -> Self {
        Self(Some((Arc::downgrade(driver), call)))
    }

    fn call(&self) -> Option<(Arc<Driver>, CallId)> {
        let (driver, call) = self.0.as_ref()?;
        Some((driver.upgrade()?, *call))
    }

    /// False once the call has ended, or its link has gone.
    pub fn is_under_way(&self) -> bool {
        self.call()
            .is_some_and(|(driver, call)| driver.has_call(call))
    }

    /// Tells the server that nobody waits, and drops the callback if it has not been called.
    pub fn cancel(self) {
        if let Some((driver, call)) = self.call() {
            driver.cancel(call);
        }
    }

    /// The reply to what `send` sends. Dropping the future cancels the call.
    pub(crate) async fn reply(send: impl FnOnce(Done) -> Self) -> ReplyBody {
        let (sender, reply) = oneshot::channel();
        let sent = scopeguard::guard(send(Box::new(|body| _ = sender.send(body))), Self::cancel);
        let reply = reply.await;
        scopeguard::ScopeGuard::into_inner(sent);
        reply.unwrap_or_else(|_| Refusal::new(Cause::Unavailable, "the link has closed").into())
    }
}
