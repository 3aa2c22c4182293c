//! What an audit found.

use std::fmt;

use serde::Serialize;

use crate::HeldBack;

/// Violations past this many are counted but not described.
const MAX_FINDINGS: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// The last block that was audited.
    pub height: u64,
    pub batches: u64,
    pub transactions: u64,
    /// Copies of transactions that were ordered but not accepted.
    pub rejected: u64,
    /// Those of them that were rejected only for a reservation, which no block shows.
    pub held_back: HeldBack,
    pub accounts: u64,
    pub notes_made: u64,
    pub notes_spent: u64,
    pub funded: u64,
    pub minted: u128,
    pub redeemed: u128,
    /// What the last header says is in circulation.
    pub supply: u64,
    /// The blocks that record a restore which lost committed blocks.
    pub restores: Vec<u64>,
    /// Each revocation, charter, control and permit that counted, after its block.
    pub orders: Vec<(u64, String)>,
    /// Each transaction that release 0.5.0 let past a reinstated control, after its block. No later
    /// release can take those back, so they fail no audit.
    pub let_through: Vec<(u64, String)>,
    pub violations: Violations,
    /// The first few violations, in words.
    pub findings: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Violations {
    pub notes_spent_twice: u64,
    /// Transactions that did not build on their account's current state.
    pub broken_chains: u64,
    /// Transactions that were late, of another version, or whose reference is not in the chain.
    pub stale_committed: u64,
    /// Transactions proved or folded by a key that was revoked by then.
    pub revoked_committed: u64,
    /// Transactions that a freeze, the ceiling or the lack of a permit should have stopped.
    pub forbidden_committed: u64,
    pub wrong_supplies: u64,
    /// Block proofs, batch proofs and directives that do not hold.
    pub bad_proofs: u64,
    /// Blocks whose header or verdicts are not what the rules give. The replay ends at the first.
    pub wrong_blocks: u64,
}

impl Violations {
    pub fn total(&self) -> u64 {
        self.notes_spent_twice
            + self.broken_chains
            + self.stale_committed
            + self.revoked_committed
            + self.forbidden_committed
            + self.wrong_supplies
            + self.bad_proofs
            + self.wrong_blocks
    }
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violations.total() == 0
    }

    /// Records a violation in the block at `self.height`.
    pub(crate) fn flag(&mut self, kind: fn(&mut Violations) -> &mut u64, what: fmt::Arguments) {
        *kind(&mut self.violations) += 1;
        if self.findings.len() < MAX_FINDINGS {
            self.findings.push(format!("block {}: {what}", self.height));
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (height, batches) = (self.height, self.batches);
        writeln!(f, "blocks        0 to {height}, with {batches} batches")?;
        let (good, bad) = (self.transactions, self.rejected);
        writeln!(f, "transactions  {good} committed, {bad} rejected")?;
        if self.held_back.rejections > 0 {
            let HeldBack {
                rejections,
                lost_to_a_rival: lost,
                committed_later: later,
            } = self.held_back;
            writeln!(
                f,
                "held back     {rejections} of those by reservations: {lost} lost to a rival, {later} committed later"
            )?;
        }
        writeln!(f, "accounts      {}", self.accounts)?;
        let (made, spent) = (self.notes_made, self.notes_spent);
        writeln!(f, "notes         {made} made, {spent} spent")?;
        writeln!(
            f,
            "supply        {} ({} funded, {} minted, {} redeemed)",
            self.supply, self.funded, self.minted, self.redeemed
        )?;
        for height in &self.restores {
            writeln!(
                f,
                "restored      from a backup before block {height}, losing what came after it"
            )?;
        }
        for (height, order) in &self.orders {
            writeln!(f, "ordered       in block {height}: {order}")?;
        }
        for (height, what) in &self.let_through {
            writeln!(
                f,
                "WARNING       in block {height}: {what}, which release 0.5.0 did not stop"
            )?;
        }
        write!(f, "violations    {}", self.violations.total())?;
        self.findings
            .iter()
            .try_for_each(|finding| write!(f, "\n  {finding}"))
    }
}
