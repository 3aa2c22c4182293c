//! What an heir sends to the guardians, and gets back with their approval.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{Proposal, Subject};
use tally_protocol::{AccountId, NetworkId, Nullifier, PublicKey};

use super::{
    DocumentError, Kit,
    kit::Slot,
    text::{Form, as_text},
};
use crate::{Approvals, Keys, Seed};

const FORM: Form = Form {
    name: "request for a recovery",
    prefix: "tallyrecover1",
};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryRequest {
    pub network: NetworkId,
    pub account: AccountId,
    pub heir: PublicKey,
    pub approvals: Approvals,
    guardians: Vec<Slot>,
    /// A guardian adds this, for the heir.
    handed_on: Vec<Slot>,
}

impl RecoveryRequest {
    pub fn new(
        network: &NetworkId,
        kit: &Kit,
        heir: &Seed,
        proposal: Proposal,
    ) -> Result<Self, DocumentError> {
        kit.check_network(network)?;
        Ok(Self {
            network: kit.network,
            account: kit.account,
            heir: heir.member_key(),
            approvals: Approvals::of(proposal),
            guardians: kit.guardians.clone(),
            handed_on: Vec::new(),
        })
    }

    pub fn has_guardians(&self) -> bool {
        !self.guardians.is_empty()
    }

    pub fn stamp(&self) -> Nullifier {
        let heir = self.heir.into();
        (self.approvals.proposal).stamp(&self.network, &self.account, &Subject::Recovery { heir })
    }

    /// The guardian must have made sure that `heir` is the key of the account's owner.
    pub fn approve(&mut self, network: &NetworkId, guardian: &Seed) -> Result<(), DocumentError> {
        if self.network != *network {
            return Err(DocumentError::Foreign(FORM.name));
        }
        let opened = self
            .guardians
            .iter()
            .find_map(|it| it.open(guardian, &self.account));
        let (identity, secret) = opened.ok_or(DocumentError::NoGuardian)?;
        let slot = Slot::new(self.heir, &self.account, &secret);
        self.handed_on
            .push(slot.ok_or(DocumentError::Damaged(FORM.name))?);
        let (key, digest) = (identity.signing_key(), self.stamp().digest);
        self.approvals
            .add(&digest, key.public().into(), key.sign(&digest))
    }

    /// Adds the approvals of another copy.
    pub fn merge(&mut self, other: Self) -> Result<(), DocumentError> {
        if self.stamp() != other.stamp() {
            return Err(DocumentError::Unrelated);
        }
        self.handed_on.extend(other.handed_on);
        let digest = self.stamp().digest;
        let mut signatures = other.approvals.signatures.into_iter();
        signatures.try_for_each(|(key, signature)| self.approvals.add(&digest, key, signature))
    }

    /// The keys of the heir's device.
    pub fn keys(&self, network: &NetworkId, kit: &Kit, heir: &Seed) -> Result<Keys, DocumentError> {
        kit.check_network(network)?;
        if heir.member_key() != self.heir {
            return Err(DocumentError::OtherHeir);
        }
        let mut opened = self
            .handed_on
            .iter()
            .filter_map(|it| it.open(heir, &kit.account));
        let keys = opened.find_map(|(identity, secret)| kit.unlock(&secret, &identity));
        keys.ok_or(DocumentError::Unapproved)
    }
}

as_text!(RecoveryRequest, FORM);
