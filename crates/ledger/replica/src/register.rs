//! A replica's part in amending the register: it tells the notary of each amendment before ordering
//! it, and again once the ledger has taken it.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry::Vacant},
    future::pending,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use tally_api::{Cause, Refusal};
use tally_history::NotaryStore;
use tally_protocol::{
    AmendmentError, Directive, Entry, Register, Revision, SignedAmendment, SignedDirective, encode,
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
    duty::Duty,
    machine::Replica,
    offers::Offers,
    restore::{LEADER_WRITES_EVERY, LONGEST_VISIT, Restore, VISIT_EVERY},
};

type Notary = tally_recovery::Notary<NotaryStore>;

/// A notary that takes longer counts as down.
const NOTARY_PATIENCE: Duration = SLOWEST_ANSWER;
/// More commands than this do not wait for the notary at once.
const KEPT_PROPOSALS: usize = 64;

pub struct Registrar {
    offers: Offers,
    notary: Notary,
    restore: Arc<Restore>,
    /// The newest proposals that the notary has taken. A slow one answers only the sender's repeat.
    proposed: Mutex<Vec<Revision>>,
    comparing: Mutex<Duty>,
    /// The names of its settled records that are damaged, and that the ledger cannot write again.
    damaged: Mutex<Vec<String>>,
    /// How many amendments the notary is known to hold as settled.
    notarized: AtomicU64,
    /// Those of its settled ones that the ledger lacked when they were last compared.
    unknown: Mutex<Vec<SignedAmendment>>,
}

