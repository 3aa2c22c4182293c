//! Random chains, with checkpoints and restarts at random points, against the naive model.

use std::collections::{BTreeSet, HashMap};

use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;
use tally_ledger::{Checkpoint, Checkpoints, Ledger, Outlook, View};
use tally_protocol::testing::{transaction, version_1_transaction};
use tally_protocol::{
    AccountId, Close, Directive, Entry, Hash, IntentFields, IntentId, NeverReason, Nullifier, Pace,
    PublicKey, Supply, Transaction,
};

use crate::model::Model;
use crate::support::{Chain, account, funded, notes, scatter};

struct Run {
    rng: StdRng,
    chain: Chain,
    model: Model,
    accounts: u64,
    /// Keys share this many leading bytes, so that the trees have long one-sided stretches.
    shared_bytes: usize,
    /// Of the present batch. One whose deadlines are all far off is judged before its close.
    lifetimes_ms: &'static [u64],
    sent: Vec<Transaction>,
    committed_at: HashMap<IntentId, u64>,
    doomed: BTreeSet<IntentId>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let accounts = *[2, 20, 300].choose(&mut rng).unwrap();
        let chain = Chain::of_version(
            rng.random_range(1..=2),
            accounts / 2,
            *[7, 150, 2000].choose(&mut rng).unwrap(),
        );
        Self {
            model: Model::new(chain.network.genesis.clone(), &funded(accounts / 2)),
            shared_bytes: *[0, 0, 1, 9, 30].choose(&mut rng).unwrap(),
            rng,
            chain,
            accounts,
            lifetimes_ms: &[],
            sent: Vec::new(),
            committed_at: HashMap::new(),
            doomed: BTreeSet::new(),
        }
    }

    fn account(&mut self) -> AccountId {
        match self.rng.random_range(0..10) {
            0 => self.chain.network.keyring().issuer_account(),
            1 => AccountId(self.crowded_key(self.accounts).0),
            _ => account(self.rng.random_range(0..self.accounts)),
        }
    }

    fn crowded_key(&mut self, choices: u64) -> Hash {
        let mut key = scatter(self.rng.random_range(0..choices));
        key.0[..self.shared_bytes].fill(0xa5);
        key
    }

    fn nullifier(&mut self) -> Nullifier {
        let eras = self.model.eras.len() as u32;
        let era = match self.rng.random_range(0..100) {
            0 => eras,
            1..50 => 0,
            _ => self.rng.random_range(0..eras),
        };
        let choices = if self.rng.random_bool(0.03) {
            30
        } else {
            1 << 30
        };
        Nullifier {
            era,
            digest: self.crowded_key(choices),
        }
    }

    fn transaction(&mut self, version: u8) -> Transaction {
        let recent = &self.sent[self.sent.len().saturating_sub(40)..];
        let earlier = recent.choose(&mut self.rng).cloned();
        let earlier = earlier.filter(|earlier| earlier.intent.version() == version);
        let (payer, most) = (
            self.account(),
            *[2, 2, 2, 12].choose(&mut self.rng).unwrap(),
        );
        let spent: BTreeSet<_> = (0..self.rng.random_range(0..=most))
            .map(|_| self.nullifier())
            .collect();
        let tip = self.chain.view().height();
        let age = *[0, 0, 0, 0, 1, 3, 59, 60].choose(&mut self.rng).unwrap();
        let mut reference = self.model.headers[tip.saturating_sub(age) as usize].clone();
        let now = self
            .chain
            .view()
            .genesis()
            .clock_at(self.chain.view().header());
        let mut fields = IntentFields {
            deadline: now + self.lifetimes_ms.choose(&mut self.rng).unwrap(),
            new_commitment: scatter(self.rng.random_range(0..4)),
            nullifiers: spent.into_iter().collect(),
            outputs: notes(self.rng.random_range(0..3)),
            ..self.chain.next(payer)
        };
        let amount = *[1, 25, u64::MAX / 2].choose(&mut self.rng).unwrap();
        match (self.rng.random_range(0..24), earlier) {
            (0..2, Some(earlier)) => return earlier,
            (
                2..5,
                Some(Transaction {
                    intent: earlier, ..
                }),
            ) => {
                (fields.account, fields.nonce) = (earlier.account(), earlier.nonce() + 1);
                fields.old_commitment = earlier.new_commitment();
            }
            (5, _) => fields.old_commitment = scatter(self.rng.random_range(0..4)),
            (6, _) => fields.nonce = self.rng.random_range(0..fields.nonce + 2),
            (7, _) => reference.parent = scatter(0),
            (8..10, _) => fields.supply = Supply::Mint(amount),
            (10, _) => fields.supply = Supply::Redeem(amount),
            _ => {}
        }
        let lifetime = *[1, 4, 60, 60, 60].choose(&mut self.rng).unwrap();
        let made = match version {
            1 => version_1_transaction(&reference.network, &fields, &reference, lifetime),
            _ => transaction(self.chain.intent(&fields), &reference),
        };
        self.sent.push_mut(made).clone()
    }

    fn entry(&mut self) -> Entry {
        let signers: Vec<_> = (30..38).map(|seed| PublicKey([seed; 32])).collect();
        let gateway = *signers.choose(&mut self.rng).unwrap();
        if self.rng.random_bool(0.01) {
            return self.chain.directive(Directive::Revoke(gateway));
        }
        let (height, mut version) = (
            self.chain.view().height() + 4,
            self.chain.view().next_version(),
        );
        if version == 2 && self.rng.random_bool(0.05) {
            return self.chain.opening();
        }
        if self.rng.random_bool(0.03) {
            return self
                .chain
                .directive(Directive::Upgrade { version: 2, height });
        }
        if self.rng.random_bool(0.1) {
            version = 3 - version;
        }
        self.lifetimes_ms = match self.rng.random_range(0..3) {
            0 => &[0, 2, 5, 9000, 9000, 9000],
            1 => &[0, 300, 9000, 9000],
            _ => &[9000],
        };
        let count = *[0, 1, 5, 5, 20, 150].choose(&mut self.rng).unwrap();
        let proved = |_| {
            (
                self.transaction(version),
                *signers.choose(&mut self.rng).unwrap(),
            )
        };
        let proved: Vec<_> = (0..count).map(proved).collect();
        self.chain.batch_by(gateway, &proved)
    }

    /// Nothing that the ledger is told beforehand may change a block, be it true or not.
    fn prepare(&mut self, entries: &[Entry]) {
        for count in 1..=entries.len() {
            let told = match self.rng.random_range(0..12) {
                0 => &entries[count / 2..count],
                1 => &[&entries[..count], &[self.entry()]].concat(),
                2..5 => continue,
                _ => &entries[..count],
            };
            self.chain.ledger.prepare(told).unwrap();
        }
    }

    fn block(&mut self) {
        let entries: Vec<_> = (0..self.rng.random_range(0..4))
            .map(|_| self.entry())
            .collect();
        self.prepare(&entries);
        let (time_ms, elapsed_ms) = (
            self.chain.view().header().time_ms,
            *[1, 2, 3, 1, 2, 3, 400].choose(&mut self.rng).unwrap(),
        );
        let pace = Some(Pace {
            elapsed_ms,
            interval_ms: 125,
        });
        let applied = self
            .chain
            .ledger
            .apply(&entries, &Close { time_ms, pace })
            .unwrap();
        let verdicts: Vec<_> = applied
            .verdicts
            .iter()
            .flatten()
            .map(Result::is_ok)
            .collect();
        assert_eq!(verdicts, self.model.apply(&entries, elapsed_ms));
        assert_eq!(applied.links, self.model.links);
        assert_eq!(
            self.chain.view().header(),
            self.model.headers.last().unwrap()
        );
        let intents = entries.iter().flat_map(Entry::intents).zip(verdicts);
        for (intent, _) in intents.filter(|(_, accepted)| *accepted) {
            assert!(
                !self.doomed.contains(&intent.id()),
                "a 'never' was taken back"
            );
            let earlier = self
                .committed_at
                .insert(intent.id(), self.chain.view().height());
            assert_eq!(earlier, None, "a transaction committed twice");
        }
    }

    fn check_outlooks(&mut self) {
        let recent = self.sent.iter().rev().take(40);
        for Transaction { intent, .. } in self.sent.sample(&mut self.rng, 20).chain(recent) {
            let outlook = self.chain.view().outlook(intent).unwrap();
            match (self.committed_at.get(&intent.id()), outlook) {
                (Some(height), Outlook::NonceUsed { blocks }) => assert!(blocks.contains(height)),
                (Some(height), Outlook::NoncePassed { latest }) => {
                    assert!(*height <= latest.height)
                }
                (Some(_), outlook) => panic!("a committed transaction's outlook is {outlook:?}"),
                (None, Outlook::Possible) => {
                    assert!(!self.doomed.contains(&intent.id()));
                    let (tip, window) = (self.chain.view().header(), intent.version_1_window());
                    assert!(window.is_none_or(|(_, expiry)| tip.height < expiry));
                    assert!(tip.clock_ms < intent.deadline());
                }
                (None, Outlook::Never(NeverReason::NoteSpent(note))) => {
                    assert!(self.model.eras[note.era as usize].contains_key(&note.digest.0));
                    self.doomed.insert(intent.id());
                }
                (None, _) => _ = self.doomed.insert(intent.id()),
            }
        }
    }

    fn check_proofs(&mut self, view: &View, model: &Model) {
        for _ in 0..10 {
            let id = self.account();
            let expected = model.accounts.get(&id.0).copied();
            assert_eq!(view.account(&id), expected);
            assert_eq!(
                view.account_proof(&id).check(view.header(), &id),
                Ok(expected)
            );

            let prefix = *id.0.first_chunk().unwrap();
            let first = model.accounts.iter().find(|(id, _)| id[..16] == prefix);
            let first = first.map(|(id, leaf)| (AccountId(*id), *leaf));
            assert_eq!(view.accounts_by_prefix(&[prefix]), [first]);

            let listed = view.accounts_from(id).map(|(id, leaf)| (id.0, leaf));
            assert!(listed.eq(model.accounts.range(id.0..).map(|(id, leaf)| (*id, *leaf))));

            let sent = self
                .sent
                .choose(&mut self.rng)
                .and_then(|sent| sent.intent.nullifiers().next());
            let note = sent.unwrap_or_else(|| self.nullifier());
            let era = model.eras.get(note.era as usize);
            let expected = era.and_then(|era| era.get(&note.digest.0)).copied();
            assert_eq!(view.spent_at(&note).unwrap(), expected);
            let proof = view.nullifier_proof(&note).unwrap();
            assert_eq!(
                proof.check(view.genesis(), view.header(), &note),
                Ok(expected)
            );
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn verdicts_roots_proofs_and_outlooks_match_the_naive_model(seed in any::<u64>()) {
        let mut run = Run::new(seed);
        let dir = tempfile::tempdir().unwrap();
        let resident_eras = run.rng.random_range(0..3);
        let late_claim_bytes = *[2_000, 50_000, u64::MAX].choose(&mut run.rng).unwrap();
        let open = || {
            let checkpoints = Checkpoints::open(dir.path()).unwrap();
            checkpoints.with_resident_eras(resident_eras).with_late_claim_bytes(late_claim_bytes)
        };
        let mut checkpoints = open();
        let mut frozen = (run.chain.view().clone(), run.model.clone());
        let mut written: Vec<Checkpoint> = Vec::new();
        for _ in 0..70 {
            run.block();
            run.check_outlooks();
            run.check_proofs(&run.chain.view().clone(), &run.model.clone());
            run.check_proofs(&frozen.0, &frozen.1);
            // Blocks go on between freezing a view, saving it and adopting the result.
            match run.rng.random_range(0..14) {
                0..3 => frozen = (run.chain.view().clone(), run.model.clone()),
                3..5 => written.push(checkpoints.write(&frozen.0, Vec::new()).unwrap()),
                5..8 => {
                    if let Some(checkpoint) = written.choose(&mut run.rng) {
                        run.chain.ledger.adopt(checkpoint).unwrap();
                    }
                }
                8 => {
                    checkpoints.prune().unwrap();
                    written.drain(..written.len().saturating_sub(1));
                }
                9 if run.rng.random_bool(0.4) => {
                    frozen = (run.chain.view().clone(), run.model.clone());
                    checkpoints.write(&frozen.0, Vec::new()).unwrap();
                    written.clear();
                    checkpoints = open();
                    checkpoints.prune().unwrap();
                    let genesis = run.chain.network.genesis.clone();
                    run.chain.ledger =
                        Ledger::from_checkpoint(genesis, checkpoints.latest().unwrap()).unwrap();
                }
                _ => {}
            }
        }
    }
}
