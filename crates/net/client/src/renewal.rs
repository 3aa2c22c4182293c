//! How a client keeps up with the network's keys. Every reply names the newest charter, and one that
//! names an unknown charter is held back until that has been fetched, as it may be needed to check it.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tally_api::{Answer, Call};
use tally_runtime::{Handle, timeout};
use tally_timing::SLOWEST_ROUND_TRIP;

use crate::{Client, Gateways, Sent, sent::Done, sockets::Sockets};

pub(crate) struct Renewal {
    gateways: Mutex<Gateways>,
    /// A phone's.
    sockets: Option<Arc<dyn Sockets>>,
    runtime: Handle,
    /// Held while a charter is being fetched.
    fetching: tokio::sync::Mutex<()>,
    /// Takes a phone's calls once its gateways have changed. Calls under way stay where they are.
    pub successor: OnceLock<Client>,
}

impl Renewal {
    pub fn new(gateways: Gateways, sockets: Option<Arc<dyn Sockets>>) -> Self {
        Self {
            gateways: gateways.into(),
            sockets,
            runtime: Handle::current(),
            fetching: Default::default(),
            successor: OnceLock::new(),
        }
    }
}

impl Client {
    /// Has `done` wait for a charter that its reply has named.
    pub(crate) fn once_up_to_date(&self, done: Done) -> Done {
        let servers = self.servers();
        let Some(trust) = servers.trust.clone() else {
            return done;
        };
        // Weak, or a call in flight would keep its own link alive.
        let servers = Arc::downgrade(servers);
        Box::new(move |reply| {
            let client = trust.is_behind().then(|| servers.upgrade().map(Client));
            let Some(client) = client.flatten() else {
                return done(reply);
            };
            let runtime = client.0.renewal.as_ref().map(|it| it.runtime.clone());
            runtime.expect("it follows charters").spawn(async move {
                client.fetch_charter().await;
                done(reply);
            });
        })
    }

    async fn fetch_charter(&self) {
        let (Some(renewal), Some(trust)) = (&self.0.renewal, &self.0.trust) else {
            return;
        };
        let _turn = renewal.fetching.lock().await;
        // One gateway may be ahead of another.
        for first in 0..self.0.links.len() {
            if !trust.is_behind() {
                return;
            }
            let first = self.0.first_choice() + first;
            let body = Call::Genesis.at_least(0).into();
            let asked = Sent::reply(|done| self.0.send_from(first, body, Box::new(done)));
            let Ok(reply) = timeout(2 * SLOWEST_ROUND_TRIP, asked).await else {
                break;
            };
            if let Ok(Answer::Genesis(told)) = reply.into_response().map(|it| it.answer)
                && let Some((keyring, charter)) = trust.keyring().zip(told.charter())
            {
                _ = keyring.adopt(&charter);
            }
        }
        trust.forget_claims();
    }

    /// Gives a phone new links, if a charter has changed its gateways.
    pub(crate) fn follow_gateways(&self) {
        let Some((renewal, sockets)) = (self.0.renewal.as_ref())
            .and_then(|renewal| Some((renewal, renewal.sockets.as_ref()?)))
        else {
            return;
        };
        let mut gateways = renewal.gateways.lock();
        if gateways.serial == gateways.trust.serial() || renewal.successor.get().is_some() {
            return;
        }
        let amended = gateways.amended();
        if !Arc::ptr_eq(&amended.list, &gateways.list) {
            let _runtime = renewal.runtime.enter();
            let learned = self
                .0
                .driver()
                .store(|it, machine| it.learned(machine.known()).clone());
            let next = Self::phone_over(&amended, learned.unwrap_or_default(), sockets.clone());
            next.0.driver().store(|it, _| it.mark_changed());
            next.expect_money(self.0.driver().read(|it, _| it.expects_money()));
            _ = renewal.successor.set(next);
        }
        *gateways = amended;
    }
}
