//! Transactions that must never commit: forged copies, and valid ones that come too late.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::RngExt;
use tally_api::{Call, Response};
use tally_cluster::Operator;
use tally_proof::{Effort, Prover};
use tally_protocol::{Grant, Hash, Intent, IntentFields, Nullifier, PublicKey};
use tally_wallet::{Action, Order, Output, Payment, Proving, Time};

use super::{
    network::{Outgoing, Purpose},
    shard::{Shard, Task},
};
use crate::workload::{Ms, WalletId};

/// A fraction of a block, so that a held transaction is sent just after it expires.
const TIP_POLL_MS: Ms = 25;

/// Certified provers. Each has one use, so that the audit knows its work by its key.
pub(super) struct Cheats {
    forger: Prover,
    laggard: Prover,
    pub forger_key: PublicKey,
    pub laggard_key: PublicKey,
}

impl Cheats {
    pub fn new(operator: &Operator) -> Result<Self> {
        let certify = || -> Result<_> {
            let key = operator.certify(Grant::Prover)?;
            Ok((
                Prover::new(operator.genesis(), key.secret.signing_key(), key.credential),
                key.credential.key,
            ))
        };
        let ((forger, forger_key), (laggard, laggard_key)) = (certify()?, certify()?);
        Ok(Self {
            forger,
            laggard,
            forger_key,
            laggard_key,
        })
    }
}

/// Proved payments that wait for their expiry.
#[derive(Default)]
pub(super) struct Held {
    by_expiry: BTreeMap<u64, Vec<Intent>>,
    polling: bool,
}

/// A copy of `honest` with a valid proof, and then one thing altered. `turn` picks which.
fn forgery(
    honest: &Intent,
    mut proof: Vec<u8>,
    turn: u64,
    noise: [u8; 32],
) -> (IntentFields, Vec<u8>) {
    let (mut fields, other) = (honest.to_fields(), Hash(noise));
    match turn % 6 {
        0 => fields.old_commitment = other,
        1 => fields.new_commitment = other,
        // A payment that consumes no note is given one.
        2 => match fields.nullifiers.first_mut() {
            Some(nullifier) => nullifier.digest = other,
            None => fields.nullifiers.push(Nullifier {
                era: 0,
                digest: other,
            }),
        },
        3 => fields.outputs[0].commitment = other,
        4 => fields.reference_hash = other,
        _ => {
            let at = usize::from(noise[0]) % proof.len();
            proof[at] ^= 1 << (noise[1] % 8);
        }
    }
    (fields, proof)
}

impl Shard<'_> {
    /// `honest` makes at least one note.
    pub fn forge(&mut self, honest: &Intent) -> Call {
        let proof = self.world.cheats.forger.prove(honest.id(), Effort::Timer);
        let (fields, proof) = forgery(
            honest,
            proof.into(),
            self.evidence.forged_sent,
            self.rng.random(),
        );
        let forged = fields
            .encode(&self.headers.genesis().network())
            .expect("it is as well-formed as the honest one");
        self.evidence.forged_sent += 1;
        if forged.id() != honest.id() {
            self.evidence.forged.push(forged.id().into());
        }
        Call::Submit {
            intent: forged.bytes().clone(),
            proof: proof.into(),
        }
    }

    pub fn start_stale(&mut self, spare: WalletId) {
        self.hand_to_gateway(Outgoing::direct(
            Call::TIP,
            Purpose::Stale(spare),
            spare as usize,
        ));
    }

    /// Has a real wallet build a payment on `tip`, and takes it from the wallet.
    pub fn build_stale(&mut self, spare: WalletId, tip: Option<Response>) {
        let Some(tip) = tip else {
            return self.schedule(self.now + TIP_POLL_MS, Task::StartStale(spare));
        };
        let (now, genesis) = (Time::ZERO, self.headers.genesis());
        let mut wallet = self.world.new_wallet(spare);
        wallet.set_proving(Proving::Device(Time::ZERO));
        let action = Action::Pay(Payment::new(self.world.keys(0).address(), 1));
        wallet
            .order(
                genesis,
                Order {
                    key: 0.into(),
                    action,
                    give_up_at: Time::MAX,
                },
            )
            .expect("the order is sound");
        while let Some(output) = wallet.poll_output(now, &self.headers, &mut self.secret_rng) {
            match output {
                Output::Send { call, .. } => {
                    wallet.handle_reply(now, &self.headers, call, Ok(tip.clone()))
                }
                Output::Prove(transaction) => {
                    let intent = transaction.intent.clone();
                    self.held
                        .by_expiry
                        .entry(intent.expiry())
                        .or_default()
                        .push(intent);
                }
                _ => {}
            }
        }
        if !std::mem::replace(&mut self.held.polling, true) {
            self.poll_tip();
        }
    }

    pub fn poll_tip(&mut self) {
        self.held.polling = !self.held.by_expiry.is_empty();
        if self.held.polling {
            self.hand_to_gateway(Outgoing::direct(
                Call::TIP,
                Purpose::Unheeded,
                self.now as usize,
            ));
            self.schedule(self.now + TIP_POLL_MS, Task::PollTip);
        }
    }

    /// Block `height` is sealed, so the next one is the first that cannot hold these.
    pub fn release_stale(&mut self, height: u64) {
        let later = self.held.by_expiry.split_off(&(height + 1));
        for intent in std::mem::replace(&mut self.held.by_expiry, later)
            .into_values()
            .flatten()
        {
            let proof = self.world.cheats.laggard.prove(intent.id(), Effort::Timer);
            let call = Call::Submit {
                intent: intent.bytes().clone(),
                proof,
            };
            let gateway = self.evidence.stale.len();
            self.evidence.stale.push(intent.id().into());
            self.hand_to_gateway(Outgoing::direct(call, Purpose::Unheeded, gateway));
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::{
        AccountId, Output, Tag,
        testing::{TestNetwork, opening_fields},
    };

    use super::*;

    #[test]
    fn forgeries_alter_one_thing_each_in_rotation() {
        let genesis = TestNetwork::default().genesis;
        let mut fields = opening_fields(AccountId([1; 32]), &genesis.header());
        fields.outputs.push(Output {
            commitment: Hash([2; 32]),
            tag: Tag([3; 8]),
            sealed: Vec::new(),
        });
        let honest = fields.encode(&genesis.network()).unwrap();
        for turn in 0..12 {
            let (forged, proof) = forgery(&honest, vec![0; 100], turn, [9; 32]);
            let altered = [
                forged.old_commitment != fields.old_commitment,
                forged.new_commitment != fields.new_commitment,
                forged.nullifiers != fields.nullifiers,
                forged.outputs != fields.outputs,
                forged.reference_hash != fields.reference_hash,
                proof != [0; 100],
            ];
            assert_eq!(
                altered,
                std::array::from_fn(|thing| thing as u64 == turn % 6)
            );
        }
    }
}
