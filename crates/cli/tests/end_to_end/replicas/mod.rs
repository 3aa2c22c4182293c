//! Replicas alone, with the test as their gateway. Blocks and checkpoints come fast, and little is
//! kept in memory or in the log, so that a few seconds reach what takes a real network hours.

mod backfill;
mod copies;
mod disks;
pub mod faults;
mod history;
mod limping;
mod links;
mod observers;
mod offers;
mod probes;
mod promises;
mod reads;
mod reservations;
mod restores;
pub mod rollbacks;
mod store;
mod watches;

use std::{ops::Deref, path::PathBuf};

use bytes::Bytes;
use tally_api::{Answer, Call, NotesPage, Refusal, pb::replica_client::ReplicaClient};
use tally_client::{CheckedReader, Client};
use tally_cluster::{LocalCluster, NetworkSpec, Shape};
use tally_node::{Peer, Role};
use tally_proof::{Batcher, Effort, Prover, Verifier};
use tally_protocol::{
    AccountId, CheckedHeader, Grant, Hash, Intent, IntentFields, LIFETIME_BLOCKS, Outcome, Output,
    Receipt, Tag,
    testing::{opening_fields, transaction},
};
use tempfile::TempDir;
use tonic::transport::Channel;

use crate::{
    harness::{self, TALLY, eventually, outcome_of},
    offering,
};

pub const INTERVAL_MS: u32 = 50;
pub const MERCHANT: Tag = Tag([7; 8]);
pub const ALL: [Peer; 3] = [Peer::replica(0), Peer::replica(1), Peer::replica(2)];

pub struct Replicas {
    cluster: LocalCluster,
    /// Asks whichever replica answers.
    pub reader: CheckedReader,
    channels: Vec<Channel>,
    prover: Prover,
    folder: Batcher,
    verifier: Verifier,
    _dir: TempDir,
    _turn: harness::Turn,
}

impl Deref for Replicas {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Replicas {
    pub async fn start() -> Self {
        Self::start_with(toml::toml! {
            checkpoint_blocks = 3
            retained_log_bytes = 2000
            recent_block_bytes = 0
        })
        .await
    }

    pub async fn start_with(settings: toml::Table) -> Self {
        Self::start_after(settings, |_| {}).await
    }

    async fn start_after(settings: toml::Table, prepare: impl FnOnce(&LocalCluster)) -> Self {
        let (turn, dir) = (harness::turn().await, tempfile::tempdir().unwrap());
        let spec = NetworkSpec {
            block_interval_ms: INTERVAL_MS,
            era_size: 64,
            work_rounds: Some(1),
            settings: vec![(Role::Replica, settings)],
            ..NetworkSpec::default()
        };
        let cluster = LocalCluster::create(TALLY.as_ref(), dir.path(), Shape::default(), spec);
        let cluster = cluster.unwrap();
        let keys = cluster
            .operator()
            .issue_keys(&[Grant::Gateway, Grant::Prover])
            .await
            .unwrap();
        prepare(&cluster);
        ALL.iter().for_each(|node| cluster.start(*node).unwrap());
        cluster.wait_ready(&ALL).await.unwrap();
        let (operator, keyring) = (cluster.operator(), cluster.keyring());
        let (folder, gateway) = (operator.folder(), &keys[0]);
        let client = folder.tls.replica_client(&folder.config.replicas).unwrap();
        Self {
            reader: CheckedReader::new(client, keyring.clone()),
            channels: folder.replica_channels().unwrap(),
            prover: harness::prover(keyring, &keys[1]),
            folder: Batcher::new(keyring, gateway.secret.signing_key(), gateway.credential),
            verifier: Verifier::new(keyring.genesis().clone()),
            cluster,
            _dir: dir,
            _turn: turn,
        }
    }

    /// Lets reads go back to an earlier block.
    pub fn forget_heights(&mut self) {
        let client = Client::over(self.reader.client().links().to_vec()).unwrap();
        self.reader = CheckedReader::new(client, self.keyring().clone());
    }

    /// Asks this replica and no other.
    pub fn only(&self, replica: Peer) -> CheckedReader {
        let link = self.reader.client().links()[replica.index as usize].clone();
        CheckedReader::new(Client::over(vec![link]).unwrap(), self.keyring().clone())
    }

    pub fn service(&self, replica: Peer) -> ReplicaClient<Channel> {
        let mut channels = self.operator().folder().replica_channels().unwrap();
        ReplicaClient::new(channels.swap_remove(replica.index as usize))
    }

    pub fn data(&self, replica: Peer) -> PathBuf {
        self.folder(replica).unwrap().data_dir()
    }

    /// The leader, and then the followers.
    pub async fn roles(&self) -> [Peer; 3] {
        let leader = self.wait_for_leader().await.unwrap();
        let mut replicas = ALL;
        replicas.sort_by_key(|replica| *replica != leader);
        replicas
    }

    pub async fn tip(&self) -> CheckedHeader {
        eventually("a replica serves", async || self.reader.tip().await.ok()).await
    }

    pub async fn pass_blocks(&self, blocks: u64) {
        let goal = self.tip().await.height + blocks;
        let reached = async || (self.tip().await.height >= goal).then_some(());
        eventually("the blocks have passed", reached).await;
    }

    /// Opens a new account, which pays the merchant `notes` times.
    pub fn draft(&self, notes: usize) -> IntentFields {
        let account = AccountId(rand::random());
        let note = |_| Output {
            commitment: Hash(rand::random()),
            tag: MERCHANT,
            sealed: vec![rand::random(); 100],
        };
        IntentFields {
            outputs: (0..notes).map(note).collect(),
            ..opening_fields(account)
        }
    }

