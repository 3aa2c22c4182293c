//! Sees every block and every answer, and fails the run at the first broken promise.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use tally_audit::{Auditor, Report};
use tally_protocol::{Block, IntentId, Outcome, Rejection};
use tally_wallet::{Failure, Key};

use crate::message::Node;
use crate::network::Network;
use crate::setting::Setting;

pub struct Oracle {
    /// From block 1, as first published by any replica.
    chain: Vec<Block>,
    auditor: Auditor,
    block_interval_ms: u64,
    committed_at: HashMap<IntentId, u64>,
    said_never: HashSet<IntentId>,
    keys_in: HashMap<IntentId, Vec<Key>>,
    orders: BTreeMap<Key, Fate>,
}

#[derive(Default)]
struct Fate {
    must_commit: bool,
    /// Two wallets that know nothing of each other have held it, so one's failure binds only that
    /// one. It still commits at most once.
    shared: bool,
    failed: bool,
    committed_in: Option<IntentId>,
}

impl Oracle {
    pub fn new(setting: &Setting) -> Result<Self> {
        Ok(Self {
            chain: Vec::new(),
            auditor: Auditor::new(setting.genesis().clone(), setting.funded.clone())?,
            block_interval_ms: setting.genesis().parameters().block_interval_ms.into(),
            committed_at: HashMap::new(),
            said_never: HashSet::new(),
            keys_in: HashMap::new(),
            orders: BTreeMap::new(),
        })
    }

    pub fn block(&self, height: u64) -> &Block {
        &self.chain[height as usize - 1]
    }

    pub fn report(&self) -> &Report {
        self.auditor.report()
    }

    pub fn new_order(&mut self, must_commit: bool) -> Key {
        let key = Key::from(self.orders.len() as u64);
        self.orders.insert(
            key.clone(),
            Fate {
                must_commit,
                ..Fate::default()
            },
        );
        key
    }

    pub fn shared(&mut self, key: &Key) {
        self.fate(key).shared = true;
    }

    pub fn built(&mut self, id: IntentId, keys: Vec<Key>) {
        self.keys_in.insert(id, keys);
    }

    pub fn published(
        &mut self,
        net: &mut Network,
        replica: Node,
        block: Block,
        rejected: &[(IntentId, Rejection)],
    ) -> Result<()> {
        let header = &block.signed.header;
        let height = header.height;
        if let Some(known) = self.chain.get(height as usize - 1) {
            let same = known.signed.header == *header && known.entries == block.entries;
            ensure!(same, "P1: {replica:?} published another block {height}");
            return Ok(());
        }
        let earliest = self.chain.last().map_or(0, |parent| {
            parent.signed.header.time_ms + self.block_interval_ms
        });
        ensure!(
            header.time_ms >= earliest,
            "P5: block {height} was sealed too soon"
        );
        self.auditor.check(&block)?;
        ensure!(
            self.report().is_clean(),
            "P2, P5 or P6: {}",
            self.report().findings.join("; ")
        );
        for intent in block.transactions() {
            net.note(replica, "transactions committed");
            self.committed(intent.id(), height)?;
        }
        for (_, rejection) in rejected {
            net.note(
                replica,
                match rejection {
                    Rejection::Expired => "rejections: expired",
                    Rejection::StaleAccount => "rejections: stale account",
                    Rejection::NoteSpent => "rejections: note spent",
                    Rejection::RevokedProver => "rejections: revoked prover",
                    _ => "rejections: other",
                },
            );
        }
        self.chain.push(block);
        Ok(())
    }

    /// A replica gave this outcome.
    pub fn answered(&mut self, id: IntentId, outcome: &Outcome) -> Result<()> {
        let committed_at = self.committed_at.get(&id).copied();
        match outcome {
            Outcome::Committed(receipt) => {
                ensure!(
                    committed_at == Some(receipt.height()),
                    "P4: a receipt names another block"
                );
            }
            Outcome::Never(_) => {
                ensure!(
                    committed_at.is_none(),
                    "P8: a replica denied a committed transaction"
                );
                self.said_never.insert(id);
            }
            Outcome::Pending { height } => {
                let hidden = committed_at.is_some_and(|at| at <= *height);
                ensure!(
                    !hidden,
                    "P8: a replica called a committed transaction pending"
                );
            }
        }
        Ok(())
    }

    pub fn reported_committed(&mut self, key: &Key, id: IntentId) -> Result<()> {
        let holds = self.fate(key).committed_in == Some(id);
        ensure!(
            holds,
            "P1: order {key} has a receipt, and the chain does not hold it"
        );
        Ok(())
    }

    pub fn reported_failed(&mut self, key: &Key, failure: Failure) -> Result<()> {
        let fate = self.fate(key);
        ensure!(
            !fate.must_commit,
            "P8: order {key} had no reason to fail: {failure}"
        );
        ensure!(
            fate.shared || fate.committed_in.is_none(),
            "P8: order {key} committed, and then failed"
        );
        fate.failed = true;
        Ok(())
    }

    /// An order that has neither committed nor been reported failed.
    pub fn unresolved(&self) -> Option<&Key> {
        let open = |fate: &Fate| !fate.failed && fate.committed_in.is_none();
        self.orders
            .iter()
            .find(|(_, fate)| open(fate))
            .map(|(key, _)| key)
    }

    fn committed(&mut self, id: IntentId, height: u64) -> Result<()> {
        ensure!(
            !self.said_never.contains(&id),
            "P8: a transaction committed after a 'never'"
        );
        ensure!(
            self.committed_at.insert(id, height).is_none(),
            "P4: a transaction committed twice"
        );
        for key in self
            .keys_in
            .remove(&id)
            .context("P6: no wallet built a committed transaction")?
        {
            let fate = self.fate(&key);
            ensure!(
                fate.committed_in.replace(id).is_none(),
                "P4: order {key} committed twice"
            );
            ensure!(
                fate.shared || !fate.failed,
                "P8: order {key} failed, and then committed"
            );
        }
        Ok(())
    }

    fn fate(&mut self, key: &Key) -> &mut Fate {
        self.orders
            .get_mut(key)
            .expect("every key comes from `new_order`")
    }
}
