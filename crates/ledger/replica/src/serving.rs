//! What a replica or a mirror answers its clients from, and whether it may.

use std::{sync::Arc, time::Duration};

use parking_lot::RwLock;
use tally_api::{Cause, Refusal};
use tally_protocol::Keyring;
use tokio::sync::watch;

use crate::{
    driver::time_since_boot,
    egress::Egress,
    machine::{Permit, Tip},
};

pub struct Serving {
    /// What reads are answered from.
    pub tip: watch::Sender<Arc<Tip>>,
    pub keyring: Keyring,
    pub egress: Arc<Egress>,
    permit: RwLock<Permit>,
    /// The time since the boot.
    started: Duration,
}

impl Serving {
    pub fn new(tip: Arc<Tip>, egress: Egress) -> Arc<Self> {
        Arc::new(Self {
            keyring: tip.keyring.clone(),
            tip: watch::Sender::new(tip),
            egress: egress.into(),
            permit: RwLock::default(),
            started: time_since_boot(),
        })
    }

    /// The machine's clock.
    pub fn now(&self) -> Duration {
        time_since_boot() - self.started
    }

    pub fn height(&self) -> u64 {
        self.tip.borrow().header.height
    }

    pub fn set_permit(&self, permit: Permit) {
        *self.permit.write() = permit;
    }

    /// The tip, if clients may be answered from it.
    pub fn serving_tip(&self) -> Result<Arc<Tip>, Refusal> {
        Ok(self.lease()?.0)
    }

    /// The same, and for how much longer they may be.
    pub fn lease(&self) -> Result<(Arc<Tip>, Duration), Refusal> {
        let permit = *self.permit.read();
        let (tip, now) = (self.tip.borrow().clone(), self.now());
        if tip.is_emptied {
            return Err(Refusal::new(
                Cause::Behind,
                "this node is loading a peer's checkpoint",
            ));
        }
        Ok((tip, permit.time_left(now)?))
    }

    /// Lets go of the tip's accounts and spent notes. Nothing is answered until the next tip.
    pub fn empty_tip(&self) {
        self.tip.send_modify(|tip| *tip = tip.emptied());
    }
}
