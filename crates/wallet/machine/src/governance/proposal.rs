//! An order on its way round the keys that must approve it.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{Approval, DAY_MS, Proposal, Role, Rules, SignerKey, Spending, Subject};
use tally_protocol::{AccountId, Hash, NetworkId, Nullifier, Signature, Supply};

use super::{
    DocumentError,
    text::{Form, as_text},
};
use crate::{
    Action, Governance, Key, Keys,
    keys::{derive, leading},
};

const FORM: Form = Form {
    name: "proposal",
    prefix: "tallyproposal1",
};

/// Long enough for an approver who is away for a weekend.
pub const PROPOSAL_LIFE_MS: u64 = 4 * DAY_MS;

/// The signatures that a proposal has gathered.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approvals {
    pub proposal: Proposal,
    pub signatures: Vec<(SignerKey, Signature)>,
}

impl Approvals {
    pub(super) fn of(proposal: Proposal) -> Self {
        Self {
            proposal,
            signatures: Vec::new(),
        }
    }

    /// `digest` is that of the proposal's stamp.
    pub fn add(
        &mut self,
        digest: &Hash,
        key: SignerKey,
        signature: Signature,
    ) -> Result<(), DocumentError> {
        if !key.signed(digest, &signature) {
            return Err(DocumentError::BadSignature);
        }
        // Anyone who carried the document may have added to it.
        (self.signatures).retain(|(other, by_it)| *other != key && other.signed(digest, by_it));
        self.signatures.push((key, signature));
        Ok(())
    }

    /// As the kernel takes them, for a transaction that the role's key at `signer` signs.
    pub(crate) fn within(&self, role: &Role, signer: Option<u8>) -> Approval {
        let others = (0..)
            .zip(&role.keys)
            .filter(|(place, _)| Some(*place) != signer);
        let signed = |(place, key): (u8, &SignerKey)| {
            Some((place, self.signatures.iter().find(|it| it.0 == *key)?.1))
        };
        Approval {
            proposal: self.proposal,
            signatures: others.filter_map(signed).collect(),
        }
    }
}

/// It shows the order in clear.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposed {
    pub account: AccountId,
    pub key: Key,
    pub action: Action,
    /// The term of the policy that it was proposed under.
    under: Hash,
    pub approvals: Approvals,
}

/// Ties a proposal to its idempotency key.
fn id_of(keys: &Keys, key: &Key) -> [u8; 16] {
    leading(derive(
        &keys.record_secret(0),
        "proposal",
        key.as_str().as_bytes(),
    ))
}

impl Proposed {
    pub(crate) fn new(
        keys: &Keys,
        rules: &Rules,
        (key, action): (Key, Action),
        expiry: u64,
        era: u32,
    ) -> Self {
        let id = id_of(keys, &key);
        Self {
            account: keys.account(),
            key,
            action,
            under: rules.term(),
            approvals: Approvals::of(Proposal { id, expiry, era }),
        }
    }

    /// It is made from what the approver is shown, and `rules` are those in force.
    pub(crate) fn stamp(
        &self,
        network: &NetworkId,
        keys: &Keys,
        rules: &Rules,
    ) -> Result<Nullifier, DocumentError> {
        let proposal = self.approvals.proposal;
        if self.account != keys.account() || proposal.id != id_of(keys, &self.key) {
            return Err(DocumentError::Foreign(FORM.name));
        }
        if self.under != rules.term() {
            return Err(DocumentError::Outdated);
        }
        let (mut payments, mut supply, mut new_policy) = (Vec::new(), Supply::Unchanged, None);
        match &self.action {
            // An approver is shown no window, and the kernel refuses one only if several must agree.
            Action::Pay(payment) if payment.reclaim_after.is_none() => payments.push(Spending {
                to: payment.to,
                amount: payment.amount,
                memo: &payment.memo,
            }),
            Action::Mint(amount) => supply = Supply::Mint(*amount),
            Action::Redeem(amount) => supply = Supply::Redeem(*amount),
            Action::Govern(governance) => {
                let policy = governance.policy_after(&rules.policy);
                let policy = policy.ok_or(DocumentError::NotProposable)?;
                new_policy = Some(rules.next_term(&policy, *governance == Governance::Upgrade));
            }
            _ => return Err(DocumentError::NotProposable),
        }
        let subject = Subject::transaction(self.under, payments, supply, new_policy);
        Ok(proposal.stamp(network, &self.account, &subject))
    }
}

as_text!(Proposed, FORM);
