//! Policies, approvals and recovery. Keys, kits, proposals and requests are text.

use tally_kernel::{Power, SignerKey};
use tally_wallet::{
    self as wallet, Action, Governance, Key, Kind, Limits, OpenWallet, Origin, PaymentRequest,
    PendingRecovery, PolicyStatus, RecoveryRequest, RoleUsage, WrittenPolicy as Policy,
    WrittenRole as Role,
};

use crate::{
    client_file,
    error::{WalletError, invalid},
    process::reseed,
    types::{self, Commit, Options},
    wallet::{Wallet, seed, wait},
};

type Result<T> = std::result::Result<T, WalletError>;

#[uniffi::remote(Enum)]
pub enum Power {
    /// Claims payments, and gives them back.
    Till,
    /// Also pays, and reclaims.
    Pay,
    /// Also changes the policy, and vetoes a recovery.
    Govern,
    /// Approves a recovery, and does nothing else.
    Recover,
}

#[uniffi::remote(Record)]
pub struct Role {
    pub name: String,
    pub power: Power,
    /// Each from `member_key`, or "self" for this device's.
    pub keys: Vec<String>,
    /// So many of the keys must agree. 1 if absent.
    #[uniffi(default = None)]
    pub threshold: Option<u8>,
    #[uniffi(default = None)]
    pub daily_amount: Option<u64>,
    #[uniffi(default = None)]
    pub daily_transactions: Option<u32>,
}

#[uniffi::remote(Record)]
pub struct Policy {
    pub roles: Vec<Role>,
    /// A week if absent.
    #[uniffi(default = None)]
    pub recovery_delay_seconds: Option<u64>,
}

#[uniffi::remote(Record)]
pub struct RoleUsage {
    pub role: String,
    pub sent: u64,
    pub transactions: u32,
}

#[uniffi::remote(Record)]
pub struct PendingRecovery {
    pub heir: String,
    pub ready_time_ms: u64,
    pub is_ready: bool,
}

#[uniffi::remote(Record)]
pub struct PolicyStatus {
    /// If not, `policy` is what a plain account amounts to.
    pub ruled: bool,
    /// Of ruled accounts: 1 or 2. `None` for a plain one.
    #[uniffi(default = None)]
    pub version: Option<u8>,
    pub policy: Policy,
    pub own_key: Option<String>,
    pub today: Vec<RoleUsage>,
    pub day_ends_ms: u64,
    pub recovery: Option<PendingRecovery>,
}

/// Dates are in ms since 1970.
#[uniffi::remote(Record)]
pub struct Limits {
    /// Absent if no tier binds the account.
    pub tier: Option<String>,
    pub tier_ends_ms: Option<u64>,
    pub balance_cap: Option<u64>,
    pub daily_cap: Option<u64>,
    pub sent_today: Option<u64>,
    pub day_ends_ms: u64,
    pub fee_basis_points: u16,
}

/// All that an approver agrees to.
#[derive(uniffi::Record)]
pub struct Proposal {
    account: String,
    key: String,
    kind: Kind,
    amount: u64,
    to: Option<String>,
    memo: String,
    policy: Option<Policy>,
    tier: Option<String>,
    /// Whether it would move the account to version 2.
    #[uniffi(default = false)]
    upgrade: bool,
}

/// Exactly one of these is set.
#[derive(uniffi::Record)]
pub struct Approved {
    commit: Option<Commit>,
    /// The order needs more approvals. Give this to the next approver.
    proposal: Option<String>,
}

impl From<wallet::Approved> for Approved {
    fn from(approved: wallet::Approved) -> Self {
        let (commit, proposal) = match approved {
            wallet::Approved::Committed(commit) => (Some((*commit).into()), None),
            wallet::Approved::NeedsApproval(proposed) => (None, Some(proposed.to_string())),
        };
        Self { commit, proposal }
    }
}

pub(crate) fn parse<T: std::str::FromStr<Err: ToString>>(text: &str) -> Result<T> {
    text.parse().map_err(invalid)
}

/// The key that a policy names, to give the holder of this phrase a role.
#[uniffi::export]
fn member_key(phrase: &str) -> Result<String> {
    Ok(SignerKey::from(seed(phrase)?.member_key()).to_string())
}

/// What to show an approver before calling `approve`.
#[uniffi::export]
fn parse_proposal(proposal: &str) -> Result<Proposal> {
    let shown = wallet::WrittenProposal::of(&parse(proposal)?)?;
    Ok(Proposal {
        account: shown.account.to_string(),
        key: shown.key,
        kind: shown.kind,
        amount: shown.amount,
        to: shown.to.map(|it| it.to_string()),
        memo: shown.memo,
        policy: shown.policy,
        tier: shown.tier,
        upgrade: shown.upgrade,
    })
}

/// Asks the guardians of the kit's account to give it to the holder of a new `phrase`.
#[uniffi::export]
fn request_recovery(network: &str, kit: &str, phrase: &str) -> Result<String> {
    let (network, kit, heir) = (client_file(network)?, parse(kit)?, seed(phrase)?);
    reseed();
    let patience = types::options(None)?.patience;
    Ok(wait(wallet::request_recovery(&network, &kit, &heir, patience))?.to_string())
}

