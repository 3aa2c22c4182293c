//! The part of a ruled account's record that the kernel writes. Whichever key made a transaction, and
//! with whatever program, the account's other devices can rebuild its state from this.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::{Hash, Intent, Namespace, RuledRecord, SealingKey, decode, encode};

use super::{Additions, Counters, Policy, Rules, Usage};
use crate::{AccountState, Salt, SealError, SealingSecret};

const SEALED_RECORD: &[u8] = b"tally1 sealed record\n";

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckedRecord {
    /// These three are those of the new state.
    pub salt: Salt,
    pub balance: u64,
    pub counters: Counters,
    /// The place of the member's role, in the policy before the transaction.
    pub role: Option<u8>,
    /// What the transaction paid and redeemed.
    pub sent: u64,
    /// What it moved from the balance to `counters.owed`.
    pub fee: u64,
    pub policy: Option<Arc<Policy>>,
    /// The position of each consumed note.
    pub consumed: Vec<u64>,
    /// For each hold that made change: its position, and what was taken from it.
    pub taken: Vec<(u64, u64)>,
    /// Those of the new state. They are the record's last bytes, and version 1 has none.
    #[borsh(serialize_with = "write_tail", deserialize_with = "read_tail")]
    pub additions: Option<Additions>,
}

fn write_tail(additions: &Option<Additions>, out: &mut impl io::Write) -> io::Result<()> {
    additions.map_or(Ok(()), |it| it.serialize(out))
}

fn read_tail(input: &mut impl io::Read) -> io::Result<Option<Additions>> {
    let mut rest = Vec::new();
    input.read_to_end(&mut rest)?;
    (!rest.is_empty())
        .then(|| borsh::from_slice(&rest))
        .transpose()
}

impl CheckedRecord {
    /// The state that its transaction, of `nonce`, leaves. `None` if neither it nor `before` has a policy.
    pub fn apply(&self, before: Option<&Rules>, nonce: u64) -> Option<(AccountState, Rules)> {
        let policy = (self.policy.as_ref()).or(before.map(|it| &it.policy))?;
        // A role keeps its count if it is as it was. In version 1 all the roles of a new policy are new.
        let earlier_place = |before: &Rules, place: u8| match (&self.policy, self.additions) {
            (None, _) => Some(place),
            (Some(_), None) => None,
            (Some(new), Some(_)) => (0..=u8::MAX)
                .zip(&before.policy.roles)
                .find_map(|(at, role)| (*role == new.roles[usize::from(place)]).then_some(at)),
        };
        let usage = |place: u8| {
            let Some((before, role)) = before.and_then(|it| Some((it, earlier_place(it, place)?)))
            else {
                return Usage::default();
            };
            let used = before.usage_on(self.counters.day, role);
            match self.role == Some(role) {
                true => Usage {
                    sent: used.sent.saturating_add(self.sent),
                    transactions: used.transactions.saturating_add(1),
                },
                false => used,
            }
        };
        let rules = Rules {
            usage: (0..=u8::MAX).take(policy.roles.len()).map(usage).collect(),
            policy: policy.clone(),
            counters: self.counters,
            additions: self.additions,
        };
        let state = AccountState {
            owner: rules.owner(),
            nonce,
            balance: self.balance,
            salt: self.salt,
            has_written_rules: self.additions.is_some(),
        };
        Some((state, rules))
    }

    /// The record and the key fix the result, so a prover can seal it again. The salt keeps everyone
    /// else from guessing the ephemeral key.
    pub fn seal(&self, to: &SealingKey, commitment: &Hash) -> Result<Vec<u8>, SealError> {
        let seed = Namespace::RecordSeed.hash(&(to, commitment, self));
        let sealed =
            SealingSecret::new(&seed.0).seal_once(to, SEALED_RECORD, &commitment.0, &encode(self));
        Ok(sealed?.0)
    }

    pub fn open(secret: &SealingSecret, intent: &Intent) -> Option<Self> {
        let sealed = RuledRecord::split(intent.record())?.checked;
        let opened = secret.open(SEALED_RECORD, &intent.new_commitment().0, sealed);
        decode("record", &opened.ok()?.0).ok()
    }
}
