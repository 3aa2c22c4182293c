//! The rules at their plainest: one transaction at a time, and every root computed from scratch.

use std::collections::{BTreeMap, BTreeSet};

use tally_protocol::sparse::{Key, Value, subtree_root};
use tally_protocol::{
    AccountLeaf, Directive, Entry, FundedAccount, Genesis, Hash, Header, Intent, ListTree,
    PublicKey, Reference, Supply, entries_hash, era_leaf,
};

#[derive(Clone)]
pub struct Model {
    genesis: Genesis,
    pub headers: Vec<Header>,
    pub accounts: BTreeMap<Key, AccountLeaf>,
    pub eras: Vec<BTreeMap<Key, u64>>,
    revoked: BTreeSet<PublicKey>,
    supply: i128,
    upgrade_at: u64,
    /// Of the newest block.
    pub links: Vec<u64>,
}

fn sparse_root(map: &BTreeMap<Key, impl Value>) -> Hash {
    let leaves: Vec<_> = map
        .iter()
        .map(|(key, value)| (*key, value.leaf_hash(key)))
        .collect();
    subtree_root(&leaves, 0)
}

fn list_root(leaves: impl IntoIterator<Item = Hash>) -> Hash {
    ListTree::new(leaves.into_iter().collect()).root()
}

impl Model {
    pub fn new(genesis: Genesis, funded: &[FundedAccount]) -> Self {
        let opening = |&FundedAccount {
                           account,
                           commitment,
                       }| {
            (
                account.0,
                AccountLeaf {
                    commitment,
                    nonce: 0,
                    height: 0,
                },
            )
        };
        Self {
            headers: vec![genesis.header()],
            accounts: funded.iter().map(opening).collect(),
            eras: vec![BTreeMap::new()],
            revoked: BTreeSet::new(),
            supply: genesis.header().supply.into(),
            upgrade_at: if genesis.header().version == 1 {
                u64::MAX
            } else {
                0
            },
            links: Vec::new(),
            genesis,
        }
    }

    /// Returns which intents were accepted, and adds a header.
    pub fn apply(&mut self, entries: &[Entry], elapsed_ms: u64) -> Vec<bool> {
        let parent = self.headers.last().unwrap().clone();
        let (version, clock_ms, interval_ms) = match parent.version {
            _ if parent.height + 1 < self.upgrade_at => (1, 0, 0),
            1 => (2, parent.height * 125 + elapsed_ms, 125),
            _ => (2, parent.clock_ms + elapsed_ms, 125),
        };
        self.links.clear();
        let (mut verdicts, mut ids, mut notes) = (Vec::new(), Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Entry::Batch(batch) => {
                    for (index, intent) in batch.intents().iter().enumerate() {
                        let accepted = !self.revoked.contains(batch.gateway())
                            && !self.revoked.contains(batch.prover_of(index))
                            && intent.version() == version
                            && clock_ms <= intent.deadline()
                            && self.accept(intent, batch.window_of(index));
                        verdicts.push(accepted);
                        if accepted {
                            ids.push(Hash::from(intent.id()));
                            notes.extend(intent.outputs().map(|output| output.commitment));
                        }
                    }
                }
                Entry::Directive(signed) => match signed.directive {
                    Directive::Revoke(key) => _ = self.revoked.insert(key),
                    Directive::Upgrade { height, .. } => {
                        self.upgrade_at = self.upgrade_at.min(height)
                    }
                    _ => {}
                },
                Entry::Close(_) | Entry::Orders(_) => {}
            }
        }
        let first_position = parent.first_position + u64::from(parent.note_count);
        let eras = (first_position + notes.len() as u64) / self.genesis.parameters().era_size + 1;
        self.eras.resize(eras as usize, BTreeMap::new());
        self.headers.push(Header {
            version,
            clock_ms,
            interval_ms,
            parent: parent.hash(),
            height: parent.height + 1,
            first_position,
            note_count: notes.len() as u32,
            transaction_count: ids.len() as u32,
            supply: self.supply as u64,
            account_root: sparse_root(&self.accounts),
            nullifier_root: list_root(self.eras.iter().map(|era| era_leaf(&sparse_root(era)))),
            note_root: list_root(notes),
            transaction_root: list_root(ids),
            chain_root: list_root(self.headers.iter().map(Header::hash)),
            entries_hash: entries_hash(&parent.network, entries),
            ..parent
        });
        verdicts
    }

    fn accept(&mut self, intent: &Intent, (named, expiry): (Reference, u64)) -> bool {
        let height = self.headers.len() as u64;
        let reference = self.headers.get(named.height as usize).map(Header::hash);
        let account = self.accounts.get(&intent.account().0);
        let (nonce, commitment) = account.map_or((0, Hash::ZERO), |a| (a.nonce, a.commitment));
        let change = match intent.supply() {
            Supply::Unchanged => 0,
            Supply::Mint(amount) => i128::from(amount),
            Supply::Redeem(amount) => -i128::from(amount),
        };
        let valid = reference == Some(named.hash)
            && height <= expiry
            && (intent.nonce(), intent.old_commitment()) == (nonce + 1, commitment)
            && intent.nullifiers().all(|nullifier| {
                let era = self.eras.get(nullifier.era as usize);
                era.is_some_and(|era| !era.contains_key(&nullifier.digest.0))
            })
            && (change == 0
                || intent.account() == self.genesis.issuer_under(&self.genesis.first_charter()))
            && u64::try_from(self.supply + change).is_ok();
        if valid {
            self.links.push(account.map_or(0, |account| account.height));
            let (commitment, nonce) = (intent.new_commitment(), intent.nonce());
            self.accounts.insert(
                intent.account().0,
                AccountLeaf {
                    commitment,
                    nonce,
                    height,
                },
            );
            for nullifier in intent.nullifiers() {
                self.eras[nullifier.era as usize].insert(nullifier.digest.0, height);
            }
            self.supply += change;
        }
        valid
    }
}