impl Registrar {
    pub fn new(offers: Offers, notary: Notary, restore: Arc<Restore>) -> Arc<Self> {
        Arc::new(Self {
            offers,
            notary,
            restore,
            proposed: Mutex::default(),
            comparing: Duty::within(LONGEST_VISIT).into(),
            damaged: Mutex::default(),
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

    /// The command may be cut off before its amendment, which is all that a resume would find. Nothing
    /// waits for this.
    pub fn notarize_bare(&self, signed: &SignedDirective) {
        if let Some((name, bytes)) = notary::bare_record(signed)
            && signed.is_issued_by(self.offers.driver.tip.borrow().view.genesis())
        {
            let restore = self.restore.clone();
            tokio::spawn(async move {
                restore
                    .ask_notary(move |it| it.notarize(&name, &bytes))
                    .await
            });
        }
    }

    /// Orders an amendment, or an officer's permit.
    pub async fn order(self: &Arc<Self>, signed: SignedDirective) -> Result<(), Refusal> {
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

    async fn propose(self: &Arc<Self>, amendment: SignedAmendment) -> Result<(), Refusal> {
        if !self.offers.driver.tell(|machine, _| machine.is_leader()) {
            return Err(Refusal::new(Cause::NotLeader, "this replica does not lead"));
        }
        if self.proposed.lock().contains(&amendment.revision()) {
            return Ok(());
        }
        // A resume orders only what was confirmed before, and a forced one has no notary. The same
        // holds for what an observer shows too late for the resume.
        let may_pass = self.restore.is_recording()
            || (self.restore.observed().iter()).any(|it| it.drafted == amendment.drafted)
            || cannot_wait(&amendment, self.register().controls());
        let registrar = self.clone();
        let written = spawn_blocking(move || {
            write(&registrar.notary, Record::Proposed, &amendment)?;
            let mut proposed = registrar.proposed.lock();
            proposed.insert(0, amendment.revision());
            proposed.truncate(KEPT_PROPOSALS);
            io::Result::Ok(())
        });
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

    /// The amendments that the notary or an observer holds and the ledger lacks, as after a resume
    /// without the notary.
    pub fn lost(&self) -> Vec<SignedAmendment> {
        let mut unknown = self.unknown.lock();
        if !unknown.is_empty() {
            *unknown = Remembered::lacking(&self.register(), &unknown);
        }
        // One of this chain is only on its way here.
        let chain = self.offers.driver.tip.borrow().header.restored_ms;
        let mut observed = self.restore.observed();
        observed.retain(|it| it.drafted.chain < chain && !unknown.contains(it));
        [&unknown[..], &observed].concat()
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

    pub fn alarm(&self) -> Option<String> {
        self.offers.driver.serving_tip().ok()?;
        let lost = self.lost();
        let count = lost.len();
        if let Some(control) = notary::unenforced(&self.register(), &lost).first() {
            return Some(format!(
                "the ledger lacks {count} of the orders that the notary or an observer holds, and \
                 \"{control}\" is NOT in force: run `tally credential publish` at once"
            ));
        }
        // Only the authority can sign them again, so that they follow what the ledger has taken since.
        if count > 0 {
            return Some(format!(
                "the ledger lacks {count} of the orders that the notary or an observer holds, and the \
                 replicas put back only revocations and other restrictions: run \
                 `tally credential publish`"
            ));
        }
        if let Some(control) = self.restore.disowned(&self.register()) {
            return Some(format!(
                "a gateway or a dispatcher holds the lost order \"{control}\", which is NOT in force, \
                 since its officer has been revoked: give it again with `tally control`, or unfreeze \
                 that account if it is not wanted"
            ));
        }
        if let Some(name) = self.damaged.lock().first() {
            return Some(format!(
                "the notary's register/{name} is damaged, and the ledger may lack that order: give \
                 it again, or run `tally credential publish` from a folder that has seen it. Then \
                 delete that object"
            ));
        }
        let fault = self.comparing.lock().fault(Instant::now());
        // That alarm says why the notary fails.
        let fault = fault.filter(|_| self.restore.alarm().is_none())?;
        Some(format!(
            "a loss of blocks could undo orders, since the notary fails: {fault}"
        ))
    }

    /// Tells the notary of every amendment that the ledger takes, and finds those that only the notary
    /// has. It never ends by itself.
    pub async fn settle(self: Arc<Self>) -> Result<()> {
        let mut tip = self.offers.driver.tip.subscribe();
        let mut known = Known::default();
        loop {
            let registrar = self.clone();
            let settle = move || registrar.settle_all(&mut known).map(|()| known);
            let settled = spawn_blocking(settle).await?;
            let (outcome, has_failed) = (settled.as_ref().map(drop), settled.is_err());
            self.comparing
                .lock()
                .end(outcome.map_err(|it| anyhow!("{it}")));
            known = settled.unwrap_or_default();
            if has_failed {
                sleep(5 * HICCUP).await;
                continue;
            }
            let notarized = self.notarized();
            let amended =
                tip.wait_for(|tip| tip.view.register().history().len() as u64 > notarized);
            // A notary that was rolled back looks whole again with its next tip.
            let recheck_after = match self.offers.driver.ask(Replica::is_leader) {
                true => LEADER_WRITES_EVERY,
                false => VISIT_EVERY,
            };
            timeout(recheck_after, amended).await.ok().transpose()?;
        }
    }

    fn settle_all(&self, known: &mut Known) -> io::Result<()> {
        // A long history takes long, so only a single step can be late.
        let step = || self.comparing.lock().begin(Instant::now());
        step();
        let register = self.register();
        let history = register.history();
        let last = history[..history.len().min(self.notarized() as usize)].last();
        if let Some(last) = last
            && self.notary.order(&Record::Settled.name(last))?.is_none()
        {
            *known = Known::default();
            self.notarized.store(0, Relaxed);
        }
        if known.listed.is_none_or(|at| at.elapsed() >= VISIT_EVERY) {
            self.compare(&register, known, step)?;
        }
        for amendment in history.iter().skip(self.notarized() as usize) {
            step();
            let name = Record::Settled.name(amendment);
            if let Vacant(place) = known.sound.entry(name) {
                write(&self.notary, Record::Settled, amendment)?;
                self.damaged.lock().retain(|it| it != place.key());
                place.insert(Some(amendment.clone()));
            }
            self.notarized.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    /// Lists the settled records, and reads the new ones and one that is known.
    fn compare(&self, register: &Register, known: &mut Known, step: impl Fn()) -> io::Result<()> {
        known.listed = Some(Instant::now());
        let mut names = BTreeSet::from_iter(self.notary.orders(notary::FIRST_SETTLED)?);
        names.retain(|it| Record::of(it) == Some(Record::Settled));
        known.turns += 1;
        let again = names.iter().nth(known.turns % names.len().max(1));
        (known.sound).retain(|name, _| names.contains(name) && Some(name) != again);
        let genesis = self.offers.driver.tip.borrow().view.genesis().clone();
        let mut damaged = BTreeSet::new();
        for name in names {
            step();
            if known.sound.contains_key(&name) {
                continue;
            }
            match self.notary.order(&name)? {
                Some(bytes) => {
                    let amendment = notary::read(&genesis, [(&*name, &*bytes)]).settled.pop();
                    known.sound.insert(name, amendment);
                }
                None => _ = damaged.insert(name),
            }
        }
        let held = Vec::from_iter(known.sound.values().flatten().cloned());
        *self.unknown.lock() = Remembered::lacking(register, &held);
        let own = Vec::from_iter(register.history().iter().map(|it| Record::Settled.name(it)));
        own.iter().for_each(|it| _ = damaged.remove(it));
        *self.damaged.lock() = damaged.into_iter().collect();
        // What holds something else under one of these names then fails to be written.
        (known.sound).retain(|name, amendment| amendment.is_some() || !own.contains(name));
        let shared = own.iter().take_while(|it| known.sound.contains_key(*it));
        self.notarized.store(shared.count() as u64, Relaxed);
        Ok(())
    }
}

/// What has been read of the notary's settled records since it last failed.
#[derive(Default)]
struct Known {
    /// By name. `None` for one that no ledger would have taken.
    sound: BTreeMap<String, Option<SignedAmendment>>,
    listed: Option<Instant>,
    turns: usize,
}

fn write(notary: &Notary, record: Record, amendment: &SignedAmendment) -> io::Result<()> {
    let bytes = encode(amendment);
    match notary.notarize(&record.name(amendment), &bytes)? == bytes {
        true => Ok(()),
        false => Err(io::Error::other("it holds something else under that name")),
    }
}
