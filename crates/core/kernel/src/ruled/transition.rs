//! One transaction of a ruled account. What its owner chooses fixes every byte of the intent, so a
//! wallet builds the intent here, and a prover builds it again and compares.

use std::sync::Arc;

use tally_protocol::{
    AccountId, Genesis, Hash, Header, IntentFields, MAX_NOTES, Namespace, Nullifier, Output,
    Supply, Tag, Tiers, max_record_bytes,
};

use super::{
    Actor, Additions, CheckedRecord, Counters, DAY_GRACE_MS, DAY_MS, Forbidden, Policy, Ruled,
    RuledRecord, Rules, Span, require,
};
use crate::{
    AccountState, Address, Condition, InputNote, KernelError, Note, Salt, SignerKey,
    draft::seal_all,
    execute::{check_output, new_balance},
    limits,
};

pub(crate) struct Transition<'a> {
    pub genesis: &'a Genesis,
    pub tiers: Option<&'a Tiers>,
    /// The rulebook's.
    pub owed_bound: u64,
    pub account: AccountId,
    pub old: AccountState,
    pub new_salt: Salt,
    pub deadline: u64,
    pub supply: Supply,
    pub anchor: Option<&'a Header>,
    pub inputs: &'a [InputNote],
    /// Each input's position and nullifier.
    pub spent: &'a [(u64, Nullifier)],
    /// The payments and the change, without the outputs that the kernel adds.
    pub outputs: &'a [(Note, Address)],
    pub ruled: &'a Ruled,
    /// It is built as a wallet of 0.5.0 would: a governing key in a lesser role leaves a pending recovery,
    /// and a new certificate takes over the fees owed. Its maker gains nothing by either.
    pub is_of_release_5: bool,
}

pub(crate) struct Effects {
    pub signer: SignerKey,
    pub new: AccountState,
    pub rules: Arc<Rules>,
    pub fields: IntentFields,
}

/// What the kernel makes up for an output of its own, each from the new salt.
#[derive(Clone, Copy, borsh::BorshSerialize)]
pub(super) enum Derived {
    PaddingCommitment(u16),
    PaddingMailbox(u16),
    NoticeSerial,
    SweepSerial,
    FormerSweepSerial,
}

