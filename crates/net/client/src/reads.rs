//! Reads that are checked against the genesis, and that never move backward.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tally_api::{AccountAnswer, Answer, BlockPage, Call, NullifiersAnswer, Refusal};
use tally_protocol::{
    AccountId, AccountLeaf, Block, BlockError, CheckedHeader, DecodeError, Entry, HeaderChecker,
    HeaderError, JudgedEntry, Keyring, Nullifier, ProofError, SignedHeader,
};
use tally_runtime::{Instant, sleep, sleep_until};

use crate::Client;

/// Outlasts an election and a replica's restart.
const RETRY_FOR: Duration = tally_timing::RESTART;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Block(#[from] BlockError),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the server answered from the wrong block")]
    WrongBlock,
}

pub struct CheckedReader {
    client: Client,
    headers: HeaderChecker,
    highest_seen: AtomicU64,
}

impl CheckedReader {
    pub fn new(client: Client, keyring: Keyring) -> Self {
        Self {
            client,
            headers: HeaderChecker::new(keyring),
            highest_seen: 0.into(),
        }
    }

    /// Over a client of its own.
    pub fn to_network(file: &tally_config::ClientFile) -> anyhow::Result<Self> {
        Ok(Self::new(Client::to_network(file)?, file.keyring.clone()))
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn headers(&self) -> &HeaderChecker {
        &self.headers
    }

    pub async fn tip(&self) -> Result<CheckedHeader, ReadError> {
        let floor = self.highest_seen.load(Relaxed);
        self.check_tip(self.ask(Call::TIP).await?, floor)
    }

    /// The one read that may go back, and so can show that the network has lost blocks.
    pub async fn any_tip(&self) -> Result<CheckedHeader, ReadError> {
        let signed = self.client.ask(Call::TIP.at_least(0)).await?;
        Ok(self.headers.check(signed)?)
    }

    pub async fn header(&self, height: u64) -> Result<CheckedHeader, ReadError> {
        self.check_at(
            self.ask(Call::Header {
                block: Some(height),
            })
            .await?,
            height,
        )
    }

    /// The account as of the returned header, or `None` if it is proved absent.
    pub async fn account(
        &self,
        account: AccountId,
    ) -> Result<(CheckedHeader, Option<AccountLeaf>), ReadError> {
        let floor = self.highest_seen.load(Relaxed);
        let AccountAnswer { tip, proof, .. } = self.ask(Call::Account(account)).await?;
        let tip = self.check_tip(tip, floor)?;
        let leaf = proof.check(&tip, &account)?;
        Ok((tip, leaf))
    }

    /// Like [`account`](Self::account), with every transaction that was committed before the call.
    pub async fn current_account(
        &self,
        account: AccountId,
    ) -> Result<(CheckedHeader, Option<AccountLeaf>), ReadError> {
        let began = Instant::now();
        loop {
            let (floor, waited) = (self.highest_seen.load(Relaxed), began.elapsed());
            let answer: AccountAnswer = self.ask(Call::Account(account)).await?;
            if answer.age() <= waited {
                let tip = self.check_tip(answer.tip, floor)?;
                let leaf = answer.proof.check(&tip, &account)?;
                return Ok((tip, leaf));
            }
            let wait = answer.age().max(waited + tally_timing::HICCUP);
            sleep_until(began + wait).await;
        }
    }

    /// The height at which the note was spent, or `None` if it is proved unspent.
    pub async fn nullifier(
        &self,
        nullifier: Nullifier,
    ) -> Result<(CheckedHeader, Option<u64>), ReadError> {
        let floor = self.highest_seen.load(Relaxed);
        let NullifiersAnswer { tip, proofs } = self.ask(Call::Nullifiers(vec![nullifier])).await?;
        let tip = self.check_tip(tip, floor)?;
        let proof = proofs.first().ok_or(ProofError("it is missing"))?;
        let spent_at = proof.check(self.headers.genesis(), &tip, &nullifier)?;
        Ok((tip, spent_at))
    }

    /// A whole block, with its header and body checked but not its batch proofs.
    pub async fn block(&self, height: u64) -> Result<Block, ReadError> {
        let network = self.headers.genesis().network();
        let mut entries = Vec::new();
        loop {
            let from_entry = entries.len() as u32;
            let page: BlockPage = self
                .ask(Call::Block {
                    block: height,
                    from_entry,
                })
                .await?;
            let header = self.check_at(page.header, height)?;
            let last_page = page.entries.is_empty()
                || entries.len() + page.entries.len() >= page.entry_count as usize;
            for wire in page.entries {
                entries.push(JudgedEntry {
                    entry: Entry::decode(&network, wire.entry)?,
                    committed: wire.accepted.into(),
                });
            }
            if last_page {
                let block = Block {
                    signed: header.signed().clone(),
                    entries,
                };
                block.check_body()?;
                return Ok(block);
            }
        }
    }

    /// Repeats the call while it is refused for a passing cause, for up to 10 s. The answer is
    /// not checked.
    pub async fn ask<T: TryFrom<Answer, Error = Refusal>>(&self, call: Call) -> Result<T, Refusal> {
        let deadline = Instant::now() + RETRY_FOR;
        loop {
            match self
                .client
                .ask(call.clone().at_least(self.highest_seen.load(Relaxed)))
                .await
            {
                Err(refusal)
                    if refusal.cause().is_temporary()
                        && Instant::now() + refusal.retry_after() < deadline =>
                {
                    sleep(refusal.retry_after()).await;
                }
                result => return result,
            }
        }
    }

    fn check_tip(&self, signed: SignedHeader, floor: u64) -> Result<CheckedHeader, ReadError> {
        let height = signed.header.height.max(floor);
        self.check_at(signed, height)
    }

    fn check_at(&self, signed: SignedHeader, height: u64) -> Result<CheckedHeader, ReadError> {
        let header = self.headers.check(signed)?;
        if header.height != height {
            return Err(ReadError::WrongBlock);
        }
        self.highest_seen.fetch_max(height, Relaxed);
        Ok(header)
    }
}
