//! The handle to a call under way.

use std::sync::{Arc, Weak};

use tally_api::{Cause, Refusal, ReplyBody};
use tokio::sync::oneshot;

use crate::{delivery::Delivery, link::Shared};

pub(crate) type Done = Box<dyn FnOnce(ReplyBody) + Send>;

/// A call under way. Dropping this does nothing.
#[derive(Default)]
pub struct Sent(Option<Place>);

enum Place {
    Link(Weak<Shared>, u64),
    Delivery(Weak<Delivery>),
}

impl Sent {
    pub(crate) fn on_link(link: &Arc<Shared>, id: u64) -> Self {
        Self(Some(Place::Link(Arc::downgrade(link), id)))
    }

    pub(crate) fn by(delivery: &Arc<Delivery>) -> Self {
        Self(Some(Place::Delivery(Arc::downgrade(delivery))))
    }

    /// False once a call of a [`Client`](crate::Client) has ended, or its link has gone.
    pub fn is_under_way(&self) -> bool {
        match &self.0 {
            Some(Place::Link(link, _)) => link.strong_count() > 0,
            Some(Place::Delivery(delivery)) => delivery.strong_count() > 0,
            None => false,
        }
    }

    /// Tells the server that nobody waits, and drops the callback if it has not been called.
    pub fn cancel(self) {
        match self.0 {
            Some(Place::Link(link, id)) if let Some(link) = link.upgrade() => link.cancel(id),
            Some(Place::Delivery(it)) if let Some(delivery) = it.upgrade() => delivery.cancel(),
            _ => {}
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
