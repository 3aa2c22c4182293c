//! Who signs the wallet's attempts: a key that it holds, a signer outside it, or nobody.

use std::sync::Arc;

use tally_kernel::{Forbidden, KernelError, SignedIntent, SignerKey, UnsignedIntent};
use tally_protocol::{Hash, Signature};

use crate::{
    Action, Event, Failure, Key, OrderError, ViewKey, Wallet,
    machine::{
        chain::{Device, Goal, Serial},
        work::Step,
    },
};

/// No key gives this. An intent's id leaves its signature out, so an attempt can wait for one in the chain.
const UNSIGNED: Signature = Signature([0; 64]);

/// What an outside signer is asked for, and shown.
#[derive(derive_more::Debug)]
#[debug("SigningRequest({message})")]
pub struct SigningRequest {
    pub message: Hash,
    pub orders: Vec<(Key, Action)>,
    /// What the transaction takes in from notes that wait for the account.
    pub claims: u64,
    /// It approves an order that another key will carry out.
    pub is_approval: bool,
}

impl Wallet {
    pub fn view_key(&self) -> ViewKey {
        self.core.keys.view_key(self.core.progress.generation)
    }

    /// If this fails, the caller must ask for no order, claim, reclaim or void.
    pub fn check_can_sign(&self) -> Result<(), OrderError> {
        match self.core.keys.can_sign() || self.core.keys.outside_key().is_some() {
            true => Ok(()),
            false => Err(OrderError::ViewOnly),
        }
    }

    /// Lets the wallet act in each role that names `key`, through [`Event::NeedsSignature`].
    pub fn set_signer(&mut self, key: SignerKey) {
        self.core.keys.set_outside_key(key);
    }

    /// The caller has checked the signature. `None` declines, which refuses the attempt's orders and
    /// leaves their keys unused. An answer for an attempt that has been dropped changes nothing.
    pub fn handle_signature(&mut self, message: Hash, signature: Option<Signature>) {
        let Some(work) = &mut self.work else { return };
        work.turn.has_signer_answered = signature.is_some();
        let mut attempts = work.chain.attempts.iter_mut();
        if let Some(attempt) =
            attempts.find(|it| it.device == Device::Signing && message == it.id().into())
        {
            attempt.device = signature.map_or(Device::Declined, Device::Signed);
        }
    }
}

impl Step<'_> {
    pub(super) fn sign_if_held(
        &self,
        unsigned: UnsignedIntent,
    ) -> Result<SignedIntent, KernelError> {
        let (keys, message) = (&self.core.keys, unsigned.intent.id().into());
        let sign = |key| {
            let held = keys.signer(self.core.progress.generation, &key);
            held.map(|it| it.sign(&message))
                .ok_or(KernelError::NotSignedByOwner)
        };
        let signature = match unsigned.signer {
            key if keys.outside_key() == Some(key) => UNSIGNED,
            SignerKey::Ed25519(key) => sign(key)?,
            SignerKey::P256(_) => return Err(KernelError::NotSignedByOwner),
        };
        let mut signed = unsigned.signed(signature);
        signed.witness.countersignature = signed.witness.next_key().map(sign).transpose()?;
        Ok(signed)
    }

    /// Gives the attempt to the signer if it needs one, and otherwise to a prover.
    pub(in crate::machine) fn dispatch(&mut self, serial: Serial) {
        let on_device = self.prefers_device();
        let attempt = self.work.chain.get_mut(serial).expect("it is in the chain");
        if attempt.signed.witness.signature == UNSIGNED {
            attempt.device = Device::Signing;
            let orders = attempt
                .keys
                .iter()
                .filter_map(|key| self.work.orders.get(key));
            let notes = attempt
                .signed
                .witness
                .inputs
                .iter()
                .map(|it| it.note.amount);
            let is_capture = orders.clone().any(|it| it.order.action.capture().is_some());
            let request = SigningRequest {
                message: attempt.id().into(),
                orders: orders
                    .map(|it| (it.order.key.clone(), it.order.action.clone()))
                    .collect(),
                claims: notes.filter(|_| !is_capture).fold(0, u64::saturating_add),
                is_approval: false,
            };
            self.tell(Event::NeedsSignature(request.into()));
        } else if on_device {
            attempt.device = Device::Wanted(self.now);
        } else {
            attempt.device = Device::Nothing;
            self.leave_to_pool(serial);
        }
    }

    pub(in crate::machine) fn take_signature(&mut self, serial: Serial, signature: Signature) {
        let attempt = self.work.chain.get_mut(serial).expect("it is in the chain");
        Arc::make_mut(&mut attempt.signed).witness.signature = signature;
        self.dispatch(serial);
    }

    pub(in crate::machine) fn decline(&mut self, serial: Serial) {
        let attempt = self.work.chain.get(serial).expect("it is in the chain");
        let (mut keys, nonce) = (attempt.keys.clone(), attempt.signed.witness.old.nonce);
        let goal = attempt.goal;
        let funded = self
            .work
            .orders
            .waiting()
            .next()
            .filter(|_| goal == Goal::Funds);
        keys.extend(funded.map(|it| it.order.key.clone()));
        self.drop_attempts(serial);
        for key in &keys {
            self.work
                .refuse(self.core, key, Failure::Forbidden(Forbidden::Declined));
        }
        if keys.is_empty() {
            self.forbid_claims(goal, nonce, Forbidden::Declined, self.core.next_call);
            // So that an order counts as later even if no call comes in between.
            self.core.next_call += 1;
        }
        // The orders behind it are planned in the next round.
        self.work.alarm = Some(self.now);
    }
}
