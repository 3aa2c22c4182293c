//! Setting a policy, joining an account that has one, and gathering approvals.

use std::path::Path;

use tally_api::{Call, NullifiersAnswer};
use tally_config::ClientFile;
use tally_kernel::{DAY_MS, Forbidden, Policy, Power, SignerKey, day_of};
use tally_protocol::{CheckedHeader, Hash, Nullifier};

use super::{
    OpenWallet, Options, Prepared, Terms, call, driver::Driver, key_boxes, live::unreachable,
};
use crate::{
    Action, Commit, DocumentError, Error, Evidence, Fate, Governance, Key, KeyBox, Kit, OrderError,
    Origin, PROPOSAL_LIFE_MS, PendingRecovery, PolicyStatus, PolicyTerms, Proposed, RoleUsage,
    Seed, WrittenPolicy,
};

#[derive(Debug, Clone)]
pub enum Approved {
    Committed(Box<Commit>),
    /// With this device's approval. It goes to the next approver.
    NeedsApproval(Box<Proposed>),
}

impl OpenWallet {
    /// Makes the file of a device that acts for the kit's account, with the member key of `seed`. It takes
    /// the key with which `seed` made the account only if no policy has ever named that member key, so a
    /// till does not become the owner even once it has been removed.
    pub async fn join(
        path: &Path,
        network: &ClientFile,
        kit: &Kit,
        seed: &Seed,
        options: Options,
    ) -> Result<Self, Error> {
        Self::join_as(Origin::Member, path, network, kit, seed, options).await
    }

    /// Like [`join`](Self::join), which passes `Member`. `Maker` never takes the member key.
    pub async fn join_as(
        origin: Origin,
        path: &Path,
        network: &ClientFile,
        kit: &Kit,
        seed: &Seed,
        options: Options,
    ) -> Result<Self, Error> {
        let mut makers = None;
        let open = |it: KeyBox| {
            makers = (makers.take()).or_else(|| it.join(&kit.network, seed, Origin::Maker));
            it.join(&kit.network, seed, origin)
        };
        let keys = key_boxes::search(network, kit, options.patience, open).await?;
        let keys = keys.or(makers).ok_or(DocumentError::NoMember)?;
        let joined = Self::restore_with(path, network, &keys, Some(seed), options).await;
        joined.map_err(|error| match error {
            Error::LockedOut => DocumentError::FormerMember.into(),
            other => other,
        })
    }

    /// As far as the wallet has read. It does not use the network.
    pub async fn is_ruled(&self) -> Result<bool, Error> {
        self.with(|driver| Ok(driver.wallet.rules().is_some()))
            .await
    }

    /// It catches up first.
    pub async fn policy(&self) -> Result<PolicyStatus, Error> {
        self.sync_up_to_now().await?;
        self.with(|driver| driver.policy_status()).await
    }

    /// The order that sets `policy`. Unless it is meant to `hand_over` the account, a key that governs
    /// now must go on governing, so that a mistyped key cannot lose the money.
    pub async fn policy_order(
        &self,
        policy: WrittenPolicy,
        hand_over: bool,
    ) -> Result<Action, Error> {
        self.sync_up_to_now().await?;
        self.outlast_rotations().await?;
        self.with(move |driver| {
            let (old, new) = (driver.policy_terms()?, policy.terms(&driver.acting_keys()?)?);
            let governors = |terms: &PolicyTerms| {
                let roles = terms.roles.iter().filter(|it| it.power == Power::Govern);
                Vec::from_iter(roles.flat_map(|it| it.keys.clone()))
            };
            if !hand_over && !governors(&old).iter().any(|it| governors(&new).contains(it)) {
                let why = "no key that governs the account would govern it any more: if that is meant, say that it is a hand-over";
                return Err(Error::Setup(why.to_owned()));
            }
            Ok(Action::Govern(Governance::SetPolicy(new.into())))
        })
        .await
    }

    /// A rotation changes the key that `self` stands for.
    async fn outlast_rotations(&self) -> Result<(), Error> {
        let mut events = self.events();
        let rotates = |driver: &mut Driver| {
            Ok((driver.wallet.unfinished()).any(|it| it.action == Action::Rotate))
        };
        self.patiently(async {
            while self.with(rotates).await? {
                // A wallet that has closed says so in the next round.
                _ = events.recv().await;
            }
            Ok(())
        })
        .await
    }

