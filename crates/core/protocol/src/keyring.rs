//! The newest charter and rulebook that a program has been shown.

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use parking_lot::RwLock;

use crate::{
    AccountId, Charter, CharterError, Genesis, Member, Rulebook, Signature, SignedCharter,
};

/// A genesis, and the newest charter that has been shown under it. Clones share that charter, so
/// a link that learns of new keys lets its owner check the headers that they sign.
///
/// Rules that must give one answer everywhere, the ledger's and the kernel's, take a [`Genesis`]
/// and a [`Charter`] instead.
#[derive(Debug, Clone)]
pub struct Keyring(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    genesis: Genesis,
    /// Charter 0 has no signature.
    signed: RwLock<(Arc<Charter>, Option<Signature>)>,
    /// Every reply and every read of a socket looks at this.
    serial: AtomicU32,
    rulebook: RwLock<Arc<Rulebook>>,
    least_release: u16,
}

impl Deref for Keyring {
    type Target = Genesis;

    fn deref(&self) -> &Genesis {
        self.genesis()
    }
}

/// Keyrings are equal if they are of one network, whichever charters they have seen.
impl PartialEq for Keyring {
    fn eq(&self, other: &Self) -> bool {
        self.genesis() == other.genesis()
    }
}

impl Eq for Keyring {}

impl Keyring {
    /// Starts at charter 0.
    pub fn new(genesis: Genesis) -> Self {
        Self(Arc::new(Shared {
            signed: RwLock::new((genesis.first_charter().into(), None)),
            serial: 0.into(),
            rulebook: RwLock::new(Rulebook::FIRST.into()),
            least_release: 0,
            genesis,
        }))
    }

    pub fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// A keyring that knows charter 0 alone, and learns apart from this one.
    pub fn afresh(&self) -> Self {
        Self::new(self.genesis().clone())
    }

    /// A keyring with the same charter and these rules, which learns apart from this one.
    pub fn with_rules(&self, rulebook: Rulebook, least_release: u16) -> Self {
        let signed = self.0.signed.read().clone();
        Self(Arc::new(Shared {
            genesis: self.genesis().clone(),
            serial: signed.0.serial.into(),
            signed: RwLock::new(signed),
            rulebook: RwLock::new(rulebook.into()),
            least_release,
        }))
    }

    /// The newest charter known.
    pub fn keys(&self) -> Arc<Charter> {
        self.0.signed.read().0.clone()
    }

    /// The same, with its signature. `None` while it is charter 0.
    pub fn charter(&self) -> Option<SignedCharter> {
        let (charter, signature) = self.0.signed.read().clone();
        signature.map(|signature| SignedCharter { charter, signature })
    }

    pub fn charter_serial(&self) -> u32 {
        self.0.serial.load(Ordering::Acquire)
    }

    /// Follows `signed` from now on, if it is newer, and says whether it was. It may come from anyone.
    pub fn adopt(&self, signed: &SignedCharter) -> Result<bool, CharterError> {
        if signed.serial <= self.charter_serial() {
            return Ok(false);
        }
        self.check_charter(signed)?;
        let mut newest = self.0.signed.write();
        let is_newer = signed.serial > newest.0.serial;
        if is_newer {
            *newest = (signed.charter.clone(), Some(signed.signature));
            self.0.serial.store(signed.serial, Ordering::Release);
        }
        Ok(is_newer)
    }

    /// The newest that it has been told of.
    pub fn rulebook(&self) -> Arc<Rulebook> {
        self.0.rulebook.read().clone()
    }

    /// The register's, on the word of the server that made this keyring. 0 if none has said.
    pub fn least_release(&self) -> u16 {
        self.0.least_release
    }

    /// Nothing vouches for `told`. A proof that names a wrong rulebook is only refused.
    pub fn follow_rulebook(&self, told: Rulebook) {
        let mut newest = self.0.rulebook.write();
        if told.serial >= newest.serial {
            *newest = told.into();
        }
    }

    /// After a loss of blocks, the rulebook in force may have an earlier serial.
    pub fn replace_rulebook(&self, told: Rulebook) {
        *self.0.rulebook.write() = told.into();
    }

    pub fn issuer_account(&self) -> AccountId {
        self.issuer_under(&self.keys())
    }

    pub fn replicas(&self) -> Vec<Member> {
        self.keys().replicas.clone()
    }

    pub fn replica_count(&self) -> usize {
        self.0.signed.read().0.replicas.len()
    }

    pub fn majority(&self) -> usize {
        self.replica_count() / 2 + 1
    }
}
