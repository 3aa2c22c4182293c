//! How a wallet is opened.

use std::{sync::Arc, time::Duration};

use smart_default::SmartDefault;
use tally_config::CertifiedKey;
use tally_proof::{PROOF_TIME, Prover, calibrate};
use tally_protocol::{AccountId, Genesis, Grant};

use crate::{Error, Passphrase, Proving, Signer};

#[derive(Clone, SmartDefault)]
pub struct Options {
    pub passphrase: Option<Passphrase>,
    pub device: Option<DeviceProver>,
    /// Signs in each role of the account's policy that names its key.
    pub signer: Option<Arc<dyn Signer>>,
    /// No new attempt at an order starts this long after it was first given.
    #[default(Duration::from_secs(120))]
    pub give_up_after: Duration,
    /// How long callers wait while every call goes wrong, before they are told "unknown".
    #[default(Duration::from_secs(30))]
    pub patience: Duration,
    /// See [`Wallet::set_alone`](crate::Wallet::set_alone).
    pub alone: bool,
    /// Unfinished orders are resumed only after the first call, so that a cancel can come before them.
    pub waits_for_first_call: bool,
}

/// Lets this device prove for its own account.
#[derive(Clone)]
pub struct DeviceProver {
    pub key: CertifiedKey,
    /// Prove here even when the pool would be as quick.
    pub always: bool,
}

impl Options {
    pub fn passphrase(&self) -> Option<&Passphrase> {
        self.passphrase.as_ref()
    }
}

impl DeviceProver {
    pub(super) fn prepare(
        &self,
        genesis: &Genesis,
        account: AccountId,
    ) -> Result<(Prover, Proving), Error> {
        let CertifiedKey { secret, credential } = &self.key;
        let key = secret.signing_key();
        if credential.grant != Grant::Device(account)
            || credential.key != key.public()
            || !credential.is_issued_by(genesis)
        {
            let why = "the device key was not issued for this account on this network";
            return Err(Error::Setup(why.to_owned()));
        }
        let slowness = genesis.parameters().work_rounds as f64 / calibrate().max(1) as f64;
        let proving = if self.always {
            Proving::Device
        } else {
            Proving::Either
        };
        let prover = Prover::new(genesis, key, *credential);
        Ok((prover, proving(PROOF_TIME.mul_f64(slowness))))
    }
}
