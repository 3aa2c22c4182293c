//! Regaining an account whose keys and phrase are lost.

use std::{path::Path, time::Duration};

use tally_client::CheckedReader;
use tally_config::ClientFile;
use tally_kernel::{Address, Forbidden, Proposal};
use tally_protocol::CheckedHeader;

use super::{OpenWallet, Options, connect, key_boxes, live::unreachable};
use crate::{
    Action, DocumentError, Error, Evidence, Governance, Key, Kit, OrderError, PendingRecovery,
    RecoveryRequest, Seed,
};

/// The guardians' approvals must be gathered and used within this time.
const REQUEST_LIFE_MS: u64 = 7 * 24 * 3_600_000;
/// The guardian's gateway may be somewhat behind the heir's.
const GATEWAY_LAG_MS: u64 = 3_600_000;

async fn read_tip(network: &ClientFile, patience: Duration) -> Result<CheckedHeader, Error> {
    let ledger = CheckedReader::new(
        connect(network, Default::default())?,
        network.keyring.clone(),
    );
    let tip = tally_runtime::timeout(patience, ledger.tip()).await;
    tip.map_err(unreachable)?.map_err(unreachable)
}

/// What the owner of `heir` sends to the guardians of the kit's account.
pub async fn request_recovery(
    network: &ClientFile,
    kit: &Kit,
    heir: &Seed,
    patience: Duration,
) -> Result<RecoveryRequest, Error> {
    let mut boxes = Vec::new();
    let gather = |it| {
        boxes.push(it);
        None::<()>
    };
    key_boxes::search(network, kit, patience, gather).await?;
    if boxes.iter().any(|it| it.follows_a_rotation_by(heir)) {
        return Err(DocumentError::ReplacedHeir.into());
    }
    let tip = read_tip(network, patience).await?;
    let proposal = Proposal {
        id: rand::random(),
        expiry: tip.clock_ms + REQUEST_LIFE_MS,
        era: network.keyring.era_of(tip.first_position),
    };
    let request = RecoveryRequest::new(kit, &boxes, heir, proposal);
    let unguarded = || Error::Setup("the account has no guardian".to_owned());
    request
        .has_guardians()
        .then_some(request)
        .ok_or_else(unguarded)
}

/// The guardian has `heir` from the account's owner and `address` from its own records, and neither
/// from the request.
pub async fn approve_recovery(
    network: &ClientFile,
    request: &mut RecoveryRequest,
    (address, heir): (&str, &str),
    guardian: &Seed,
    patience: Duration,
) -> Result<(), Error> {
    let refuse = |why: &str| Err(Error::Setup(why.to_owned()));
    let guarded = Address::parse(&network.keyring.network(), address).map_err(OrderError::from)?;
    if guarded.account != request.account {
        return refuse("nothing was approved: the request is for another account");
    } else if heir.parse() != Ok(tally_kernel::SignerKey::from(request.heir)) {
        return refuse("nothing was approved: the request would give the account to another key");
    }
    let (now_ms, expiry) = (
        read_tip(network, patience).await?.clock_ms,
        request.approvals.proposal.expiry,
    );
    if expiry <= now_ms {
        return refuse("nothing was approved: the request has expired, so ask for a new one");
    } else if expiry > now_ms + REQUEST_LIFE_MS + GATEWAY_LAG_MS {
        return refuse("nothing was approved: the request could be used for over a week");
    }
    Ok(request.approve(&network.keyring.network(), guardian)?)
}

impl OpenWallet {
    /// Makes the heir's file unless an earlier call has, and starts the recovery unless one has.
    pub async fn start_recovery(
        path: &Path,
        network: &ClientFile,
        (kit, request): (&Kit, &RecoveryRequest),
        heir: &Seed,
        options: Options,
    ) -> Result<(Self, PendingRecovery), Error> {
        request.check_made_by(kit, heir)?;
        let is_old = crate::store::disk::is_file(path);
        let blame_a_rotation = |error| match error {
            Error::LockedOut if is_old => DocumentError::OutdatedFile.into(),
            Error::LockedOut => Error::Setup(
                "the account's keys were rotated after this request was made: make a new one"
                    .to_owned(),
            ),
            other => other,
        };
        let wallet = match is_old {
            true => Self::open(path, options).await,
            false => {
                let open = |it| request.keys(&it, heir);
                let keys = key_boxes::search(network, kit, options.patience, open).await?;
                let keys = keys.ok_or(DocumentError::Unapproved)?;
                Self::restore_with(path, network, &keys, Some(heir), options).await
            }
        };
        let wallet = wallet.map_err(blame_a_rotation)?;
        match super::call::as_one(wallet.claim_account(request)).await {
            Ok(pending) => Ok((wallet, pending)),
            Err(error) => {
                wallet.close().await;
                Err(blame_a_rotation(error))
            }
        }
    }

    async fn claim_account(&self, request: &RecoveryRequest) -> Result<PendingRecovery, Error> {
        let asked = request.clone();
        let action = || Action::Govern(Governance::StartRecovery);
        let begun = self.with(move |it| {
            it.wallet.check_is_heir(&asked)?;
            let begun = it.wallet.unfinished().find(|it| it.action == action());
            Ok(begun.map(|it| it.key.clone()))
        });
        let start = |key| {
            let evidence = Evidence::Approvals(request.approvals.clone());
            self.order_with(
                Default::default(),
                evidence,
                request.stamp(),
                (key, action()),
            )
        };
        // The order of a call that was cut off comes first, and would have a second one refused.
        if let Some(key) = begun.await? {
            match start(key).await {
                Ok(_) | Err(Error::Failed(..) | Error::Refused(_) | Error::Setup(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if let Some(pending) = self.own_recovery().await? {
            return Ok(pending);
        }
        // The stamp lets it commit once, and a key of its own would stay failed after a give-up.
        start(Key::random()).await?;
        self.own_recovery().await?.ok_or(Error::Vetoed)
    }

    async fn own_recovery(&self) -> Result<Option<PendingRecovery>, Error> {
        let pending = self.policy().await?.recovery;
        let own = self.with(|it| Ok(it.wallet.own_keys())).await?;
        Ok(pending.filter(|it| own.iter().any(|key| key.to_string() == it.heir)))
    }

    /// Takes the account, once the delay has passed, and shuts out every other device. It is safe to
    /// repeat. Keep the kit that it gives: the heir's phrase finds the account only with that.
    pub async fn finish_recovery(&self, heir: &Seed) -> Result<Kit, Error> {
        self.sync_with(Some(heir.clone())).await?;
        self.sync_up_to_now().await?;
        if let Some(step) = self
            .with(|it| Ok(it.wallet.last_step_of_recovery()))
            .await?
        {
            let outcome = match step {
                Action::Rotate => self.rotate(heir).await,
                step => self.order_on(Default::default(), Key::random(), step).await,
            };
            match outcome {
                Ok(_) | Err(Error::Refused(OrderError::Forbidden(Forbidden::NoPower))) => {}
                Err(error) => return Err(error),
            }
        }
        self.sync_up_to_now().await?;
        match self.with(|it| Ok(it.wallet.has_inherited())).await? {
            true => self.kit().await,
            false => Err(Error::Vetoed),
        }
    }
}
