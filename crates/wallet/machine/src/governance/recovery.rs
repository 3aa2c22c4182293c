//! What an heir sends to the guardians, and gets back with their approval.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{Proposal, Subject};
use tally_protocol::{AccountId, NetworkId, Nullifier, PublicKey};

use super::{
    DocumentError, KeyBox, Kit,
    kit::Slot,
    text::{Form, as_text},
};
use crate::{Approvals, Keys, Origin, Seed};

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
    /// It takes all of the account's `boxes`, since nobody can tell a forged one before it is open.
    pub fn new(kit: &Kit, boxes: &[KeyBox], heir: &Seed, proposal: Proposal) -> Self {
        let slots = boxes.iter().flat_map(|it| &it.contents.guardians);
        Self {
            network: kit.network,
            account: kit.account,
            heir: heir.member_key(),
            approvals: Approvals::of(proposal),
            guardians: slots.cloned().collect(),
            handed_on: Vec::new(),
        }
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
        let (digest, mut outcome) = (self.stamp().digest, Err(DocumentError::NoGuardian));
        let open = |slot: &Slot| {
            [Origin::Member, Origin::Maker].map(|it| slot.open((guardian, it), &self.account))
        };
        for (identity, secret) in self.guardians.iter().flat_map(open).flatten() {
            let slot = Slot::new(self.heir, &self.account, &secret);
            self.handed_on
                .push(slot.ok_or(DocumentError::Damaged(FORM.name))?);
            let key = identity.signing_key();
            outcome = self
                .approvals
                .add(&digest, key.public().into(), key.sign(&digest));
        }
        outcome
    }

    /// One request with the approvals of all these copies.
    pub fn merged(copies: Vec<Self>) -> Result<Self, DocumentError> {
        let mut copies = copies.into_iter();
        let mut request = copies.next().ok_or(DocumentError::Unapproved)?;
        copies.try_for_each(|it| request.merge(it))?;
        Ok(request)
    }

    fn merge(&mut self, other: Self) -> Result<(), DocumentError> {
        if self.stamp() != other.stamp() {
            return Err(DocumentError::Unrelated);
        }
        self.handed_on.extend(other.handed_on);
        let digest = self.stamp().digest;
        let mut signatures = other.approvals.signatures.into_iter();
        signatures.try_for_each(|(key, signature)| self.approvals.add(&digest, key, signature))
    }

    pub fn check_made_by(&self, kit: &Kit, heir: &Seed) -> Result<(), DocumentError> {
        if heir.member_key() != self.heir {
            Err(DocumentError::OtherHeir)
        } else if self.account != kit.account || self.handed_on.is_empty() {
            Err(DocumentError::Unapproved)
        } else {
            Ok(())
        }
    }

    /// The keys of the heir's device, if a guardian has handed on the secret of that box.
    pub fn keys(&self, key_box: &KeyBox, heir: &Seed) -> Option<Keys> {
        key_box.open(&self.network, &self.handed_on, (heir, Origin::Member))
    }
}

as_text!(RecoveryRequest, FORM);
