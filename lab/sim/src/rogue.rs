//! A gateway that works against the wallets, as far as a real one could, and knows exactly when
//! each block closes. It keeps witnesses to itself until the worst moment, and sends transactions
//! of its own that are on the last block or millisecond, or just past it.

use anyhow::Result;
use bytes::Bytes;
use rand::prelude::*;
use tally_api::Call;
use tally_kernel::{Witness, execute};
use tally_proof::{Batcher, Effort, Prover};
use tally_protocol::testing::{key, opening_fields};
use tally_protocol::{
    AccountId, Entry, Grant, Intent, IntentFields, LIFETIME_BLOCKS, Reference, Transaction,
};

use crate::device::Question;
use crate::network::Node;
use crate::setting::{Setting, Time, millis, pick};
use crate::world::World;

pub struct Rogue {
    /// The chance that it keeps a witness. While this is 0 it lets every call pass.
    pub greed: f64,
    kept: Vec<Kept>,
    prover: Prover,
    batcher: Batcher,
}

struct Kept {
    intent: Intent,
    witness: Witness,
    anchor: Option<u64>,
    /// It is used then, or once the chain clock is this near its deadline.
    use_at: Time,
    margin_ms: u64,
}

impl Rogue {
    pub fn new(setting: &Setting) -> Self {
        let credential = setting.network.certify(Grant::Gateway, &key(100));
        Self {
            greed: 0.0,
            kept: Vec::new(),
            prover: setting.prover(Grant::Prover, key(101)),
            batcher: Batcher::new(setting.genesis(), key(100), credential),
        }
    }
}

impl World {
    /// Whether a call ends with the rogue, as every copy of one whose witness it keeps does.
    pub fn withholds(&mut self, question: &Question) -> Result<bool> {
        let Call::Prove {
            intent,
            sealed_witness,
            anchor_height,
            ..
        } = &question.request.call
        else {
            return Ok(false);
        };
        let (rogue, net) = (&mut self.rogue, &mut self.net);
        let intent = Intent::decode(&self.setting.genesis().network(), intent.clone())?;
        if rogue.kept.iter().any(|it| it.intent == intent) {
            return Ok(rogue.greed > 0.0);
        }
        let keeps = net.chance(rogue.greed);
        if keeps {
            rogue.kept.push(Kept {
                witness: Witness::open(&self.setting.pool_secret, intent.id(), sealed_witness)?,
                intent,
                anchor: *anchor_height,
                use_at: net.now + millis(&mut net.rng, 0..20_000),
                margin_ms: pick(&mut net.rng, &[0, 130, 130]),
            });
        }
        Ok(keeps)
    }

    /// Puts its transactions in the log if the leader's next entry is a close.
    pub fn slip_in_before(&mut self, leader: usize, entry: &Bytes) -> Result<()> {
        let (genesis, rogue, net) = (self.setting.genesis(), &mut self.rogue, &mut self.net);
        let (replica, node) = (&self.replicas[leader], Node::Replica(leader));
        let tip = &*replica.tip.header;
        let Entry::Close(close) = Entry::decode(&tip.network, entry.clone())? else {
            return Ok(());
        };
        // Both are right unless an earlier close is still on its way.
        let (height, clock_ms) = (
            tip.height + 1,
            tip.clock_ms + close.pace.map_or(0, |it| it.elapsed_ms),
        );
        let mut transactions = Vec::new();
        let is_due = |it: &mut Kept| {
            let is_late = net.now >= it.use_at || clock_ms + it.margin_ms > it.intent.deadline();
            is_late && it.anchor <= Some(tip.height)
        };
        for Kept {
            intent,
            witness,
            anchor,
            ..
        } in Vec::from_iter(rogue.kept.extract_if(.., is_due))
        {
            let path = anchor.map(|anchor| replica.archive.block_path(anchor, tip.height));
            let Ok(path) = path.transpose() else { continue };
            let path = path.map(|it| it.path).unwrap_or_default();
            if let Ok(executed) = execute(
                genesis,
                &genesis.first_charter(),
                &self.setting.keyring().rulebook(),
                &intent,
                &witness,
                tip,
                &path,
            ) {
                net.note(node, "kept witnesses used");
                transactions.push(executed.transaction().clone());
            }
        }
        if height > LIFETIME_BLOCKS + 1 && net.chance(rogue.greed / 2.0) {
            let (age, late_ms) = pick(
                &mut net.rng,
                &[(LIFETIME_BLOCKS, 0), (LIFETIME_BLOCKS + 1, 0), (1, 1)],
            );
            let fields = IntentFields {
                deadline: clock_ms - late_ms,
                ..opening_fields(AccountId(net.rng.random()))
            };
            let intent = fields.encode(&tip.network)?;
            self.oracle
                .built((usize::MAX, 0), &intent, Vec::new(), false)?;
            let reference = Reference::of(&self.oracle.block(height - age).signed.header);
            transactions.push(Transaction { intent, reference });
        }
        for transaction in transactions {
            self.oracle.promised.arrived(transaction.intent.id(), 0);
            let proof = rogue.prover.prove(transaction.id(), Effort::Timer);
            let proved = self.setting.verifier.verify(transaction, &proof)?;
            let batch = rogue.batcher.fold([&proved])?;
            self.log.entries.push(batch);
        }
        Ok(())
    }
}
