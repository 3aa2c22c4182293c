//! Whether a transaction's actor may do what it does.

use tally_protocol::{Namespace, Nullifier, Supply};

use super::{
    Actor, Forbidden, Power, Recovery, Role, Rules, Sale, Span, Spending, Subject, Transition,
    require,
};
use crate::{Condition, KernelError, SignerKey, execute::matches};

/// What follows from who acts.
pub(super) struct Authority {
    /// Must sign the intent.
    pub signer: SignerKey,
    pub stamps: Vec<Nullifier>,
    /// The recovery that is pending afterwards.
    pub recovery: Option<Recovery>,
}

impl Authority {
    fn unlimited(signer: SignerKey) -> Self {
        Self {
            signer,
            stamps: Vec::new(),
            recovery: None,
        }
    }
}

impl Transition<'_> {
    /// `sent` is what the transaction pays and redeems.
    pub(super) fn authority(&self, span: Span, sent: u64) -> Result<Authority, KernelError> {
        let Some(rules) = self.ruled.rules.as_deref() else {
            require(self.ruled.actor == Actor::Owner, Forbidden::NoPower)?;
            if !self.old.owner.is_sound() {
                return Err(KernelError::UnsoundKey);
            }
            return Ok(Authority::unlimited(self.old.owner.into()));
        };
        // An account's first state is its maker's choice, so no kernel has written rules into it.
        let are_written = self.old.nonce > 0
            && rules.owner() == self.old.owner
            && rules.additions.is_some() == self.old.has_written_rules;
        matches(are_written, "old commitment")?;
        let role_at = |place: u8| {
            let role = rules.policy.roles.get(usize::from(place));
            role.ok_or(Forbidden::NoPower)
        };
        match self.ruled.actor {
            Actor::Owner => Err(Forbidden::NoPower.into()),
            Actor::Member { role: place, key } => {
                let role = role_at(place)?;
                let authority = self.member(rules, role, key)?;
                let used = rules.usage_on(self.ruled.day, place);
                let is_within = |most| used.sent.checked_add(sent).is_some_and(|it| it <= most);
                require(
                    role.daily_amount.is_none_or(is_within),
                    Forbidden::RoleAmount,
                )?;
                let has_turn = (role.daily_transactions).is_none_or(|it| used.transactions < it);
                require(has_turn, Forbidden::RoleTransactions)?;
                Ok(authority)
            }
            Actor::Claimant { role, recovery } => {
                Ok(self.claimant(rules, role_at(role)?, recovery, span)?)
            }
            Actor::Vetoer { role, key } => Ok(self.vetoer(rules, role_at(role)?, key)?),
            Actor::Heir => {
                let recovery = rules.counters.recovery.ok_or(Forbidden::NoPower)?;
                require(
                    recovery.ready_ms <= span.earliest_ms,
                    Forbidden::RecoveryTooSoon,
                )?;
                require(self.ruled.policy.is_some(), Forbidden::NoPower)?;
                Ok(Authority::unlimited(recovery.heir))
            }
        }
    }

    fn member(&self, rules: &Rules, role: &Role, key: u8) -> Result<Authority, KernelError> {
        let signer = *role.keys.get(usize::from(key)).ok_or(Forbidden::NoPower)?;
        let governs = self.ruled.policy.is_some() || self.supply != Supply::Unchanged;
        let reclaims = (self.inputs.iter()).any(|it| it.note.recipient != self.account);
        let has_power = match role.power {
            Power::Govern => true,
            Power::Pay => !governs,
            Power::Till => !governs && !reclaims,
            Power::Recover => false,
        };
        require(has_power, Forbidden::NoPower)?;
        let mut stamps = match role.power {
            Power::Till => self.refund_stamps(rules, role)?,
            _ => self.stamps_of_refunded(rules)?,
        };
        if role.threshold > 1 && (governs || self.payments().next().is_some()) {
            let payments = self.payments().map(|(note, to)| Spending {
                to: *to,
                amount: note.amount,
                memo: &note.memo,
            });
            let upgrades = self.ruled.upgrade.is_some();
            let new_policy = (self.ruled.policy.as_ref()).map(|it| rules.next_term(it, upgrades));
            let under = rules.term();
            let subject = Subject::transaction(under, payments.collect(), self.supply, new_policy);
            // A subject names no condition, so the approvers have agreed to none.
            let are_final = (self.payments()).all(|(note, _)| note.condition == Condition::Final);
            require(
                are_final || self.ruled.approval.is_none(),
                Forbidden::ApprovedOnlyIfFinal,
            )?;
            stamps.push(self.approved(role, Some(key), &subject)?);
        }
        // Whatever a governing key does, in any role, shows that it is not lost, and so is a veto.
        let vetoes = role.power == Power::Govern
            || (rules.policy.is_governed_by(&signer) && !self.is_of_release_5);
        Ok(Authority {
            signer,
            stamps,
            recovery: rules.counters.recovery.filter(|_| !vetoes),
        })
    }

    fn does_nothing_else(&self) -> bool {
        self.inputs.is_empty()
            && self.outputs.is_empty()
            && self.supply == Supply::Unchanged
            && self.ruled.policy.is_none()
    }

    fn vetoer(&self, rules: &Rules, role: &Role, key: u8) -> Result<Authority, Forbidden> {
        let signer = *role.keys.get(usize::from(key)).ok_or(Forbidden::NoPower)?;
        let may_veto = role.power == Power::Govern && rules.counters.recovery.is_some();
        require(may_veto && self.does_nothing_else(), Forbidden::NoPower)?;
        let stamp = Nullifier::of_veto(&self.account, self.old.nonce.wrapping_add(1));
        Ok(Authority {
            stamps: vec![stamp],
            ..Authority::unlimited(signer)
        })
    }

    fn claimant(
        &self,
        rules: &Rules,
        guardians: &Role,
        recovery: Recovery,
        span: Span,
    ) -> Result<Authority, Forbidden> {
        require(guardians.power == Power::Recover, Forbidden::NoPower)?;
        require(
            self.does_nothing_else() && recovery.heir.is_sound(),
            Forbidden::NoPower,
        )?;
        // Guardians who could start again and again would keep the veto from getting a nonce. One that
        // is ready can be replaced, since its heir's key may be lost too.
        let is_free = (rules.counters.recovery).is_none_or(|it| it.ready_ms <= span.earliest_ms);
        require(is_free, Forbidden::RecoveryPending)?;
        let soonest_ms = (span.latest_ms).saturating_add(rules.policy.recovery_delay_ms);
        require(recovery.ready_ms >= soonest_ms, Forbidden::RecoveryTooSoon)?;
        let heir = recovery.heir;
        Ok(Authority {
            signer: heir,
            stamps: vec![self.approved(guardians, None, &Subject::Recovery { heir })?],
            recovery: Some(recovery),
        })
    }

    /// The stamp of the approval. The key at `signer` counts towards the threshold without one.
    fn approved(
        &self,
        role: &Role,
        signer: Option<u8>,
        subject: &Subject,
    ) -> Result<Nullifier, Forbidden> {
        let approval = (self.ruled.approval.as_ref()).ok_or(Forbidden::NeedsApproval)?;
        let (proposal, signatures) = (&approval.proposal, &approval.signatures);
        require(self.deadline <= proposal.expiry, Forbidden::ApprovalExpired)?;
        let stamp = proposal.stamp(&self.genesis.network(), &self.account, subject);
        let are_distinct = signatures.is_sorted_by(|a, b| a.0 < b.0)
            && signatures.iter().all(|(place, _)| Some(*place) != signer);
        require(are_distinct, Forbidden::NeedsApproval)?;
        let count = signatures.len() + usize::from(signer.is_some());
        require(count >= role.threshold.into(), Forbidden::NeedsApproval)?;
        let are_signed = signatures.iter().all(|(place, signature)| {
            let key = role.keys.get(usize::from(*place));
            key.is_some_and(|it| it.signed(&stamp.digest, signature))
        });
        require(are_signed, Forbidden::NeedsApproval)?;
        Ok(stamp)
    }

    /// The key may pay anyone, so it need not show that the sales were claimed.
    fn stamps_of_refunded(&self, rules: &Rules) -> Result<Vec<Nullifier>, Forbidden> {
        let sales = &self.ruled.refunded;
        let most = rules.additions.map_or(0, |_| self.payments().count());
        require(sales.len() <= most, Forbidden::NoRefund)?;
        let stamp = |Sale { note, position }: &Sale| {
            require(note.recipient == self.account, Forbidden::NoRefund)?;
            Ok(note.refund_stamp(self.genesis, *position))
        };
        sales.iter().map(stamp).collect()
    }

    /// Only its recipient can have spent a final note, so one that is spent was this account's income.
    fn refund_stamps(&self, rules: &Rules, till: &Role) -> Result<Vec<Nullifier>, KernelError> {
        require(
            self.ruled.refunds.len() == self.payments().count(),
            Forbidden::NoRefund,
        )?;
        // A refund returns no fee, so each whole one costs the account. Only a daily amount bounds that.
        let fee = self.former_fee().filter(|_| till.daily_amount.is_none());
        let mut stamps = Vec::with_capacity(self.outputs.len());
        for (refund, (note, to)) in self.ruled.refunds.iter().zip(self.payments()) {
            let sale = &refund.note;
            require(sale.recipient == self.account, Forbidden::NoRefund)?;
            require(sale.condition == Condition::Final, Forbidden::NoRefund)?;
            require(sale.return_address == Some(*to), Forbidden::NoRefund)?;
            require(note.condition == Condition::Final, Forbidden::NoRefund)?;
            require(note.amount <= sale.amount, Forbidden::NoRefund)?;
            let nullifier = sale.nullifier(self.genesis, refund.position);
            let anchor = self.anchor.ok_or(Forbidden::NoRefund)?;
            let spent_at = refund.spent.check(self.genesis, anchor, &nullifier)?;
            let claimed_at = spent_at.ok_or(Forbidden::NoRefund)?;
            let would_have_stamp =
                (rules.additions).is_none_or(|it| claimed_at > it.unstamped_until);
            require(would_have_stamp, Forbidden::EarlierSale)?;
            let kept = sale.amount - fee.map_or(0, |it| it.on(sale.amount));
            require(note.amount <= kept, Forbidden::RefundsFee)?;
            stamps.push(sale.refund_stamp(self.genesis, refund.position));
        }
        Ok(stamps)
    }
}

impl crate::Note {
    /// The stamp of a refund of this note. The serial keeps an onlooker from linking the two.
    pub fn refund_stamp(&self, genesis: &tally_protocol::Genesis, position: u64) -> Nullifier {
        Nullifier {
            era: genesis.era_of(position),
            digest: Namespace::Refund.hash(&(self.serial, self.commitment(), position)),
        }
    }
}
