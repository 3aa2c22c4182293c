//! Transactions that must never commit: forged copies, and valid ones that come too late.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use tally_api::Call;
use tally_cluster::Operator;
use tally_proof::{Effort, Prover};
use tally_protocol::{
    Grant, Hash, Header, Intent, IntentFields, Nullifier, PublicKey, Reference, Transaction,
};
use tally_wallet_machine::{Action, Event, Order, Output, Payment, Time};

use super::{
    network::{CallPurpose, Outgoing},
    shard::{Shard, Task},
};
use crate::workload::{Ms, WalletId};

/// A fraction of a block, so that a held transaction is sent just after it expires.
const TIP_POLL_MS: Ms = 25;
/// In turn: one that a reference block's 60 blocks outlast, and one that outlasts them.
const STALE_GIVE_UPS: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(120)];
const THINGS_TO_FORGE: u64 = 7;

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

/// A copy of `honest` as it was proved on `tip`, with one thing altered. `turn` picks which.
fn forgery(
    honest: &Intent,
    tip: &Header,
    mut proof: Vec<u8>,
    turn: u64,
    noise: [u8; 32],
) -> (IntentFields, Reference, Vec<u8>) {
    let (mut fields, mut reference, other) = (honest.to_fields(), Reference::of(tip), Hash(noise));
    match turn % THINGS_TO_FORGE {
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
        // A real block, so that only the proof stands in its way.
        4 => (reference.height, reference.hash) = (tip.height.saturating_sub(1), tip.parent),
        5 => fields.deadline ^= 1,
        _ => {
            let at = usize::from(noise[0]) % proof.len();
            proof[at] ^= 1 << (noise[1] % 8);
        }
    }
    (fields, reference, proof)
}

/// Whether the block after `tip` is too late for it.
fn has_expired(transaction: &Transaction, tip: &Header) -> bool {
    tip.height >= transaction.reference.expiry() || tip.clock_ms >= transaction.intent.deadline()
}

impl Shard<'_> {
    /// `honest` makes at least one note.
    pub fn forge(&mut self, honest: &Intent) -> Call {
        let proved = Transaction {
            intent: honest.clone(),
            reference: Reference::of(&self.tip),
        };
        let proof = self.world.cheats.forger.prove(proved.id(), Effort::Timer);
        let (turn, noise) = (self.evidence.forged_sent, self.rng.random());
        let (fields, reference, proof) = forgery(honest, &self.tip, proof.into(), turn, noise);
        let forged = fields
            .encode(&self.headers.genesis().network())
            .expect("it is as well-formed as the honest one");
        self.evidence.forged_sent += 1;
        if forged.id() != honest.id() {
            self.evidence.forged.push(forged.id().into());
        }
        Call::Submit {
            intent: forged.bytes().clone(),
            reference,
            proof: proof.into(),
        }
    }

    /// Has a real wallet build a payment, and takes it from the wallet.
    pub fn start_stale(&mut self, spare: WalletId) {
        let mut wallet = self.world.funded_wallet(spare);
        wallet.remember_clock(Time::ZERO, self.tip.clock_ms);
        let order = Order {
            key: 0.into(),
            action: Action::Pay(Payment::new(self.world.keys(0).address(), 1)),
            give_up_at: STALE_GIVE_UPS[spare as usize % STALE_GIVE_UPS.len()],
        };
        (wallet.order(self.headers.keyring(), order)).expect("the order is sound");
        while let Some(output) = wallet.poll_output(Time::ZERO, &self.headers, &mut self.secret_rng)
        {
            if let Output::Event(Event::Submitted { transaction, .. }) = output {
                self.held.push(Transaction {
                    intent: transaction.intent.clone(),
                    reference: Reference::of(&self.tip),
                });
            }
        }
    }

    /// Keeps `tip` fresh for the whole run.
    pub fn poll_tip(&mut self) {
        self.hand_to_gateway(Outgoing::direct(Call::TIP, CallPurpose::Unheeded, self.now));
        self.schedule(self.now + TIP_POLL_MS, Task::PollTip);
    }

    pub fn release_stale(&mut self) {
        let expired = self.held.extract_if(.., |it| has_expired(it, &self.tip));
        for stale in expired.collect::<Vec<_>>() {
            let call = Call::Submit {
                intent: stale.intent.bytes().clone(),
                reference: stale.reference,
                proof: self.world.cheats.laggard.prove(stale.id(), Effort::Timer),
            };
            let gateway = self.rng.random();
            self.evidence.stale.push(stale.intent.id().into());
            self.hand_to_gateway(Outgoing::direct(call, CallPurpose::Unheeded, gateway));
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::{
        AccountId, Output, Tag,
        testing::{TestNetwork, opening_fields, transaction},
    };

    use super::*;

    #[test]
    fn forgeries_alter_one_thing_each_in_rotation() {
        let genesis = TestNetwork::default().genesis;
        let (mut fields, tip) = (opening_fields(AccountId([1; 32])), genesis.header());
        fields.outputs.push(Output {
            commitment: Hash([2; 32]),
            tag: Tag([3; 8]),
            sealed: Vec::new(),
        });
        let honest = fields.encode(&genesis.network()).unwrap();
        for turn in 0..14 {
            let (forged, reference, proof) = forgery(&honest, &tip, vec![0; 100], turn, [9; 32]);
            let altered = [
                forged.old_commitment != fields.old_commitment,
                forged.new_commitment != fields.new_commitment,
                forged.nullifiers != fields.nullifiers,
                forged.outputs != fields.outputs,
                reference != Reference::of(&tip),
                forged.deadline != fields.deadline,
                proof != [0; 100],
            ];
            assert_eq!(
                altered,
                std::array::from_fn(|thing| thing as u64 == turn % 7)
            );
        }
    }

    #[test]
    fn a_held_transaction_is_released_as_soon_as_no_block_can_hold_it() {
        let genesis = TestNetwork::default().genesis;
        let fields = IntentFields {
            deadline: 9000,
            ..opening_fields(AccountId([1; 32]))
        };
        let held = transaction(
            fields.encode(&genesis.network()).unwrap(),
            &genesis.header(),
        );
        let expired = |(height, clock_ms)| {
            let tip = Header {
                height,
                clock_ms,
                ..genesis.header()
            };
            has_expired(&held, &tip)
        };
        let tips = [(59, 8999), (60, 8999), (59, 9000)];
        assert_eq!(tips.map(expired), [false, true, true]);
    }
}