    pub fn encode(&self, fields: &IntentFields) -> Intent {
        fields.encode(&self.genesis().network()).unwrap()
    }

    pub fn batch(&self, reference: &CheckedHeader, intents: &[Intent]) -> Bytes {
        let prove = |intent: &Intent| {
            let transaction = transaction(intent.clone(), reference);
            let proof = self.prover.prove(transaction.id(), Effort::Work);
            self.verifier.verify(transaction, &proof).unwrap()
        };
        let proved: Vec<_> = intents.iter().map(prove).collect();
        self.folder.fold(&proved).unwrap()
    }

    /// Orders them in one batch that refers to the tip, which it returns.
    pub async fn order(&self, intents: &[Intent]) -> CheckedHeader {
        let tip = self.tip().await;
        offering::store(&self.channels, self.batch(&tip, intents)).await;
        tip
    }

    /// Orders them in one batch, again if its reference expires, and waits for the receipts.
    pub async fn commit(&self, drafts: Vec<IntentFields>) -> Vec<Paid> {
        let intents: Vec<_> = drafts.iter().map(|draft| self.encode(draft)).collect();
        let mut expiry = self.order(&intents).await.height + LIFETIME_BLOCKS;
        let mut paid = Vec::new();
        for intent in &intents {
            let receipt = async || match self.reader.ask(outcome_of(intent)).await {
                Ok(Outcome::Committed(receipt)) => Some(*receipt),
                Ok(Outcome::Never { reason, .. }) => panic!("{reason:?}"),
                Ok(Outcome::Pending { tip }) if tip.header.height >= expiry => {
                    expiry = self.order(&intents).await.height + LIFETIME_BLOCKS;
                    None
                }
                _ => None,
            };
            paid.push((intent.clone(), eventually("it commits", receipt).await));
        }
        paid
    }

    pub async fn pay(&self, notes: usize) -> Paid {
        self.commit(vec![self.draft(notes)]).await.remove(0)
    }

    /// The replica gives each receipt again, and the merchant's mailbox holds each note once.
    pub async fn assert_keeps(&self, replica: Peer, paid: &[Paid]) {
        let (reader, floor) = (self.only(replica), self.tip().await.height);
        let caught_up = async || reader.tip().await.ok().filter(|tip| tip.height >= floor);
        eventually("the replica has caught up", caught_up).await;
        for (intent, receipt) in paid {
            let Outcome::Committed(again) = final_outcome(&reader, intent).await else {
                panic!("{replica} has lost {intent:?}");
            };
            assert_eq!(again.block.header, receipt.block.header);
            again.check(reader.headers(), intent.id()).unwrap();
        }
        let found = mailbox(&reader, 1024).await;
        for note in paid.iter().flat_map(|(intent, _)| intent.outputs()) {
            let copies = found.iter().filter(|other| **other == note.commitment);
            assert_eq!(copies.count(), 1);
        }
    }

    /// Every replica serves the same whole chain, and none has ended by itself.
    pub async fn finish(self) {
        let tip = self.tip().await;
        for replica in ALL {
            let (reader, mut expected) = (self.only(replica), tip.hash());
            for height in (0..=tip.height).rev() {
                let read = async || reader.block(height).await.ok();
                let header = eventually("it has the block", read).await.signed.header;
                assert_eq!(header.hash(), expected, "block {height} of {replica}");
                expected = header.parent;
            }
        }
        let exits = self.unordered_exits();
        assert!(exits.is_empty(), "{}", exits[0]);
    }
}

pub type Paid = (Intent, Receipt);

pub async fn final_outcome(reader: &CheckedReader, intent: &Intent) -> Outcome {
    let settled = harness::settle(reader.client(), outcome_of(intent)).await;
    settled.unwrap()
}

/// Asks until the answer is not a passing refusal.
pub async fn ask<T: TryFrom<Answer, Error = Refusal>>(reader: &CheckedReader, call: Call) -> T {
    let attempt = async || match reader.ask(call.clone()).await {
        Err(refusal) if refusal.cause().is_temporary() => None,
        answer => Some(answer.unwrap()),
    };
    eventually("the replica answers", attempt).await
}

pub fn notes_call(from_position: u64, limit: u32, wait_ms: u32) -> Call {
    Call::Notes {
        tag: MERCHANT,
        from_position,
        limit,
        wait_ms,
    }
}

/// Checks every path on the page, and returns the notes' positions.
pub fn check_page(reader: &CheckedReader, page: &NotesPage) -> Vec<u64> {
    let tip = reader.headers().check(page.tip.clone()).unwrap();
    page.blocks
        .iter()
        .for_each(|path| path.check(&tip).unwrap());
    let position = |note: &tally_api::LedgerNote| {
        let mut headers = page.blocks.iter().map(|path| &path.header);
        let block = headers.find(|header| header.height == note.path.height);
        note.path.check(block.unwrap(), &note.commitment).unwrap()
    };
    page.notes.iter().map(position).collect()
}

/// The commitments of all the merchant's notes, read in pages of `limit`.
pub async fn mailbox(reader: &CheckedReader, limit: u32) -> Vec<Hash> {
    let (mut found, mut from) = (Vec::new(), 0);
    loop {
        let page: NotesPage = ask(reader, notes_call(from, limit, 0)).await;
        let positions = check_page(reader, &page);
        assert!(
            positions
                .iter()
                .all(|at| (from..page.next_position).contains(at))
        );
        assert!(page.notes.len() == limit as usize || !page.more);
        found.extend(page.notes.iter().map(|note| note.commitment));
        from = page.next_position;
        if !page.more {
            return found;
        }
    }
}
