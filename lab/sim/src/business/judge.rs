//! Holds each committed transaction against the manual's promises, with none of the kernel's code.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tally_kernel::{Actor, InputNote, Note, SignedIntent, Witness};
use tally_protocol::{AccountId, ChainTime, Supply};

use super::{
    BALANCE_CAP, BOARDS_ROLE, Business, CLERKS_LIMIT, CLERKS_ROLE, DAILY_CAP, RECOVERY_DELAY, SHOP,
    TILLS_ROLE,
};
use crate::network::Node;
use crate::setting::{ACCOUNTS, FUNDED, ISSUER, OPENING_BALANCE};
use crate::world::World;

/// What one account has done so far. A run is all in one day.
#[derive(Default)]
struct Books {
    balance: u64,
    sent_while_ruled: u64,
    sent_by_the_clerk: u64,
    refunded: BTreeSet<u64>,
    recovery_began: Option<ChainTime>,
}

struct Committed<'a> {
    signed: &'a SignedIntent,
    height: u64,
    clock: ChainTime,
    /// What it was, for the run's counts.
    kinds: Vec<&'static str>,
}

pub(super) fn position_of(witness: &Witness, input: &InputNote) -> Option<u64> {
    let block = witness
        .blocks
        .iter()
        .find(|it| it.header.height == input.path.height)?;
    Some(block.header.first_position + u64::from(input.path.index))
}

impl Committed<'_> {
    fn made(&self) -> impl Iterator<Item = &Note> {
        self.signed.witness.outputs.iter().map(|it| &it.note)
    }

    /// What the account keeps of an input, and whether that is income.
    fn kept(&mut self, input: &InputNote) -> Result<(u64, bool)> {
        let (note, now_ms) = (&input.note, self.clock.measured_ms());
        let is_payee = note.recipient == self.signed.intent.account();
        let Some(hold) = note.hold() else {
            return Ok((note.amount, is_payee && note.change_of().is_none()));
        };
        let position = position_of(&self.signed.witness, input);
        let change = self.made().find(|it| it.change_of() == position).cloned();
        let payer = note.return_address.context("a hold has no payer")?.account;
        ensure!(
            change.iter().all(|it| it.recipient == payer),
            "change went to a stranger"
        );
        let rest = change.as_ref().map_or(0, |it| it.amount);
        let kept = note.amount.checked_sub(rest).context("a hold has grown")?;
        if is_payee {
            ensure!(change.is_some(), "a capture did not tell the payer");
            ensure!(
                now_ms < hold.expires_ms,
                "a hold was captured after its expiry"
            );
            ensure!(
                kept == 0 || hold.opens_ms <= now_ms,
                "a period was charged early"
            );
        } else {
            let is_over = hold.expires_ms <= now_ms;
            ensure!(
                is_over || hold.is_cancellable,
                "a firm hold was taken back early"
            );
        }
        self.kinds.push(match (is_payee, kept, change) {
            (true, 0, _) => "holds released",
            (true, ..) if hold.is_cancellable => "mandates charged",
            (true, ..) => "holds captured",
            (false, _, Some(_)) => "mandates cancelled",
            (false, _, None) => "holds taken back after their expiry",
        });
        Ok((kept, is_payee))
    }

    fn check_money(
        &mut self,
        books: &mut Books,
        business: &Business,
        is_bound: bool,
    ) -> Result<()> {
        let SignedIntent { intent, witness } = self.signed;
        let (mut taken, mut fee, mut has_income) = (0, 0, false);
        let (is_ruled, sent) = (witness.ruled.is_some(), self.sent());
        for input in &witness.inputs {
            let (kept, is_income) = self.kept(input)?;
            taken += kept;
            has_income |= is_income && kept > 0;
            if is_income && is_bound && is_ruled {
                fee += (kept * u64::from(business.basis_points)).div_ceil(10_000);
            }
        }
        if let Supply::Mint(amount) = intent.supply() {
            taken += amount;
        }
        books.balance = (books.balance + taken)
            .checked_sub(sent + fee)
            .context("an overdraft")?;
        ensure!(
            witness.new.balance == books.balance,
            "P8: a balance or a fee is wrong"
        );
        books.sent_while_ruled += sent * u64::from(is_ruled);
        let has_moved = sent > 0 || has_income;
        ensure!(
            is_ruled || !is_bound || !has_moved || intent.nonce() <= 2,
            "a plain account shirks fees"
        );
        if is_bound && business.capped.contains(&self.height) {
            let counted = sent.max(books.sent_while_ruled);
            ensure!(
                sent == 0 || counted <= DAILY_CAP,
                "the daily cap was passed"
            );
            ensure!(
                !has_income || books.balance <= BALANCE_CAP,
                "the balance cap was passed"
            );
        }
        self.kinds.extend((fee > 0).then_some("fees charged"));
        Ok(())
    }

    fn sent(&self) -> u64 {
        let paid = self.made().filter(|it| it.change_of().is_none());
        let paid: u64 = paid.map(|it| it.amount).sum();
        match self.signed.intent.supply() {
            Supply::Redeem(amount) => paid + amount,
            _ => paid,
        }
    }

    fn check_role(&mut self, books: &mut Books, is_shop: bool, is_theft: bool) -> Result<()> {
        let (Some(ruled), sent) = (&self.signed.witness.ruled, self.sent()) else {
            return Ok(());
        };
        let role = match ruled.actor {
            Actor::Member { role, .. } | Actor::Vetoer { role, .. } => role,
            Actor::Owner => 0,
            Actor::Claimant { .. } => {
                books.recovery_began = Some(self.clock);
                self.kinds.push("recoveries started");
                return Ok(());
            }
            Actor::Heir => {
                let began = books
                    .recovery_began
                    .take()
                    .context("a recovery beat its veto")?;
                ensure!(
                    self.clock.measured_since(began) >= RECOVERY_DELAY,
                    "a recovery was early"
                );
                self.kinds.push("accounts inherited");
                return Ok(());
            }
        };
        self.kinds
            .extend(is_theft.then_some("thefts within a role"));
        ensure!(
            role == 0 || ruled.policy.is_none(),
            "a lesser role set the policy"
        );
        ensure!(
            role == 0 || ruled.upgrade.is_none(),
            "a lesser role moved the account"
        );
        self.kinds
            .extend(ruled.upgrade.map(|_| "accounts moved to version 2"));
        match role {
            0 => {
                ensure!(!is_theft, "a thief governed");
                for sale in &ruled.refunded {
                    ensure!(
                        books.refunded.insert(sale.position),
                        "a sale was refunded twice"
                    );
                    self.kinds.push("refunds by the owner");
                }
                // A rotation sets a policy too, and in version 1 each one starts the roles' counts again.
                if ruled.policy.is_some() && !ruled.leaves_version_2() {
                    books.sent_by_the_clerk = 0;
                }
                self.kinds
                    .extend(books.recovery_began.take().map(|_| "recoveries vetoed"));
            }
            _ if sent == 0 => {}
            CLERKS_ROLE if is_shop => {
                books.sent_by_the_clerk += sent;
                ensure!(
                    books.sent_by_the_clerk <= CLERKS_LIMIT,
                    "the clerk passed its limit"
                );
            }
            TILLS_ROLE if is_shop && !is_theft => {
                let sale = ruled.refunds.first().context("the till paid")?;
                ensure!(sent <= sale.note.amount, "the till refunded too much");
                ensure!(
                    books.refunded.insert(sale.position),
                    "a sale was refunded twice"
                );
                self.kinds.push("refunds by the till");
            }
            BOARDS_ROLE if is_shop && !is_theft => self.kinds.push("payments with approvals"),
            _ => anyhow::bail!("role {role} paid without the right to"),
        }
        Ok(())
    }
}

