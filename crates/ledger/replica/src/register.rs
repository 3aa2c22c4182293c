//! A replica's part in amending the register: it tells the notary of each amendment before ordering
//! it, and again once the ledger has taken it.

use std::{
    collections::BTreeSet,
    future::pending,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use tally_api::{Cause, Refusal};
use tally_history::NotaryStore;
use tally_protocol::{
    AmendmentError, Directive, Entry, Register, SignedAmendment, SignedDirective, encode,
};
use tally_register::{
    Remembered,
    notary::{self, Record, cannot_wait},
};
use tally_timing::{HICCUP, SLOWEST_ANSWER, STALL};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    machine::Replica,
    offers::Offers,
    restore::{LEADER_WRITES_EVERY, MAINTAIN_EVERY},
};

type Notary = tally_recovery::Notary<NotaryStore>;

/// A notary that takes longer counts as down.
const NOTARY_PATIENCE: Duration = SLOWEST_ANSWER;

pub struct Registrar {
    offers: Offers,
    notary: Notary,
    /// How many amendments the notary is known to hold as settled.
    notarized: AtomicU64,
    /// Those of its settled ones that the ledger lacked when they were last compared.
    unknown: Mutex<Vec<SignedAmendment>>,
}

impl Registrar {
    pub fn new(offers: Offers, notary: Notary) -> Arc<Self> {
        Arc::new(Self {
            offers,
            notary,
            notarized: 0.into(),
            unknown: Mutex::default(),
        })
    }

    pub fn notarized(&self) -> u64 {
        self.notarized.load(Relaxed)
    }

    fn register(&self) -> Arc<Register> {
        self.offers.driver.tip.borrow().view.register().clone()
    }

    /// Orders an amendment, or an officer's permit.
    pub async fn order(&self, signed: SignedDirective) -> Result<(), Refusal> {
        let entry = self
            .offers
            .verifier
            .verify_entry(Entry::Directive(signed.clone()))?;
        if let Directive::Reinstate(_) = signed.directive {
            let why = "only the leader reinstates an amendment, from the notary";
            return Err(Refusal::new(Cause::Malformed, why));
        }
        let (register, amendment) = (self.register(), signed.to_amendment());
        // It has been taken or has lost its race, which its sender will see. A resume sends those of
        // officers too, who may have been revoked since.
        if (amendment.as_ref()).is_some_and(|it| {
            it.is_within_powers() && it.expects.number < register.revision().number
        }) {
            return Ok(());
        }
        if let Some(officer) = signed.directive.officer()
            && register.is_revoked(&officer.key)
        {
            return Err(Refusal::new(
                Cause::RevokedKey,
                AmendmentError::NotAnOfficer,
            ));
        }
        if let Some(amendment) = amendment {
            if !amendment.is_within_powers() {
                return Err(Refusal::new(
                    Cause::Malformed,
                    AmendmentError::BeyondAnOfficer,
                ));
            }
            self.propose(amendment).await?;
        }
        self.offers.order(entry.to_bytes()).await
    }

    async fn propose(&self, amendment: SignedAmendment) -> Result<(), Refusal> {
        if !self.offers.driver.tell(|machine, _| machine.is_leader()) {
            return Err(Refusal::new(Cause::NotLeader, "this replica does not lead"));
        }
        let (notary, may_pass) = (
            self.notary.clone(),
            cannot_wait(&amendment, self.register().controls()),
        );
        let written = spawn_blocking(move || write(&notary, Record::Proposed, &amendment));
        if may_pass | matches!(timeout(NOTARY_PATIENCE, written).await, Ok(Ok(Ok(())))) {
            return Ok(());
        }
        let why = "the notary does not answer, so only revocations, freezes and other restrictions are taken";
        Err(Refusal::new(Cause::Overloaded, why))
    }

    /// Orders a new network's first amendment, which `tally init` has signed into each replica's
    /// folder. It never ends by itself.
    pub async fn open(self: Arc<Self>, opening: SignedAmendment) -> Result<()> {
        let mut tip = self.offers.driver.tip.subscribe();
        while !self.register().is_open() {
            if self.order(opening.to_directive()).await.is_ok() {
                _ = timeout(STALL, tip.wait_for(|tip| tip.view.register().is_open())).await;
            }
            sleep(HICCUP).await;
        }
        pending().await
    }