    /// What members join with, and what a recovery starts from. It never changes.
    pub async fn kit(&self) -> Result<Kit, Error> {
        self.sync_up_to_now().await?;
        let network = self.genesis().network();
        let kit = self.with(move |driver| Ok(driver.wallet.kit(network)));
        (kit.await?).ok_or_else(|| Error::Setup("the account has no policy yet".to_owned()))
    }

    /// Carries the order out if this device may do so alone, and otherwise starts its round of approvals.
    pub async fn propose(&self, key: Key, action: Action) -> Result<Approved, Error> {
        self.propose_on(Terms::default(), key, action).await
    }

    pub async fn propose_on(
        &self,
        terms: Terms,
        key: Key,
        action: Action,
    ) -> Result<Approved, Error> {
        call::as_one(async {
            self.sync_up_to_now().await?;
            if !self.is_ruled().await? {
                return Ok(Approved::Committed(
                    self.order_on(terms, key, action).await?.into(),
                ));
            }
            let proposed = self.with(move |driver| {
                let keyring = driver.handles.headers.keyring();
                action.check(keyring, &driver.wallet.account())?;
                let tip = driver.tip()?;
                let expiry = tip.clock_ms + PROPOSAL_LIFE_MS;
                Ok(driver.wallet.propose(
                    (key, action),
                    expiry,
                    keyring.era_of(tip.first_position),
                )?)
            });
            self.sign_and_try(terms, proposed.await?).await
        })
        .await
    }

    /// Adds this device's approval, and carries the order out if that makes enough.
    pub async fn approve(&self, proposed: Proposed) -> Result<Approved, Error> {
        self.approve_on(Terms::default(), proposed).await
    }

    pub async fn approve_on(&self, terms: Terms, proposed: Proposed) -> Result<Approved, Error> {
        call::as_one(async {
            self.sync_up_to_now().await?;
            self.sign_and_try(terms, proposed).await
        })
        .await
    }

    async fn sign_and_try(&self, terms: Terms, mut proposed: Proposed) -> Result<Approved, Error> {
        let (key, action) = (proposed.key.clone(), proposed.action.clone());
        if self.has_ended(key.clone()).await? {
            return Ok(Approved::Committed(
                self.order_on(terms, key, action).await?.into(),
            ));
        }
        let network = self.genesis().network();
        let signed =
            self.with(move |it| Ok((it.wallet.approve(&network, &mut proposed)?, proposed)));
        let (stamp, mut proposed) = signed.await?;
        self.approve_by_signer(stamp.digest, &mut proposed).await?;
        let evidence = Evidence::Approvals(proposed.approvals.clone());
        match self.order_with(terms, evidence, stamp, (key, action)).await {
            Err(Error::Refused(OrderError::Forbidden(
                why @ (Forbidden::NeedsApproval
                | Forbidden::NoPower
                | Forbidden::NoRefund
                | Forbidden::RoleAmount
                | Forbidden::RoleTransactions),
            ))) => {
                let pass_on = move |it: &mut Driver| match why {
                    _ if it.wallet.others_could_carry(&proposed) => Ok(proposed.into()),
                    Forbidden::RoleTransactions => Err(OrderError::from(why).into()),
                    // Some role governs, so only a daily amount can be in the way.
                    _ => Err(OrderError::from(Forbidden::RoleAmount).into()),
                };
                self.with(pass_on).await.map(Approved::NeedsApproval)
            }
            outcome => Ok(Approved::Committed(outcome?.into())),
        }
    }

    async fn has_ended(&self, key: Key) -> Result<bool, Error> {
        let fate = self.read(move |book| book.fate(&key)).await?;
        Ok(matches!(fate, Some(Fate::Committed(_) | Fate::Failed(_))))
    }

    /// Whether the ledger has `stamp`, from any order but the one under `key`.
    pub(super) async fn is_used_up(&self, stamp: Nullifier, key: &Key) -> Result<bool, Error> {
        let read = async { self.ledger().nullifier(stamp).await.map_err(unreachable) };
        if self.patiently(read).await?.1.is_none() {
            return Ok(false);
        }
        self.sync_up_to_now().await?;
        Ok(!self.has_ended(key.clone()).await?)
    }

