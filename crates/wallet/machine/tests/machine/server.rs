//! One honest server, with the plainest answer to each call.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use tally_api::{
    AccountAnswer, Answer, BlockPathAnswer, Call, Cause, CommittedTransaction, LostRace, NotesPage,
    NullifiersAnswer, Refusal, Request, Response, TransactionsPage,
};
use tally_kernel::{SealingSecret, Witness, execute};
use tally_ledger::Outlook;
use tally_protocol::{
    AccountId, BlockPath, FIRST_VERSION, Intent, IntentId, ListTree, NeverReason, NotePath,
    Outcome, Receipt, Reference, SignedHeader, Tag, Transaction, VERSION, testing::TestNetwork,
};

use crate::chain::{Block, Chain};

impl Chain {
    /// What a server does once, when a call arrives.
    pub fn receive(&mut self, call: &Call) {
        match call {
            Call::Submit {
                intent, reference, ..
            } => {
                let (intent, reference) = (self.decode(intent), *reference);
                self.queue.push(Transaction { intent, reference });
            }
            Call::Prove {
                intent,
                sealed_witness,
                anchor_height,
                ..
            } => {
                let (intent, witness) = self.open(intent, sealed_witness);
                assert_eq!(witness.anchor_height(), *anchor_height);
                if witness
                    .anchor
                    .iter()
                    .all(|it| self.holds(Reference::of(it)))
                {
                    let path = anchor_height.map_or(Vec::new(), |it| self.block_path(it).path);
                    let executed = execute(
                        self.genesis(),
                        &self.keyring().keys(),
                        &self.rulebook,
                        &intent,
                        &witness,
                        self.tip(),
                        &path,
                    );
                    if executed.is_err() && self.rulebook.serial > 1 {
                        return self.refused.push(intent);
                    }
                    executed.expect("the kernel accepts it");
                    self.held.push(intent);
                }
            }
            _ => {}
        }
    }

    /// `None` while the call waits. It has waited for `waited` so far.
    pub fn reply(&self, request: &Request, waited: Duration) -> Option<Result<Response, Refusal>> {
        let height = self.tip().height;
        let refuse = |cause| Some(Err(Refusal::new(cause, "no")));
        match &request.call {
            _ if request.min_height > height => refuse(Cause::Behind),
            Call::Header { block: Some(block) } if *block > height => refuse(Cause::Behind),
            Call::NotePaths(at) if at.iter().any(|at| *at >= self.notes.len() as u64) => {
                refuse(Cause::NotFound)
            }
            Call::Prove { .. } if self.ledger.view().next_version() < VERSION => {
                refuse(Cause::Unavailable)
            }
            Call::Submit {
                intent, reference, ..
            } if (reference.expiry() <= height || !self.holds(*reference))
                && self.decided(&self.decode(intent)).is_none() =>
            {
                refuse(Cause::StaleReference)
            }
            Call::Prove {
                intent,
                sealed_witness,
                ..
            } if self
                .open(intent, sealed_witness)
                .1
                .anchor
                .is_some_and(|it| !self.holds(Reference::of(&it))) =>
            {
                refuse(Cause::BadWitness)
            }
            Call::Prove { intent, .. }
                if !self.refused.is_empty() && self.refused.contains(&self.decode(intent)) =>
            {
                refuse(Cause::BadWitness)
            }
            Call::BlockPath { block } if *block > height => refuse(Cause::Behind),
            call => self.answer_after(call, waited).map(Ok),
        }
    }

    pub fn answer(&self, call: &Call) -> Option<Response> {
        self.answer_after(call, Duration::ZERO)
    }

    pub fn signed_tip(&self) -> SignedHeader {
        self.blocks.last().unwrap().signed.clone()
    }

