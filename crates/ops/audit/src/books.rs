//! The promises, checked against what each block says it accepted. No tree is involved.

use std::collections::VecDeque;
use std::io;

use tally_protocol::{
    AccountId, Block, Entry, FIRST_VERSION, Hash, Header, Intent, Keyring, LIFETIME_BLOCKS,
    PublicKey, Reference, Supply,
};

use crate::Report;
use crate::accounts::Accounts;
use crate::directives::Directives;
use crate::spent::Spent;

pub(crate) struct Books {
    keyring: Keyring,
    issuer: AccountId,
    accounts: Accounts,
    spent: Spent,
    directives: Directives,
    /// The heights and hashes of the blocks that a transaction may refer to, newest first.
    recent: VecDeque<(u64, Hash)>,
    parent: Header,
    pub report: Report,
}

impl Books {
    /// The first block to be entered is the one after `header`.
    pub fn new(keyring: &Keyring, accounts: Accounts, header: &Header) -> Self {
        let supply = header.supply;
        Self {
            keyring: keyring.clone(),
            issuer: Directives::new(keyring).issuer(keyring),
            spent: Spent::default(),
            directives: Directives::new(keyring),
            recent: [(header.height, header.hash())].into(),
            parent: header.clone(),
            report: Report {
                height: header.height,
                accounts: accounts.count(),
                supply,
                funded: supply,
                ..Report::default()
            },
            accounts,
        }
    }

    pub fn enter(&mut self, block: &Block) -> io::Result<()> {
        let header = &block.signed.header;
        self.report.height = header.height;
        let mut supply = Some(self.report.supply);
        for judged in &block.entries {
            let batch = match &judged.entry {
                Entry::Batch(batch) => batch,
                Entry::Directive(signed) => {
                    let orders = self.directives.obey(&self.keyring, signed, header.height);
                    (self.report.orders).extend(orders.into_iter().map(|it| (header.height, it)));
                    self.issuer = self.directives.issuer(&self.keyring);
                    continue;
                }
                Entry::Close(_) | Entry::Orders(_) => continue,
            };
            self.report.batches += 1;
            for (index, intent) in batch.intents().iter().enumerate() {
                if judged.is_accepted(index) {
                    self.check_time(header, intent, batch.window_of(index));
                    supply = supply.and_then(|supply| intent.supply().apply_to(supply));
                    self.transaction(intent, [batch.gateway(), batch.prover_of(index)], supply)?;
                } else {
                    self.report.rejected += 1;
                }
            }
        }
        if supply != Some(header.supply) {
            let what = format_args!("its supply of {} does not add up", header.supply);
            self.report.flag(|it| &mut it.wrong_supplies, what);
        }
        if header.version < self.parent.version
            || header.version != FIRST_VERSION && header.clock_ms <= self.parent.clock_ms
        {
            let what = format_args!("its version or its clock has gone back");
            self.report.flag(|it| &mut it.wrong_blocks, what);
        }
        let (in_force, attestations) = (&self.directives.charter, &block.signed.attestations);
        // Before any charter, the check of the header has said all there is to say.
        if in_force.serial > 0
            && self
                .keyring
                .keys()
                .quorum(in_force, header.height, attestations)
                .is_none()
        {
            let what = format_args!("its proof rests on a key that had been removed");
            self.report.flag(|it| &mut it.bad_proofs, what);
        }
        if header.restored_ms != self.parent.restored_ms {
            self.report.restores.push(header.height);
        }
        self.parent = header.clone();
        self.report.supply = header.supply;
        self.report.accounts = self.accounts.count();
        self.recent.truncate(LIFETIME_BLOCKS as usize - 1);
        self.recent.push_front((header.height, header.hash()));
        Ok(())
    }

    fn check_time(&mut self, header: &Header, intent: &Intent, window: (Reference, u64)) {
        let (reference, expiry) = window;
        let why = if intent.version() != header.version {
            "is of another version than its block"
        } else if header.clock_ms > intent.deadline() {
            "is past its deadline"
        } else if header.height > expiry
            || !self.recent.contains(&(reference.height, reference.hash))
        {
            "has expired, or refers to a block of another chain"
        } else {
            return;
        };
        let id = intent.id();
        (self.report).flag(|it| &mut it.stale_committed, format_args!("{id} {why}"));
    }

    fn transaction(
        &mut self,
        intent: &Intent,
        keys: [&PublicKey; 2],
        supply: Option<u64>,
    ) -> io::Result<()> {
        let (report, id) = (&mut self.report, intent.id());
        report.transactions += 1;
        report.notes_made += intent.outputs().len() as u64;
        report.notes_spent += intent.nullifiers().len() as u64;

        if keys.iter().any(|key| !self.directives.register.admits(key)) {
            report.flag(
                |it| &mut it.revoked_committed,
                format_args!("{id} rests on a revoked key, or one that is not registered"),
            );
        }
        let accounts = &mut self.accounts;
        let new = accounts.state(intent.nonce(), &intent.new_commitment());
        let old = accounts.replace(&intent.account(), new);
        let follows = |nonce| old == accounts.state(nonce, &intent.old_commitment());
        if !intent.nonce().checked_sub(1).is_some_and(follows) {
            let what = format_args!("{id} does not follow the state of {}", intent.account());
            report.flag(|it| &mut it.broken_chains, what);
        }
        let opens = old == accounts.unopened && intent.account() != self.issuer;
        if let Some(why) = self.directives.forbids(intent, supply, opens) {
            match self.directives.register.applies_controls() {
                true => report.flag(|it| &mut it.forbidden_committed, format_args!("{id} {why}")),
                false => report
                    .let_through
                    .push((report.height, format!("{id} {why}"))),
            }
        }
        for nullifier in intent.nullifiers() {
            if !self.spent.insert(&nullifier)? {
                let what = format_args!("{id} spends {nullifier} again");
                report.flag(|it| &mut it.notes_spent_twice, what);
            }
        }
        match intent.supply() {
            Supply::Unchanged => return Ok(()),
            Supply::Mint(amount) => report.minted += u128::from(amount),
            Supply::Redeem(amount) => report.redeemed += u128::from(amount),
        }
        if intent.account() != self.issuer {
            let what = format_args!("{id} mints or redeems, and is not the issuer's");
            report.flag(|it| &mut it.wrong_supplies, what);
        }
        Ok(())
    }
}
