//! A policy as people write and read it, in JSON.

use serde::{Deserialize, Serialize};
use tally_kernel::{Address, Power, Role, SignerKey};
use tally_protocol::AccountId;

use crate::{
    Action, DocumentError, Error, Governance, Kind, OrderError, PaymentRequest, PolicyTerms,
    Proposed,
};

/// Stands for the key with which this device acts.
const OWN_KEY: &str = "self";
/// A week lets an owner who is on holiday veto.
const DEFAULT_DELAY_SECONDS: u64 = 7 * 24 * 3600;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WrittenPolicy {
    pub roles: Vec<WrittenRole>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recovery_delay_seconds: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WrittenRole {
    pub name: String,
    #[serde(with = "WrittenPower")]
    pub power: Power,
    pub keys: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub threshold: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub daily_amount: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub daily_transactions: Option<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Power", rename_all = "snake_case")]
enum WrittenPower {
    Till,
    Pay,
    Govern,
    Recover,
}

/// Who controls an account, as of the last block that the wallet has read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct PolicyStatus {
    /// If not, `policy` is what a plain account amounts to.
    pub ruled: bool,
    /// Of ruled accounts: 1 or 2. `None` for a plain one.
    pub version: Option<u8>,
    pub policy: WrittenPolicy,
    /// The key with which this device acts.
    pub own_key: Option<String>,
    /// For each role, in the policy's order.
    pub today: Vec<RoleUsage>,
    /// When the daily limits start again, in ms since 1970.
    pub day_ends_ms: u64,
    pub recovery: Option<PendingRecovery>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct RoleUsage {
    pub role: String,
    pub sent: u64,
    pub transactions: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct PendingRecovery {
    pub heir: String,
    /// When the heir may take the account, in ms since 1970. An outage can make it later.
    pub ready_time_ms: u64,
    pub is_ready: bool,
}

impl WrittenPolicy {
    pub(crate) fn of(terms: &PolicyTerms) -> Self {
        let written = |role: &Role| WrittenRole {
            name: role.name.clone(),
            power: role.power,
            keys: role.keys.iter().map(ToString::to_string).collect(),
            threshold: Some(role.threshold).filter(|it| *it > 1),
            daily_amount: role.daily_amount,
            daily_transactions: role.daily_transactions,
        };
        let has_guardians = terms.roles.iter().any(|it| it.power == Power::Recover);
        Self {
            roles: terms.roles.iter().map(written).collect(),
            recovery_delay_seconds: has_guardians.then(|| terms.recovery_delay_ms.div_ceil(1000)),
        }
    }

    /// Of several keys that the device acts with, `self` is the one that the policy does not spell out.
    fn own_key(&self, own: &[SignerKey]) -> Result<SignerKey, String> {
        let is_spelt = |key: &SignerKey| {
            let mut written = self.roles.iter().flat_map(|it| &it.keys);
            written.any(|it| it.parse() == Ok(*key))
        };
        match (
            own,
            &Vec::from_iter(own.iter().filter(|it| !is_spelt(it)))[..],
        ) {
            ([], _) => Err("this device has no key".to_owned()),
            ([only], _) | (_, &[only]) => Ok(*only),
            ([one, other, ..], _) => Err(format!(
                "{OWN_KEY:?} could mean {one} or {other}, so write the key out"
            )),
        }
    }

    pub(crate) fn terms(self, own: &[SignerKey]) -> Result<PolicyTerms, Error> {
        let own = self.own_key(own);
        let role = |written: WrittenRole| {
            let refuse =
                |why: String| Error::Setup(format!("in the role {:.40?}: {why}", written.name));
            let key = |text: &String| match text.as_str() {
                OWN_KEY => own.clone().map_err(refuse),
                text => text
                    .parse::<SignerKey>()
                    .map_err(|why| refuse(why.to_string())),
            };
            let keys: Vec<_> = written.keys.iter().map(key).collect::<Result<_, Error>>()?;
            let is_p256 = |key: &SignerKey| matches!(key, SignerKey::P256(_));
            if written.power == Power::Recover && keys.iter().any(is_p256) {
                let why = "a guardian needs the key of a phrase, as `member new` gives: one of P-256 could never approve a recovery";
                return Err(refuse(why.to_owned()));
            }
            Ok(Role {
                keys,
                name: written.name,
                power: written.power,
                threshold: written.threshold.unwrap_or(1),
                daily_amount: written.daily_amount,
                daily_transactions: written.daily_transactions,
            })
        };
        let delay = self.recovery_delay_seconds.unwrap_or(DEFAULT_DELAY_SECONDS);
        let terms = PolicyTerms {
            roles: self
                .roles
                .into_iter()
                .map(role)
                .collect::<Result<_, Error>>()?,
            recovery_delay_ms: delay.saturating_mul(1000),
        };
        terms.check().map_err(OrderError::from)?;
        Ok(terms)
    }
}

/// All that an approver agrees to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct WrittenProposal {
    pub account: AccountId,
    pub key: String,
    pub kind: Kind,
    pub amount: u64,
    pub to: Option<Address>,
    pub memo: String,
    pub policy: Option<WrittenPolicy>,
    /// The name of a tier that it would put the account in.
    pub tier: Option<String>,
    /// Whether it would move the account to version 2.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub upgrade: bool,
}

impl WrittenProposal {
    pub fn of(proposed: &Proposed) -> Result<Self, Error> {
        let mut tier = None;
        let (kind, amount, policy) = match &proposed.action {
            Action::Pay(payment) => (Kind::Sent, payment.amount, None),
            Action::Mint(amount) => (Kind::Minted, *amount, None),
            Action::Redeem(amount) => (Kind::Redeemed, *amount, None),
            Action::Govern(Governance::SetPolicy(terms)) => {
                (Kind::Governed, 0, Some(WrittenPolicy::of(terms)))
            }
            Action::Govern(Governance::AddTier(certificate)) => {
                tier = Some(certificate.0.grant.tier.name.clone());
                (Kind::Governed, 0, None)
            }
            Action::Govern(Governance::Upgrade) => (Kind::Governed, 0, None),
            _ => return Err(DocumentError::NotProposable.into()),
        };
        let payment = proposed.action.payment();
        Ok(Self {
            account: proposed.account,
            key: proposed.key.to_string(),
            kind,
            amount,
            to: payment.map(|it| it.to),
            memo: payment.map(|it| it.memo.clone()).unwrap_or_default(),
            policy,
            tier,
            upgrade: proposed.action == Action::Govern(Governance::Upgrade),
        })
    }
}

/// Approvals can take days, so it refuses a request that expires.
pub fn payment_to_propose(request: &PaymentRequest, amount: Option<u64>) -> Result<Action, Error> {
    match request.expires {
        None => Ok(Action::Pay(request.payment(amount)?)),
        Some(_) => Err(Error::Setup(
            "a request that expires cannot wait for approvals".to_owned(),
        )),
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::SigningKey;

    use super::*;

    fn key(number: u8) -> SignerKey {
        SigningKey::from_seed(&[number; 32]).public().into()
    }

    fn beside_self(power: Power, other: &str) -> WrittenPolicy {
        let role = |name: &str, power, key: &str| WrittenRole {
            name: name.to_owned(),
            power,
            keys: vec![key.to_owned()],
            threshold: None,
            daily_amount: None,
            daily_transactions: None,
        };
        WrittenPolicy {
            roles: vec![
                role("me", Power::Govern, OWN_KEY),
                role("other", power, other),
            ],
            recovery_delay_seconds: None,
        }
    }

    #[test]
    fn self_is_never_a_guess_between_a_signers_key_and_the_files() {
        let with =
            |other| beside_self(Power::Pay, &key(other).to_string()).terms(&[key(1), key(2)]);
        assert_eq!(with(1).unwrap().roles[0].keys, [key(2)]);
        assert_eq!(with(2).unwrap().roles[0].keys, [key(1)]);
        assert!(with(3).unwrap_err().to_string().contains("could mean"));
    }

    #[test]
    fn a_guardian_who_could_never_approve_is_refused() {
        let p256 = "p256:036b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296";
        assert!(beside_self(Power::Pay, p256).terms(&[key(1)]).is_ok());
        let refusal = beside_self(Power::Recover, p256).terms(&[key(1)]);
        assert!(refusal.unwrap_err().to_string().contains("guardian"));
    }
}