    fn answer_after(&self, call: &Call, waited: Duration) -> Option<Response> {
        let (view, tip) = (self.ledger.view(), self.signed_tip());
        let is_over = |wait_ms: &u32| waited.as_millis() >= (*wait_ms).into();
        let answer = match call {
            Call::Genesis => Answer::Genesis(
                self.keyring()
                    .with_rules(self.rulebook.clone(), self.least_release),
            ),
            Call::Header { block } => {
                Answer::Header(block.map_or(tip, |it| self.blocks[it as usize].signed.clone()))
            }
            Call::BlockPath { block } => Answer::BlockPath(BlockPathAnswer {
                tip,
                path: self.block_path(*block),
            }),
            Call::Account(id) => Answer::Account(AccountAnswer {
                tip,
                proof: view.account_proof(id),
                control: tally_api::AccountControl::Free,
                age_ms: Some(0),
                rulebook: Some(self.rulebook.serial),
            }),
            Call::Nullifiers(asked) => {
                let proofs = asked
                    .iter()
                    .map(|it| view.nullifier_proof(it).unwrap())
                    .collect();
                Answer::Nullifiers(NullifiersAnswer { tip, proofs })
            }
            Call::Notes {
                tag,
                from_position,
                limit,
                wait_ms,
            } => {
                let page = self.mailbox(*tag, *from_position, self.page_size.min(*limit as usize));
                Answer::Notes(Some(page).filter(|page| is_over(wait_ms) || !page.notes.is_empty())?)
            }
            Call::NotePaths(positions) => Answer::Notes(self.page(positions)),
            Call::Transactions {
                account,
                block,
                from_nonce,
            } => Answer::Transactions(self.history(*account, *block, *from_nonce)),
            Call::Prove { intent, .. } | Call::Submit { intent, .. } => {
                Answer::Outcome(self.outcome(&self.decode(intent), self.pool_wait.is_some())?)
            }
            Call::Outcome { intent, wait_ms } => {
                Answer::Outcome(self.outcome(&self.decode(intent), is_over(wait_ms))?)
            }
            other => panic!("no wallet asks {other:?}"),
        };
        let full_pool = self.full_pool.filter(|_| matches!(call, Call::Account(_)));
        Some(Response {
            height: self.tip().height,
            lost_races: self.lost_races_with(call, &answer),
            defer: full_pool.unwrap_or(self.defer),
            pool_is_full: full_pool.is_some(),
            answer,
        })
    }

    /// Notes an intent that has lost its nonce, and gives those of its account with a receipt.
    fn lost_races_with(&self, call: &Call, answer: &Answer) -> Vec<LostRace> {
        let (Call::Prove { intent, .. }
        | Call::Submit { intent, .. }
        | Call::Outcome { intent, .. }) = call
        else {
            return Vec::new();
        };
        let (intent, mut lost) = (self.decode(intent), self.lost_races.borrow_mut());
        let clock_ms = self.tip().clock_ms;
        lost.retain(|(at_ms, _)| at_ms + 10_000 > clock_ms);
        if let Answer::Outcome(Outcome::Never {
            reason: NeverReason::NonceTaken,
            ..
        }) = answer
        {
            lost.push((clock_ms, intent.clone()));
        }
        let is_receipt = matches!(answer, Answer::Outcome(Outcome::Committed(_)));
        let own = lost
            .iter()
            .filter(|(_, it)| is_receipt && it.account() == intent.account());
        own.flat_map(|(_, it)| LostRace::of(it)).collect()
    }

    fn holds(&self, block: Reference) -> bool {
        let own = self.blocks.get(block.height as usize);
        own.is_some_and(|it| Reference::of(&it.signed.header) == block)
    }

    fn open(&self, intent: &Bytes, sealed_witness: &[u8]) -> (Intent, Witness) {
        let (intent, pool) = (
            self.decode(intent),
            SealingSecret::new(&TestNetwork::POOL_SECRET),
        );
        let witness = Witness::open(&pool, intent.id(), sealed_witness).unwrap();
        (intent, witness)
    }

    fn decode(&self, intent: &Bytes) -> Intent {
        Intent::decode(&self.genesis().network(), intent.clone()).unwrap()
    }

    fn outcome(&self, intent: &Intent, must_answer: bool) -> Option<Outcome> {
        let tip = Box::new(self.signed_tip());
        self.decided(intent).or_else(|| match self.pool_wait {
            _ if self.queue.iter().any(|it| it.intent == *intent) => None,
            _ if !self.held.contains(intent) => Some(Outcome::Pending { tip }),
            wait => wait.filter(|_| must_answer).map(|wait| Outcome::Accepted {
                expected_wait_ms: wait.as_millis() as u32,
                tip,
            }),
        })
    }

