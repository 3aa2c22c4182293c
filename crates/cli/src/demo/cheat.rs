//! A user who builds transactions by hand, to try what no wallet would.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use tally_api::{Call, Cause, NotesPage, Refusal};
use tally_client::CheckedReader;
use tally_cluster::LocalCluster;
use tally_kernel::{AccountState, Address, Draft, InputNote, Note, SignedIntent};
use tally_node::{Peer, Secret};
use tally_proof::{Effort, Prover};
use tally_protocol::{AccountId, NeverReason, Outcome, Reference, SealingKey, Tag, Transaction};

/// Long enough for a note that is already committed to show.
const NOTE_WAIT_MS: u32 = 10_000;
const PATIENCE_MS: u64 = 60_000;

pub struct Cheat<'a> {
    pub address: Address,
    cluster: &'a LocalCluster,
    reader: CheckedReader,
    secret: Secret,
    state: AccountState,
}

impl<'a> Cheat<'a> {
    pub fn new(cluster: &'a LocalCluster) -> Result<Self> {
        let (secret, network) = (Secret::generate(), cluster.genesis().network());
        let owner = secret.signing_key().public();
        let address = Address {
            network: network.prefix(),
            account: AccountId::derive(&network, &owner),
            sealing_key: SealingKey::from_secret(&Secret::generate()),
            tag: Tag(rand::random()),
        };
        let (reader, state) = (cluster.operator().reader()?, AccountState::unopened(owner));
        Ok(Self {
            address,
            cluster,
            reader,
            secret,
            state,
        })
    }

    /// Each claim is valid on its own, so only the ledger's nullifiers can stop the second.
    pub async fn claim_twice(&mut self, note: Note) -> Result<NeverReason> {
        let tag = self.address.mailbox();
        let call = Call::Notes {
            tag,
            from_position: 0,
            limit: 1,
            wait_ms: NOTE_WAIT_MS,
        };
        let page: NotesPage = self.reader.ask(call).await?;
        let path = page
            .notes
            .first()
            .context("the note is not in the mailbox")?
            .path
            .clone();
        let claim = |state| Draft {
            blocks: page.blocks.clone(),
            inputs: vec![InputNote {
                note: note.clone(),
                path: path.clone(),
            }],
            anchor: Some(page.tip.header.clone()),
            ..Draft::new(
                self.address.account,
                state,
                rand::random(),
                page.tip.header.clock_ms + PATIENCE_MS,
            )
        };
        let first = self.sign(claim(self.state))?;
        let second = self.sign(claim(first.witness.new))?;
        let outcomes = (
            self.send_to_pool(&first).await?,
            self.send_to_pool(&second).await?,
        );
        self.state = first.witness.new;
        match outcomes {
            (Outcome::Committed(_), Outcome::Never { reason, .. }) => Ok(reason),
            other => bail!("expected one claim to commit and one to be refused: {other:?}"),
        }
    }

    /// A real prover's credential is public, so she copies it, and signs with a key of her own.
    pub async fn forge_a_proof(&self) -> Result<Refusal> {
        let (genesis, account) = (self.cluster.genesis(), self.address.account);
        let tip = self.reader.tip().await?;
        let (reference, deadline) = (Reference::of(&tip), tip.clock_ms + PATIENCE_MS);
        let honest = self.sign(Draft::new(account, self.state, rand::random(), deadline))?;
        let rich = AccountState {
            balance: 1_000_000,
            ..honest.witness.new
        };
        let mut fields = honest.intent.to_fields();
        fields.new_commitment = rich.commitment(&account);
        let intent = fields.encode(&genesis.network())?;

        let credential = self.cluster.folder(Peer::prover(0))?.credential()?;
        let forger = Prover::new(genesis, self.secret.signing_key(), credential);
        let transaction = Transaction { intent, reference };
        let proof = forger.prove(transaction.id(), Effort::Work);
        match self
            .reader
            .ask::<Outcome>(Call::Submit {
                intent: transaction.intent.bytes().clone(),
                reference,
                proof,
            })
            .await
        {
            Err(refusal) if refusal.cause() == Cause::BadProof => Ok(refusal),
            other => bail!("expected the forged proof to be refused: {other:?}"),
        }
    }

    fn sign(&self, draft: Draft) -> Result<SignedIntent> {
        Ok(draft.sign(
            self.cluster.genesis(),
            &self.secret.signing_key(),
            Vec::new(),
        )?)
    }

    async fn send_to_pool(
        &self,
        SignedIntent { intent, witness }: &SignedIntent,
    ) -> Result<Outcome> {
        let call = Call::Prove {
            intent: intent.bytes().clone(),
            sealed_witness: witness.seal(&self.cluster.keyring().keys(), intent.id())?,
            ticket: Bytes::new(),
            own_proof_ms: 0,
            anchor_height: witness.anchor_height(),
            patience_ms: 0,
        };
        // Its deadline ends this at the latest.
        loop {
            match self.reader.ask(call.clone()).await? {
                Outcome::Pending { .. } | Outcome::Accepted { .. } => {
                    tokio::time::sleep(self.cluster.genesis().shortest_interval()).await
                }
                outcome => return Ok(outcome),
            }
        }
    }
}
