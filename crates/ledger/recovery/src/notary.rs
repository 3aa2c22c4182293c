//! The notary: a log in an object store, outside the snapshots of the replicas' machines.
//!
//! Disks that were rolled back together cannot tell. The notary can, since it holds:
//!
//! | Object | Written | Kept |
//! |---|---|---|
//! | `chains/NUMBER` | At the first start, and by each resume | For good |
//! | `chains/retired-PLACE` | When a replica has gone on to a notary elsewhere | Until it is adopted again |
//! | `tips/CHAIN-HEIGHT` | Every second | The newest few |
//! | `register/NAME` | For each of the authority's orders | For good |
//!
//! Every object is created only if it is absent, and never changes. So a write that arrives late, or
//! twice, takes nothing back.
//!
//! Its first claim founds it, and only a network's first start or its operator writes that. A place
//! without one, such as a bare mount point, takes no other object, so it never passes for the notary.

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
pub(crate) const EMPTY: &str = "it is empty. Mount it, or copy its objects there. If they are lost \
    for good, `tally backup adopt-store` makes them anew while the replicas serve";
pub const RETIRED: &str = "the notary has moved from there. Give this replica the node.toml that \
    names the new place. If it has moved back, run `tally backup adopt-store` while the replicas serve";

/// What the notary needs of an object store. Any call may block, and a write that fails may have
/// been carried out.
pub trait Objects {
    /// Does nothing if the name is taken.
    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()>;
    fn get(&self, name: &str) -> io::Result<Option<Vec<u8>>>;
    /// The last part of each name, in any order.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;
    fn delete(&self, name: &str) -> io::Result<()>;
    /// As the settings give it.
    fn location(&self) -> &str;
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

impl Tip {
    fn name(&self) -> String {
        format!("{:020}-{:020}", self.chain, self.height)
    }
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
    /// Whether it holds more than its founding.
    pub fn shows_a_run(&self) -> bool {
        self.chain > 0 || self.tip.is_some()
    }

    /// It is greater for a later one.
    pub fn progress(&self) -> impl Ord + use<> {
        (self.chain, self.tip.map(|tip| (tip.chain, tip.height)))
    }
}

/// What a replica that serves finds there.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    /// It has no tip if all of those are damaged.
    pub head: Head,
    /// It still takes writes, from the replicas that have yet to move.
    pub is_retired: bool,
}

struct Claims {
    count: u64,
    /// `None` if it is damaged.
    last: Option<u64>,
    is_retired: bool,
}

#[derive(Clone)]
pub struct Notary<S>(pub S);

impl<S: Objects> Notary<S> {
    /// `None` if it knows nothing of the network. It takes four calls, however old the network is.
    pub fn head(&self) -> io::Result<Option<Head>> {
        let Some(claims) = self.claims()? else {
            return Ok(None);
        };
        if claims.is_retired {
            return Err(io::Error::other(RETIRED));
        }
        let claimed = claims.last.ok_or_else(|| damaged("its newest chain"))?;
        let tips = self.newest_first(TIPS)?;
        let head = self.head_of(claims.count, claimed, &tips)?;
        match head.tip.is_some() || tips.is_empty() {
            true => Ok(Some(head)),
            false => Err(damaged("every tip")),
        }
    }

    /// Founds it for a network's first start, unless another replica just has.
    pub fn begin(&self) -> io::Result<Option<Head>> {
        if !self.0.list(REGISTER)?.is_empty() {
            return Err(io::Error::other("it holds the orders of an earlier start"));
        }
        self.claim(0, 0)?;
        self.head()
    }

    /// On the operator's word, makes this place the notary of a network that is on `chain`.
    pub fn adopt(&self, chain: u64) -> io::Result<()> {
        if self.claims()?.is_none() {
            self.claim(0, chain)?;
        }
        self.0.delete(&format!("{CHAINS}/{}", self.retirement()))
    }

    /// No start believes this place from now on. A copy of its objects elsewhere is not affected.
    pub fn retire(&self) -> io::Result<()> {
        match self.claims()? {
            Some(_) => (self.0).create(&format!("{CHAINS}/{}", self.retirement()), encode(&())),
            None => Ok(()),
        }
    }

    /// Makes `chain` the next after `claims` others. Of several rivals, only one is told `true`.
    pub fn claim(&self, claims: u64, chain: u64) -> io::Result<bool> {
        self.0.create(&claim_name(claims), encode(&chain))?;
        Ok(self.read(&claim_name(claims))? == Some(chain))
    }

