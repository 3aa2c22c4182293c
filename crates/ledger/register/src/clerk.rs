//! One command's way to an amendment that holds.

use tally_protocol::{
    Amendment, Change, Credential, Drafted, Genesis, Register, SignedAmendment, SigningKey,
};

use crate::Remembered;

/// The register as one replica shows it. That replica may be behind.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub register: Register,
    /// How many of its amendments the notary holds.
    pub notarized: u64,
    /// The settled amendments that the notary holds besides.
    pub lost: Vec<SignedAmendment>,
    /// False after a loss of blocks until the resume, and while the replica is cut off.
    pub is_serving: bool,
    /// These three are from the replica's newest header.
    pub height: u64,
    pub chain: u64,
    pub clock_ms: u64,
    /// The replicas' present date. After a rollback the header's may be older than a lost amendment.
    pub time_ms: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// Take a new snapshot.
    Wait,
    /// Order these one after another, and take a new snapshot.
    Order(Vec<SignedAmendment>),
    /// Decide the changes from this snapshot, and order their [`Clerk::draft`].
    Draft,
    /// The ledger has taken the amendment.
    Done,
}

pub struct Clerk {
    genesis: Genesis,
    key: SigningKey,
    /// `None` if `key` is the authority's.
    officer: Option<Credential>,
    /// Any of them may still land, since a snapshot can be old.
    drafts: Vec<SignedAmendment>,
}

impl Snapshot {
    pub fn is_notarized(&self) -> bool {
        self.notarized >= self.register.revision().number
    }

    /// Later than every amendment so far, whatever the replicas' dates have done.
    fn next_stamp(&self, random: u64) -> Drafted {
        let history = self.register.history().iter();
        let after = history.map(|it| (it.drafted.chain, it.drafted.time_ms.saturating_add(1)));
        let now = (self.chain, self.time_ms.min(Drafted::LATEST_DATE_MS));
        let (chain, time_ms) = after.fold(now, Ord::max);
        Drafted {
            chain,
            time_ms,
            random,
        }
    }
}

impl Clerk {
    pub fn new(genesis: Genesis, key: SigningKey, officer: Option<Credential>) -> Self {
        Self {
            genesis,
            key,
            officer,
            drafts: Vec::new(),
        }
    }

    /// Nothing is drafted from a register that lacks something `remembered`. Only the authority can
    /// put that back, so an officer goes on without it.
    pub fn next_step(&self, snapshot: &Snapshot, remembered: &Remembered) -> Step {
        let register = &snapshot.register;
        if !snapshot.is_serving {
            return Step::Wait;
        }
        if self.officer.is_none() {
            let lost = remembered.replay(&self.genesis, &self.key, register);
            if !lost.is_empty() {
                return Step::Order(lost);
            }
        }
        let is_own = |it: &SignedAmendment| self.drafts.iter().any(|own| own.drafted == it.drafted);
        if register.history().iter().any(is_own) {
            return Step::Done;
        }
        let revision = register.revision();
        match self
            .drafts
            .iter()
            .find(|it| it.expects == revision && it.drafted.chain >= snapshot.chain)
        {
            Some(pending) => Step::Order(vec![pending.clone()]),
            None => Step::Draft,
        }
    }

    pub fn draft(&mut self, from: &Snapshot, changes: Vec<Change>, random: u64) -> SignedAmendment {
        let amendment = Amendment {
            expects: from.register.revision(),
            drafted: from.next_stamp(random),
            is_replay: false,
            officer: self.officer,
            changes,
        };
        let signed = amendment.sign(&self.genesis.network(), &self.key);
        self.drafts.push(signed.clone());
        signed
    }
}

#[test]
fn no_stamp_that_a_thief_can_choose_shuts_out_the_officers() {
    use tally_protocol::{
        Grant,
        testing::{TestNetwork, key},
    };

    let network = TestNetwork::default();
    let officer = Some(network.certify(Grant::Officer, &key(30)));
    let mut officer = Clerk::new(network.genesis.clone(), key(30), officer);
    let mut authority = Clerk::new(network.genesis.clone(), key(1), None);
    let mut snapshot = Snapshot {
        time_ms: u64::MAX,
        ..Snapshot::default()
    };
    for _ in 0..3 {
        let mut latest = Amendment::clone(&officer.draft(&snapshot, Vec::new(), 0));
        assert!(latest.is_within_powers());
        latest.drafted.time_ms += 1;
        assert!(!latest.is_within_powers());
        let next = authority.draft(&snapshot, Vec::new(), 0);
        snapshot.register.amend(&network.genesis, &next, 0).unwrap();
    }
}