    fn decided(&self, intent: &Intent) -> Option<Outcome> {
        let reason = match self.ledger.view().outlook(intent).unwrap() {
            Outlook::Possible => return None,
            Outlook::Never(reason) => reason,
            Outlook::NonceUsed { .. } | Outlook::NoncePassed { .. } => NeverReason::NonceTaken,
        };
        let tip = Box::new(self.signed_tip());
        Some(match self.find(intent.id()) {
            Some((block, index)) => Outcome::Committed(block.listed(index).receipt.into()),
            None => Outcome::Never { reason, tip },
        })
    }

    fn find(&self, id: IntentId) -> Option<(&Block, usize)> {
        let mut blocks = self.blocks.iter().rev();
        blocks.find_map(|block| Some((block, block.intents.iter().position(|it| it.id() == id)?)))
    }

    /// Follows the links back from `block` while whole blocks fit. Version 1 blocks have none.
    fn history(&self, account: AccountId, block: u64, from_nonce: u64) -> TransactionsPage {
        let own = |block: u64| {
            let intents = self
                .blocks
                .get(block as usize)
                .map_or(&[][..], |it| &it.intents);
            let is_own = |at: &usize| {
                intents[*at].account() == account && intents[*at].nonce() >= from_nonce
            };
            (0..intents.len())
                .filter(is_own)
                .map(|at| (block as usize, at))
                .collect::<Vec<_>>()
        };
        let link = |page: &[(usize, usize)]| {
            let (block, index) = page
                .first()
                .map(|(block, index)| (&self.blocks[*block], *index))?;
            Some(block.links[index])
                .filter(|it| *it > 0 && block.signed.header.version > FIRST_VERSION)
        };
        let mut page = own(block);
        let more = page.len() > self.page_size;
        page.truncate(self.page_size);
        while let Some(earlier) = link(&page).filter(|it| *it < page[0].0 as u64).map(own)
            && (1..=self.page_size - page.len()).contains(&earlier.len())
        {
            page.splice(..0, earlier);
        }
        TransactionsPage {
            transactions: page
                .iter()
                .map(|(block, at)| self.blocks[*block].listed(*at))
                .collect(),
            more,
            earlier_block: link(&page),
        }
    }

    fn block_path(&self, height: u64) -> BlockPath {
        let (_, earlier) = self.blocks.split_last().unwrap();
        let later = &self.blocks[1..];
        let chain = || ListTree::new(later.iter().map(|it| it.signed.header.parent).collect());
        let path = ((height as usize) < earlier.len()).then(|| chain().path(height as usize));
        BlockPath {
            header: self.blocks[height as usize].signed.header.clone(),
            path: path.unwrap_or_default(),
        }
    }

    fn mailbox(&self, tag: Tag, from: u64, limit: usize) -> NotesPage {
        let end = self.notes.len() as u64;
        let mut tagged = (from..end).filter(|at| self.notes[*at as usize].tag == tag);
        let page = self.page(&tagged.by_ref().take(limit).collect::<Vec<_>>());
        let next = tagged.next();
        NotesPage {
            next_position: next.unwrap_or(end),
            more: next.is_some(),
            ..page
        }
    }

    fn page(&self, positions: &[u64]) -> NotesPage {
        let notes: Vec<_> = positions
            .iter()
            .map(|at| self.notes[*at as usize].clone())
            .collect();
        let heights: BTreeSet<_> = notes.iter().map(|it| it.path.height).collect();
        NotesPage {
            tip: self.signed_tip(),
            notes,
            blocks: heights.into_iter().map(|it| self.block_path(it)).collect(),
            next_position: 0,
            more: false,
        }
    }
}

impl Block {
    pub fn note_path(&self, index: usize) -> NotePath {
        NotePath {
            height: self.signed.header.height,
            index: index as u32,
            path: self.notes.path(index),
        }
    }

    fn listed(&self, index: usize) -> CommittedTransaction {
        let intent = &self.intents[index];
        let notes_before = self.intents[..index]
            .iter()
            .map(|it| it.outputs().len())
            .sum();
        CommittedTransaction {
            intent: intent.bytes().clone(),
            receipt: Receipt {
                block: self.signed.clone(),
                index: index as u32,
                path: self.transactions.path(index),
            },
            first_note: intent
                .outputs()
                .next()
                .map(|_| self.note_path(notes_before)),
        }
    }
}
