//! The notary: a log in an object store, outside the snapshots of the replicas' machines.
//!
//! Disks that were rolled back together cannot tell. The notary can, since it holds:
//!
//! | Object | Written | Kept |
//! |---|---|---|
//! | `chains/NUMBER` | At the first start, and by each resume | For good |
//! | `tips/CHAIN-HEIGHT` | Every second | The newest few |
//! | `register/NAME` | For each of the authority's orders | For good |
//!
//! Every object is created only if it is absent, and never changes. So a write that arrives late, or
//! twice, takes nothing back.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Term,
    checked::{decode, encode},
};

const CHAINS: &str = "chains";
const TIPS: &str = "tips";
const REGISTER: &str = "register";
/// A reader still finds one of those that it has listed, several seconds later.
const KEPT_TIPS: usize = 8;
const LONGEST_NAME: usize = 128;

/// What the notary needs of an object store. Any call may block, and a write that fails may have
/// been carried out.
pub trait Objects {
    /// Does nothing if the name is taken.
    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()>;
    fn get(&self, name: &str) -> io::Result<Option<Vec<u8>>>;
    /// The last part of each name, in any order.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;
    fn delete(&self, name: &str) -> io::Result<()>;
    /// Fails if something else is known to stand in the store's place, such as a bare mount point.
    fn check_identity(&self) -> io::Result<()>;
}

/// A block that was served, and was committed in the term that closed it. So every log of that
/// history holds it, if it ends at that term and index or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    pub chain: u64,
    pub height: u64,
    pub hash: [u8; 32],
    /// The chain clock.
    pub clock_ms: u64,
    /// The term and index of its close.
    pub position: (u64, u64),
    /// That term up to this block, unless the writer has missed its start.
    pub term: Option<Term>,
}

/// How far the network has come, by the notary's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// How many chains have been claimed.
    pub claims: u64,
    /// The newest of them.
    pub chain: u64,
    /// The newest. It is of an earlier chain until the last has served a block.
    pub tip: Option<Tip>,
}

impl Head {
    /// It is greater for a later one.
    pub fn progress(&self) -> impl Ord + use<> {
        (self.chain, self.tip.map(|tip| (tip.chain, tip.height)))
    }
}

#[derive(Clone)]
pub struct Notary<S>(pub S);

impl<S: Objects> Notary<S> {
    /// `None` if it knows nothing of the network. It takes four calls, however old the network is.
    pub fn head(&self) -> io::Result<Option<Head>> {
        let Some((claims, claimed)) = self.last_claim()? else {
            return Ok(None);
        };
        let claimed = claimed.ok_or_else(|| damaged("its newest chain"))?;
        let tip = self.newest_tip()?;
        let chain = claimed.max(tip.map_or(0, |it| it.chain));
        Ok(Some(Head { claims, chain, tip }))
    }

    /// Makes `chain` the next after `claims` others. Of several rivals, only one is told `true`.
    pub fn claim(&self, claims: u64, chain: u64) -> io::Result<bool> {
        self.0.create(&claim_name(claims), encode(&chain))?;
        Ok(self.read(&claim_name(claims))? == Some(chain))
    }

    /// For a replica that serves `chain`: claims it if the notary lacks it, as at the first start,
    /// and deletes old tips. Returns the newest chain, which is later if this one has been given up.
    pub fn maintain(&self, chain: u64) -> io::Result<u64> {
        let newest = loop {
            match self.last_claim()?.unwrap_or_default() {
                (_, Some(claimed)) if claimed >= chain => break claimed,
                (claims, _) if self.claim(claims, chain)? => break chain,
                // Another replica was first, unless the store gives back nothing as it was written.
                (claims, _) => _ = self.read_sound::<u64>(&claim_name(claims))?,
            }
        };
        for name in self.newest_first(TIPS)?.iter().skip(KEPT_TIPS) {
            self.0.delete(&format!("{TIPS}/{name}"))?;
        }
        Ok(newest)
    }

    pub fn add_tip(&self, tip: &Tip) -> io::Result<()> {
        let name = format!("{TIPS}/{:020}-{:020}", tip.chain, tip.height);
        self.0.create(&name, encode(tip))
    }

    /// Stores an order unless its name is taken, and returns what the name holds.
    pub fn notarize(&self, name: &str, order: &[u8]) -> io::Result<Vec<u8>> {
        let is_allowed = |it: u8| matches!(it, b'0'..=b'9' | b'a'..=b'z' | b'-');
        if !(1..=LONGEST_NAME).contains(&name.len()) || !name.bytes().all(is_allowed) {
            let why = format!("{name:?} cannot name an order");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
        }
        self.0.check_identity()?;
        let name = format!("{REGISTER}/{name}");
        self.0.create(&name, encode(&order))?;
        self.read_sound(&name)
    }

    /// Whether an order has this name. It takes one call, however many there are.
    pub fn holds(&self, name: &str) -> io::Result<bool> {
        Ok(self
            .read::<Vec<u8>>(&format!("{REGISTER}/{name}"))?
            .is_some())
    }

    /// The orders whose names are `from` or later, by name. Each is read as it is taken.
    pub fn notarized(
        &self,
        from: &str,
    ) -> io::Result<impl Iterator<Item = io::Result<(String, Vec<u8>)>>> {
        self.0.check_identity()?;
        let names = self.newest_first(REGISTER)?.into_iter().rev();
        let read = |name| {
            let order = self.read_sound(&format!("{REGISTER}/{name}"))?;
            Ok((name, order))
        };
        Ok(names.filter(move |it| **it >= *from).map(read))
    }

    /// How many there are, and the chain of the last unless that is damaged.
    fn last_claim(&self) -> io::Result<Option<(u64, Option<u64>)>> {
        let names = self.0.list(CHAINS)?;
        match names.iter().filter_map(|it| it.parse::<u32>().ok()).max() {
            Some(last) => {
                let last = u64::from(last);
                Ok(Some((last + 1, self.read(&claim_name(last))?)))
            }
            None => self.0.check_identity().map(|()| None),
        }
    }

    /// A damaged one counts as never written.
    fn newest_tip(&self) -> io::Result<Option<Tip>> {
        let names = self.newest_first(TIPS)?;
        for name in &names {
            if let Some(tip) = self.read(&format!("{TIPS}/{name}"))? {
                return Ok(Some(tip));
            }
        }
        match names.is_empty() {
            true => Ok(None),
            false => Err(damaged("every tip")),
        }
    }

    fn newest_first(&self, folder: &str) -> io::Result<Vec<String>> {
        let mut names = self.0.list(folder)?;
        names.sort_unstable_by(|a, b| b.cmp(a));
        Ok(names)
    }

    /// `None` if it is missing or damaged.
    fn read<T: BorshDeserialize>(&self, name: &str) -> io::Result<Option<T>> {
        Ok(self.0.get(name)?.and_then(|bytes| decode(&bytes)))
    }

    fn read_sound<T: BorshDeserialize>(&self, name: &str) -> io::Result<T> {
        self.read(name)?.ok_or_else(|| damaged(name))
    }
}

fn claim_name(number: u64) -> String {
    format!("{CHAINS}/{number:010}")
}

fn damaged(what: &str) -> io::Error {
    io::Error::other(format!("{what} is damaged"))
}