impl Transition<'_> {
    /// `span` only decides whether the transaction is allowed, and never shapes the result. So any
    /// reference block gives the intent that was signed.
    pub fn apply(&self, span: Span, annex: &[u8]) -> Result<Effects, KernelError> {
        let (ruled, account) = (self.ruled, self.account);
        let policy = self.new_policy()?;
        let own = policy.address(&self.genesis.network(), account);
        let sent = self.sent(&own)?;
        let additions = self.additions()?;
        let authority = self.authority(span, sent)?;
        let before = self.counters_of_the_day(span)?;

        let made = || self.outputs.iter().map(|(note, _)| note);
        let tier = self.tier(policy)?;
        let under_tier = |income: &[u64], sent: u64| {
            let terms = tier.and_then(|it| it.fee);
            let charge = self.charge(policy, terms, income, before.owed, additions)?;
            let balance = new_balance(self.old.balance, self.supply, self.inputs, made())?;
            let balance = (balance.checked_sub(charge.fee)).ok_or(KernelError::Overdraft)?;
            let sent_today = before.sent.saturating_add(sent);
            if let Some(tier) = tier {
                let is_within = sent == 0 || tier.daily_cap.is_none_or(|cap| sent_today <= cap);
                require(is_within, Forbidden::DailyCap)?;
                limits::check_balance_cap(tier, income, balance)?;
            }
            Ok::<_, KernelError>((charge, balance, sent_today))
        };
        // What is passed on counts if it can, since earlier releases build the same intent only then.
        let income = limits::income(&account, self.inputs, self.spent, made());
        let (charge, balance, sent_today) = under_tier(&income, sent).or_else(|refusal| {
            let kept = limits::kept_of_one_passed_on(&account, self.inputs, made());
            under_tier(&kept.ok_or(refusal)?, 0)
        })?;

        let mut implied = charge.sweeps;
        if let Actor::Claimant { .. } = ruled.actor {
            implied.push((self.notice(), own));
        }
        let record = CheckedRecord {
            salt: self.new_salt,
            balance,
            counters: Counters {
                sent: sent_today,
                owed: charge.owed,
                recovery: authority.recovery,
                ..before
            },
            role: match ruled.actor {
                Actor::Member { role, .. } | Actor::Vetoer { role, .. } => Some(role),
                _ => None,
            },
            sent,
            fee: charge.fee,
            policy: ruled.policy.clone(),
            consumed: self.spent.iter().map(|(position, _)| *position).collect(),
            taken: self.taken(),
            additions: additions.map(|it| Additions {
                debt: charge.debt,
                ..it
            }),
        };
        let nonce = (self.old.nonce.checked_add(1)).ok_or(KernelError::Mismatch("nonce"))?;
        let (new, rules) = (record.apply(ruled.rules.as_deref(), nonce)).expect("it has a policy");

        let new_commitment = new.commitment(&account);
        let checked = &record.seal(&policy.sealing_key, &new_commitment)?;
        let record = RuledRecord { checked, annex }.join();
        let nullifiers = self.spent.iter().map(|(_, nullifier)| *nullifier);
        let mut fields = IntentFields {
            account,
            nonce,
            old_commitment: self.old.commitment(&account),
            new_commitment,
            deadline: self.deadline,
            supply: self.supply,
            nullifiers: nullifiers.chain(authority.stamps).collect(),
            outputs: seal_all(self.genesis, self.outputs)?,
            record: record.ok_or(KernelError::Mismatch("record"))?,
        };
        fields.outputs.extend(seal_all(self.genesis, &implied)?);
        self.pad(&mut fields);
        Ok(Effects {
            signer: authority.signer,
            new,
            rules: rules.into(),
            fields,
        })
    }

    fn new_policy(&self) -> Result<&Policy, KernelError> {
        match (&self.ruled.policy, &self.ruled.rules) {
            (Some(policy), _) => Ok(policy.check().map(|()| policy)?),
            (None, Some(rules)) => Ok(&rules.policy),
            (None, None) => Err(Forbidden::NoPower.into()),
        }
    }

    /// Change is no payment: the rules of holds fix all of it but its amount, and it was never the account's.
    pub fn payments(&self) -> impl Iterator<Item = &(Note, Address)> {
        self.outputs
            .iter()
            .filter(|(note, _)| note.change_of().is_none())
    }

    fn taken(&self) -> Vec<(u64, u64)> {
        let mut inputs = self.inputs.iter().zip(self.spent);
        let taken = |(change, _): &(Note, Address)| {
            let position = change.change_of()?;
            let (hold, _) = inputs.find(|(_, (at, _))| *at == position)?;
            Some((position, hold.note.amount.saturating_sub(change.amount)))
        };
        self.outputs.iter().filter_map(taken).collect()
    }

    /// Checks the payments, and adds them up with what is redeemed.
    fn sent(&self, own: &Address) -> Result<u64, KernelError> {
        let mut sent = match self.supply {
            Supply::Redeem(amount) => amount,
            _ => 0,
        };
        for (note, _) in self.payments() {
            check_output(&self.account, note)?;
            // Or else a clerk could have the refunds of the account's payments sent to itself.
            let is_own = note.return_address.is_none_or(|it| it == *own);
            require(is_own, Forbidden::AnothersReturnAddress)?;
            sent = (sent.checked_add(note.amount)).ok_or(KernelError::Overflow)?;
        }
        Ok(sent)
    }

    /// The counters before the transaction, on the day that it names.
    fn counters_of_the_day(&self, span: Span) -> Result<Counters, Forbidden> {
        let (day, rules) = (self.ruled.day, self.ruled.rules.as_ref());
        let old = rules.map(|it| it.counters).unwrap_or_default();
        let start_ms = u64::from(day) * DAY_MS;
        require(day >= old.day, Forbidden::WrongDay)?;
        require(start_ms <= span.earliest_ms, Forbidden::WrongDay)?;
        let grace_ms = DAY_GRACE_MS * u64::from(!self.ruled.leaves_version_2());
        require(
            span.latest_ms < start_ms + DAY_MS + grace_ms,
            Forbidden::WrongDay,
        )?;
        let sent = if day == old.day { old.sent } else { 0 };
        Ok(Counters { day, sent, ..old })
    }

    /// A note of 0, which wakes the devices that listen to the account's mailbox.
    fn notice(&self) -> Note {
        Note {
            recipient: self.account,
            amount: 0,
            serial: self.derive(Derived::NoticeSerial),
            memo: String::new(),
            return_address: None,
            condition: Condition::Final,
        }
    }

    /// A record's room grows only with the outputs, so a long one gets outputs that are no notes.
    fn pad(&self, fields: &mut IntentFields) {
        for place in fields.outputs.len()..MAX_NOTES {
            if fields.record.len() <= max_record_bytes(fields.nullifiers.len(), place) {
                break;
            }
            fields.outputs.push(Output {
                commitment: Hash(self.derive(Derived::PaddingCommitment(place as u16))),
                tag: Tag(self.derive(Derived::PaddingMailbox(place as u16))),
                sealed: Vec::new(),
            });
        }
    }

    pub(super) fn derive<const N: usize>(&self, what: Derived) -> [u8; N] {
        let hash = Namespace::Derived.hash(&(self.new_salt, self.account, self.old.nonce, what));
        *hash.0.first_chunk().expect("no caller asks for over 32")
    }
}