    pub(super) async fn order_with(
        &self,
        terms: Terms,
        evidence: Evidence,
        stamp: Nullifier,
        order: (Key, Action),
    ) -> Result<Commit, Error> {
        if self.is_used_up(stamp, &order.0).await? {
            return Err(Error::Setup(
                "these approvals have been used already".to_owned(),
            ));
        }
        // An heir can void no key, and its own is random.
        let is_heirs = order.1 == Action::Govern(Governance::StartRecovery);
        let show = move |driver: &mut Driver, key: &Key| {
            driver.wallet.show(key.clone(), evidence);
            if is_heirs {
                driver.wallet.keep_local(key);
            }
        };
        self.see_through(order, Prepared::new(terms), show).await
    }

    /// What a till must show, to give back the claimed payment `id` under `key`.
    pub(super) async fn evidence_of_sale(&self, id: Hash, key: &Key) -> Result<Evidence, Error> {
        let refuse = |why: &str| Error::NoRefund(why.to_owned());
        let held = self.read(move |book| book.refundable(&id)).await?;
        let held = held.ok_or_else(|| refuse("the payment has not been claimed"))?;
        let (genesis, position) = (self.genesis(), held.position);
        if self
            .is_used_up(held.note.refund_stamp(genesis, position), key)
            .await?
        {
            return Err(refuse(
                "a till refunds each payment once, so the rest needs a key that may pay",
            ));
        }
        let nullifier = held.note.nullifier(genesis, position);
        let read = async {
            self.ledger()
                .ask(Call::Nullifiers(vec![nullifier]))
                .await
                .map_err(unreachable)
        };
        let NullifiersAnswer { tip, mut proofs } = self.patiently(read).await?;
        let tip = self.headers.check(tip).map_err(unreachable)?;
        let spent = proofs
            .pop()
            .filter(|it| matches!(it.check(genesis, &tip, &nullifier), Ok(Some(_))));
        let spent =
            spent.ok_or_else(|| unreachable("the gateway does not show the payment's claim"))?;
        let refund = tally_kernel::Refund {
            note: held.note,
            position,
            spent,
        };
        Ok(Evidence::Refund((refund, (*tip).clone()).into()))
    }
}

impl Driver {
    fn tip(&self) -> Result<&CheckedHeader, Error> {
        self.wallet.tip().ok_or(Error::NotRead)
    }

    fn policy_terms(&self) -> Result<PolicyTerms, Error> {
        let owner = self.wallet.progress().state.ok_or(Error::NotRead)?.owner;
        Ok(match self.wallet.rules() {
            Some(rules) => PolicyTerms::of(&rules.policy),
            None => PolicyTerms::of(&Policy::of_one_key(&self.wallet.address(), owner.into())),
        })
    }

    /// Those of its own that the account names, or else the first. A signer's comes first.
    fn acting_keys(&self) -> Result<Vec<SignerKey>, Error> {
        let (mut own, terms) = (self.wallet.own_keys(), self.policy_terms()?);
        let is_named = |key: &SignerKey| terms.roles.iter().any(|it| it.keys.contains(key));
        match own.iter().any(is_named) {
            true => own.retain(is_named),
            false => own.truncate(1),
        }
        Ok(own)
    }

    fn policy_status(&self) -> Result<PolicyStatus, Error> {
        let (tip, terms, rules) = (self.tip()?, self.policy_terms()?, self.wallet.rules());
        let now_ms = tip.clock().measured_ms();
        let date_of = |ms: u64| tip.time_ms.saturating_add(ms).saturating_sub(now_ms);
        let today = (0..).zip(&terms.roles).map(|(place, role)| {
            let used = rules
                .map(|it| it.usage_on(day_of(now_ms), place))
                .unwrap_or_default();
            RoleUsage {
                role: role.name.clone(),
                sent: used.sent,
                transactions: used.transactions,
            }
        });
        Ok(PolicyStatus {
            ruled: rules.is_some(),
            version: rules.map(|it| 1 + u8::from(it.additions.is_some())),
            policy: WrittenPolicy::of(&terms),
            own_key: self.acting_keys()?.first().map(|it| it.to_string()),
            today: today.collect(),
            day_ends_ms: date_of((now_ms + 1).next_multiple_of(DAY_MS)),
            recovery: (rules.and_then(|it| it.counters.recovery)).map(|it| PendingRecovery {
                heir: it.heir.to_string(),
                ready_time_ms: date_of(it.ready_ms),
                is_ready: it.ready_ms <= now_ms,
            }),
        })
    }
}