impl World {
    pub(super) fn judge(&mut self) -> Result<()> {
        let business = self.business.as_ref().expect("it was opened");
        let id = |account: usize| self.setting.keys[account].account();
        let committed = business.places.iter().filter_map(|(id, place)| {
            let height = self.oracle.height_of(*id)?;
            Some(Committed {
                signed: &business.built[*place],
                clock: self.oracle.block(height).signed.header.clock(),
                kinds: Vec::new(),
                height,
            })
        });
        let mut committed = Vec::from_iter(committed);
        committed.sort_by_key(|it| (it.signed.intent.account(), it.signed.intent.nonce()));
        let mut all: BTreeMap<AccountId, Books> = BTreeMap::new();
        let forgers = business.forgers.iter();
        let forgers = Vec::from_iter(forgers.map(|it| it.funded_account(&self.setting)));
        for account in FUNDED.map(id).chain(forgers.iter().copied()) {
            all.entry(account).or_default().balance = OPENING_BALANCE;
        }
        for it in &mut committed {
            let intent = &it.signed.intent;
            let (account, is_theft) = (intent.account(), business.thefts.contains(&intent.id()));
            let books = all.entry(account).or_default();
            let is_bound = account != id(ISSUER) && it.height >= business.capped.start;
            (it.check_money(books, business, is_bound))
                .and_then(|()| it.check_role(books, account == id(SHOP), is_theft))
                .with_context(|| format!("nonce {} in block {}", intent.nonce(), it.height))?;
            let is_forged = forgers.contains(&account) && it.signed.witness.ruled.is_some();
            it.kinds
                .extend(is_forged.then_some("transactions under made-up rules"));
            it.kinds
                .iter()
                .for_each(|kind| self.net.note(Node::Gateway(0), kind));
        }

        for (index, it) in self.devices.iter().enumerate() {
            let balance = all.get(&id(it.account)).map_or(0, |it| it.balance);
            ensure!(
                it.wallet.balance() == balance,
                "device {index} has another balance than its books"
            );
        }
        let wallets = self.devices[..ACCOUNTS].iter().map(|it| &it.wallet);
        let worth = wallets.map(|it| it.balance() + it.rules().map_or(0, |it| it.owed()));
        let worth = worth.chain(business.forgers.iter().map(|it| self.worth_of(it)));
        let (held, supply) = (worth.sum::<u64>(), self.oracle.report().supply);
        ensure!(
            held == supply,
            "P8: balances and owed fees come to {held}, and the supply is {supply}"
        );
        Ok(())
    }
}