/// Gives the request back with a guardian's approval. `account` is an address from the guardian's own
/// records, and `heir` the `member_key` that it has from that account's owner in person.
#[uniffi::export]
fn approve_recovery(
    network: &str,
    request: &str,
    account: &str,
    heir: &str,
    phrase: &str,
) -> Result<String> {
    let (network, mut request, guardian) = (client_file(network)?, parse(request)?, seed(phrase)?);
    reseed();
    let patience = types::options(None)?.patience;
    wait(wallet::approve_recovery(
        &network,
        &mut request,
        (account, heir),
        &guardian,
        patience,
    ))?;
    Ok(request.to_string())
}

#[uniffi::export]
impl Wallet {
    /// Makes the file of a device that acts for the kit's account, in the roles that `phrase` has.
    /// With `as_maker` it takes the key that made the account, even if a policy has named the member key.
    #[uniffi::constructor(default(options = None, as_maker = false))]
    fn join(
        path: &str,
        network: &str,
        kit: &str,
        phrase: &str,
        options: Option<Options>,
        as_maker: bool,
    ) -> Result<Self> {
        let (network, kit, options) =
            (client_file(network)?, parse(kit)?, types::options(options)?);
        reseed();
        wait(OpenWallet::join_as(
            if as_maker {
                Origin::Maker
            } else {
                Origin::Member
            },
            path.as_ref(),
            &network,
            &kit,
            &seed(phrase)?,
            options,
        ))
        .map(Self::new)
    }

    /// Makes the heir's file, and starts the delay. `approved` is the request as each guardian has
    /// returned it. It is safe to repeat.
    #[uniffi::constructor(default(options = None))]
    fn start_recovery(
        path: &str,
        network: &str,
        kit: &str,
        approved: Vec<String>,
        phrase: &str,
        options: Option<Options>,
    ) -> Result<Self> {
        let (network, kit, options) =
            (client_file(network)?, parse(kit)?, types::options(options)?);
        let copies: Result<_> = approved.iter().map(|it| parse(it)).collect();
        let (request, heir) = (
            RecoveryRequest::merged(copies?).map_err(invalid)?,
            seed(phrase)?,
        );
        reseed();
        let started =
            OpenWallet::start_recovery(path.as_ref(), &network, (&kit, &request), &heir, options);
        Ok(Self::new(wait(started)?.0))
    }

    /// After the delay, takes the account and gives its kit, which the app must go on keeping.
    fn finish_recovery(&self, phrase: &str) -> Result<String> {
        Ok(wait(self.open()?.finish_recovery(&seed(phrase)?))?.to_string())
    }

    /// Stops any pending recovery.
    fn veto_recovery(&self, key: &str) -> Result<Commit> {
        Ok(wait(
            self.open()?
                .order(parse(key)?, Action::Govern(Governance::Veto)),
        )?
        .into())
    }

    /// Catches up, and says who controls the account. Look at its `recovery` after each `changed`.
    fn policy(&self) -> Result<PolicyStatus> {
        wait(self.open()?.policy())
    }

    /// Unless it is a `hand_over`, a key that governs now must go on governing.
    #[uniffi::method(default(hand_over = false))]
    fn set_policy(&self, key: &str, policy: Policy, hand_over: bool) -> Result<Commit> {
        let (open, key): (_, Key) = (self.open()?, parse(key)?);
        let set = async {
            open.order(key, open.policy_order(policy, hand_over).await?)
                .await
        };
        Ok(wait(tally_wallet::as_one_call(set))?.into())
    }

    /// What members join with, and what a recovery needs. It never changes.
    fn kit(&self) -> Result<String> {
        Ok(wait(self.open()?.kit())?.to_string())
    }

    /// Pays an address or a `tally:` URI, or gives a proposal if other keys must approve that.
    #[uniffi::method(default(amount = None, memo = None))]
    fn propose_payment(
        &self,
        key: &str,
        to: &str,
        amount: Option<u64>,
        memo: Option<String>,
    ) -> Result<Approved> {
        let request = parse::<PaymentRequest>(to)?
            .with_memo(memo)
            .map_err(invalid)?;
        let action = wallet::payment_to_propose(&request, amount)?;
        Ok(wait(self.open()?.propose(parse(key)?, action))?.into())
    }

    /// The same for `set_policy`.
    #[uniffi::method(default(hand_over = false))]
    fn propose_policy(&self, key: &str, policy: Policy, hand_over: bool) -> Result<Approved> {
        let (open, key): (_, Key) = (self.open()?, parse(key)?);
        let propose = async {
            open.propose(key, open.policy_order(policy, hand_over).await?)
                .await
        };
        Ok(wait(tally_wallet::as_one_call(propose))?.into())
    }

    /// Catches up, and gives the caps and the fee that the operator has set for the account.
    fn limits(&self) -> Result<Limits> {
        wait(self.open()?.limits())
    }

    /// Puts the account in the tier of the operator's certificate, or gives a proposal to do so.
    fn add_tier(&self, key: &str, certificate: &str) -> Result<Approved> {
        let action = Action::Govern(Governance::AddTier(parse(certificate)?));
        Ok(wait(self.open()?.propose(parse(key)?, action))?.into())
    }

    /// Moves the account to version 2, or gives a proposal to do so. Its devices of 0.5.0 then stop.
    fn upgrade_policy(&self, key: &str) -> Result<Approved> {
        let action = Action::Govern(Governance::Upgrade);
        Ok(wait(self.open()?.propose(parse(key)?, action))?.into())
    }

    /// Adds this device's approval, and carries the order out if that makes enough.
    fn approve(&self, proposal: &str) -> Result<Approved> {
        Ok(wait(self.open()?.approve(parse(proposal)?))?.into())
    }
}