    /// The notary's settled amendments that the ledger lacks, as after a resume without the notary.
    pub fn lost(&self) -> Vec<SignedAmendment> {
        let mut unknown = self.unknown.lock();
        if !unknown.is_empty() {
            *unknown = Remembered::lacking(&self.register(), &unknown);
        }
        unknown.clone()
    }

    /// While this replica leads, it puts the restrictions of [lost](Self::lost) amendments back in
    /// force. It never ends by itself.
    pub async fn reinstate(self: Arc<Self>) -> Result<()> {
        let driver = &self.offers.driver;
        loop {
            let register = self.register();
            // A resume that can read the notary orders them whole, before any replica serves.
            if driver.serving_tip().is_ok()
                && let Some(order) = notary::reinstatement(&register, &self.lost())
                && driver.ask(Replica::is_leader)
                && (self.offers.order(Entry::Directive(order).to_bytes()).await).is_ok()
            {
                let mut tip = driver.tip.subscribe();
                let taken = tip.wait_for(|tip| !Arc::ptr_eq(tip.view.register(), &register));
                _ = timeout(STALL, taken).await;
            } else {
                sleep(HICCUP).await;
            }
        }
    }

    /// Only the authority can sign them again, so that they follow what the ledger has taken since.
    pub fn alarm(&self) -> Option<String> {
        let count = self.lost().len();
        (count > 0 && self.offers.driver.serving_tip().is_ok()).then(|| {
            format!(
                "the ledger lacks {count} of the orders that the notary holds, and the replicas put \
                 back only revocations and other restrictions: run `tally credential publish`"
            )
        })
    }

    /// Tells the notary of every amendment that the ledger takes. It never ends by itself.
    pub async fn settle(self: Arc<Self>) -> Result<()> {
        let mut tip = self.offers.driver.tip.subscribe();
        loop {
            let registrar = self.clone();
            if let Err(error) = spawn_blocking(move || registrar.settle_all()).await? {
                tracing::debug!(%error, "cannot compare the register with the notary");
                sleep(5 * HICCUP).await;
                continue;
            }
            let notarized = self.notarized();
            let amended =
                tip.wait_for(|tip| tip.view.register().history().len() as u64 > notarized);
            // A notary that was lost or rolled back looks whole again with its next tip.
            let recheck_after = match self.offers.driver.ask(Replica::is_leader) {
                true => LEADER_WRITES_EVERY,
                false => MAINTAIN_EVERY,
            };
            timeout(recheck_after, amended).await.ok().transpose()?;
        }
    }

    fn settle_all(&self) -> io::Result<()> {
        let register = self.register();
        let history = register.history();
        let last = history[..self.notarized() as usize].last();
        if !last.map_or(Ok(false), |it| self.notary.holds(&Record::Settled.name(it)))? {
            self.notarized.store(0, Relaxed);
            let records: Vec<_> = self
                .notary
                .notarized(notary::FIRST_SETTLED)?
                .collect::<io::Result<_>>()?;
            let view = self.offers.driver.tip.borrow().view.clone();
            let held =
                notary::read(view.genesis(), records.iter().map(|it| (&*it.0, &*it.1))).settled;
            *self.unknown.lock() = Remembered::lacking(&register, &held);
            let held = BTreeSet::from_iter(held.iter().map(|it| it.revision().hash));
            let shared = history
                .iter()
                .take_while(|it| held.contains(&it.revision().hash));
            self.notarized.store(shared.count() as u64, Relaxed);
        }
        for amendment in &history[self.notarized() as usize..] {
            write(&self.notary, Record::Settled, amendment)?;
            self.notarized.fetch_add(1, Relaxed);
        }
        Ok(())
    }
}

fn write(notary: &Notary, record: Record, amendment: &SignedAmendment) -> io::Result<()> {
    let bytes = encode(amendment);
    match notary.notarize(&record.name(amendment), &bytes)? == bytes {
        true => Ok(()),
        false => Err(io::Error::other("it holds something else under that name")),
    }
}
