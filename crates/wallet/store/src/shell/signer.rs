//! A signing key that stays outside the wallet, as in a phone's enclave or an HSM.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use der::{Decode, asn1::UintRef};
use tally_kernel::{Forbidden, SignerKey};
use tally_protocol::{Hash, Signature};

use super::{
    OpenWallet,
    driver::{Driver, Input},
};
use crate::{Error, OrderError, Proposed, SigningRequest};

pub trait Signer: Send + Sync {
    fn key(&self) -> SignerKey;

    /// Signs the request's `message`, or declines with `None`. A P-256 signature is `r ‖ s` or DER.
    /// It is called on a thread of its own, and may wait for a person while the wallet goes on.
    fn sign(&self, request: &SigningRequest) -> Option<Vec<u8>>;
}

/// `None` unless the signer gives a signature that holds.
fn signature(signer: &dyn Signer, request: &SigningRequest) -> Option<Signature> {
    // The bindings turn a signer's exception into a panic, which has been printed by now.
    let bytes = catch_unwind(AssertUnwindSafe(|| signer.sign(request))).ok()??;
    let forms = [bytes[..].try_into().ok(), from_der(&bytes)];
    forms
        .into_iter()
        .flatten()
        .map(Signature)
        .find(|it| signer.key().signed(&request.message, it))
}

fn from_der(bytes: &[u8]) -> Option<[u8; 64]> {
    let mut fixed = [0; 64];
    for (half, number) in fixed
        .chunks_mut(32)
        .zip(<[UintRef; 2]>::from_der(bytes).ok()?)
    {
        let digits = number.as_bytes();
        half[32usize.checked_sub(digits.len())?..].copy_from_slice(digits);
    }
    Some(fixed)
}

impl Driver {
    pub(super) fn ask_signer(&mut self, request: Arc<SigningRequest>) {
        // The time that a person takes is no sign of a pool that proves nothing.
        self.waiters.stall.end();
        let since = self.waiters.signer.map_or(self.now(), |(since, _)| since);
        self.waiters.signer = Some((since, request.message));
        let (signer, inputs) = (self.signer.clone(), self.handles.inputs.clone());
        self.handles.runtime.spawn_blocking(move || {
            let signature = signer.and_then(|it| signature(&*it, &request));
            let handle = move |driver: &mut Driver| {
                let now = driver.now();
                driver.waiters.stall.queued(now, Duration::ZERO);
                let newest = driver.waiters.signer.map(|(_, message)| message);
                let is_owed = |it: &Hash| *it != request.message;
                driver.waiters.signer = newest.filter(is_owed).map(|it| (now, it));
                driver.wallet.handle_signature(request.message, signature);
            };
            _ = inputs.send(Input::Run(Box::new(handle)));
        });
    }
}

impl OpenWallet {
    /// How long the signer has been asked for a signature without answering.
    pub async fn signer_wait(&self) -> Result<Duration, Error> {
        self.with(|it| {
            let since = it.waiters.signer.map(|(since, _)| since);
            Ok(since.map_or(Duration::ZERO, |at| it.now().saturating_sub(at)))
        })
        .await
    }

    /// Adds the signer's approval, if there is a signer and the policy names it. `message` is the proposal's stamp.
    pub(super) async fn approve_by_signer(
        &self,
        message: Hash,
        proposed: &mut Proposed,
    ) -> Result<(), Error> {
        let named = self.with(|driver| {
            let roles = driver
                .wallet
                .rules()
                .into_iter()
                .flat_map(|it| &it.policy.roles);
            let mut keys = roles.flat_map(|it| &it.keys);
            Ok(driver
                .signer
                .clone()
                .filter(|signer| keys.any(|it| *it == signer.key())))
        });
        let Some(signer) = named.await? else {
            return Ok(());
        };
        let (key, orders) = (
            signer.key(),
            vec![(proposed.key.clone(), proposed.action.clone())],
        );
        let request = SigningRequest {
            message,
            orders,
            claims: 0,
            is_approval: true,
        };
        let signed =
            tally_runtime::Handle::current().spawn_blocking(move || signature(&*signer, &request));
        let signature = signed
            .await
            .ok()
            .flatten()
            .ok_or(OrderError::Forbidden(Forbidden::Declined))?;
        Ok(proposed.approvals.add(&message, key, signature)?)
    }
}

#[test]
fn der_numbers_are_padded_and_lose_their_sign_byte() {
    let der = [&[0x30, 38, 2, 1, 7, 2, 33, 0][..], &[0xff; 32]].concat();
    assert_eq!(
        from_der(&der).unwrap()[..],
        [&[0; 31][..], &[7], &[0xff; 32]].concat()
    );
    assert_eq!(from_der(&der[..39]), None);
}