    /// For a replica that serves `chain`. It claims that if the notary lacks it, as after a forced
    /// resume. The head's chain is later if this one has been given up.
    pub fn visit(&self, chain: u64) -> io::Result<Visit> {
        loop {
            let claims = self.founded_claims()?;
            if let Some(claimed) = claims.last.filter(|it| *it >= chain) {
                return Ok(Visit {
                    head: self.head_of(claims.count, claimed, &self.newest_first(TIPS)?)?,
                    is_retired: claims.is_retired,
                });
            }
            self.claim(claims.count, chain)?;
            // Another replica may have been first, but a store that keeps nothing must end the loop.
            self.read_sound::<u64>(&claim_name(claims.count))?;
        }
    }

    /// Whether this is still the place that had `tip`. Another must be visited before it is written to.
    pub fn has_tip(&self, tip: &Tip) -> io::Result<bool> {
        let held = self.read::<Tip>(&format!("{TIPS}/{}", tip.name()))?;
        Ok(held.is_some_and(|it| it.hash == tip.hash))
    }

    /// Writes it, and reads it back.
    pub fn add_tip(&self, tip: &Tip) -> io::Result<()> {
        (self.0).create(&format!("{TIPS}/{}", tip.name()), encode(tip))?;
        match self.has_tip(tip)? {
            true => Ok(()),
            false => Err(io::Error::other(
                "a tip did not read back as it was written",
            )),
        }
    }

    /// Deletes the old tips, if `own` is among those that it finds.
    pub fn prune(&self, own: &Tip) -> io::Result<()> {
        let names = self.newest_first(TIPS)?;
        if !names.contains(&own.name()) {
            return Ok(());
        }
        (names.iter().skip(KEPT_TIPS)).try_for_each(|it| self.0.delete(&format!("{TIPS}/{it}")))
    }

    /// Stores an order unless a sound one has its name, and returns what the name holds.
    pub fn notarize(&self, name: &str, order: &[u8]) -> io::Result<Vec<u8>> {
        let is_allowed = |it: u8| matches!(it, b'0'..=b'9' | b'a'..=b'z' | b'-');
        if !(1..=LONGEST_NAME).contains(&name.len()) || !name.bytes().all(is_allowed) {
            let why = format!("{name:?} cannot name an order");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
        }
        self.founded_claims()?;
        let name = format!("{REGISTER}/{name}");
        self.0.create(&name, encode(&order))?;
        if let Some(held) = self.read(&name)? {
            return Ok(held);
        }
        self.0.delete(&name)?;
        self.0.create(&name, encode(&order))?;
        self.read_sound(&name)
    }

    /// The names of the orders, from `from` on, in order.
    pub fn orders(&self, from: &str) -> io::Result<Vec<String>> {
        self.founded_claims()?;
        let names = self.newest_first(REGISTER)?.into_iter().rev();
        Ok(names.filter(|it| **it >= *from).collect())
    }

    /// `None` if it is missing or damaged.
    pub fn order(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.read(&format!("{REGISTER}/{name}"))
    }

    fn founded_claims(&self) -> io::Result<Claims> {
        self.claims()?.ok_or_else(|| io::Error::other(EMPTY))
    }

    fn claims(&self) -> io::Result<Option<Claims>> {
        let names = self.0.list(CHAINS)?;
        let Some(last) = names.iter().filter_map(|it| it.parse::<u32>().ok()).max() else {
            return Ok(None);
        };
        Ok(Some(Claims {
            count: u64::from(last) + 1,
            last: self.read(&claim_name(last.into()))?,
            is_retired: names.contains(&self.retirement()),
        }))
    }

    /// It names the place, since a move copies it along with all the other objects.
    fn retirement(&self) -> String {
        format!(
            "retired-{:08x}",
            crc32fast::hash(self.0.location().as_bytes())
        )
    }

    /// A damaged tip counts as never written.
    fn head_of(&self, claims: u64, claimed: u64, tips: &[String]) -> io::Result<Head> {
        let read = |name| self.read::<Tip>(&format!("{TIPS}/{name}")).transpose();
        let tip = tips.iter().find_map(read).transpose()?;
        let chain = claimed.max(tip.map_or(0, |it| it.chain));
        Ok(Head { claims, chain, tip })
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
