//! The notary: a log in an object store, outside the snapshots of the replicas' machines.
//!
//! Disks that were rolled back together cannot tell. The notary can, since it holds:
//!
//! | Object | Written | Kept |
//! |---|---|---|
//! | `chains/NUMBER` | At the first start, and by each resume | For good |
//! | `chains/retired-PLACE` | When a replica has gone on to a notary elsewhere | Until it is adopted again |
//! | `chains/4294967295` | With that, so that a snapshot with release 0.5.0 refuses it too | As long, and not in a copy |
//! | `chains/used-PLACE-REPLICA` | By each replica that serves, and copied along in a move | Until it has retired that place |
//! | `chains/floor-CHAIN-HEIGHT` | Twice an hour, to say where a listing of the tips may begin | The newest |
//! | `starts/REPLICA` | Before the first start, by each replica | For good |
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
const STARTS: &str = "starts";
const FLOOR: &str = "floor-";
const USED: &str = "used-";
/// The number of an empty claim. Release 0.5.0 knows no retirement, but takes this for the newest
/// claim, and damaged, so none of its starts believes the place.
const BAR: u32 = u32::MAX;
/// A bucket that keeps versions walks past every deleted name in a listing. So the floor rises in
/// steps of this many blocks, which is half an hour.
const FLOOR_STEP: u64 = 1 << 14;
/// A reader still finds one of those that it has listed, several seconds later.
const KEPT_TIPS: usize = 7;
const LONGEST_NAME: usize = 128;
pub(crate) const EMPTY: &str = "it is empty. Mount it, or copy its objects there. If they are lost \
    for good, `tally backup adopt-store` makes them anew while the replicas serve";
pub const RETIRED: &str = "the notary has moved from there. Give this replica the node.toml that \
    names the new place. If it is moving back, restart the others there too, one at a time, and \
    then run `tally backup adopt-store`";

/// What the notary needs of an object store. Any call may block, and a write that fails may have
/// been carried out.
pub trait Objects {
    /// Does nothing if the name is taken.
    fn create(&self, name: &str, bytes: Vec<u8>) -> io::Result<()>;
    fn get(&self, name: &str) -> io::Result<Option<Vec<u8>>>;
    /// The last part of each name, in any order. It may leave out those that are not `after` that.
    fn list(&self, folder: &str, after: Option<&str>) -> io::Result<Vec<String>>;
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

    /// The chain, and the step of the floor, that such a name is in.
    fn step_of(name: &str) -> Option<(&str, u64)> {
        let (chain, height) = name.split_once('-')?;
        Some((chain, height.parse::<u64>().ok()? / FLOOR_STEP))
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

    pub(crate) fn or_later(self, other: Option<Self>) -> Self {
        (other.filter(|it| it.progress() > self.progress())).unwrap_or(self)
    }

    /// It is greater for a later one.
    pub fn progress(&self) -> impl Ord + use<> {
        (self.chain, self.tip.map(|tip| (tip.chain, tip.height)))
    }
}

/// What a replica finds there.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    /// It has no tip if all of those are damaged.
    pub head: Head,
    /// It still takes writes, from the replicas that have yet to move.
    pub is_retired: bool,
    /// Some replica has [signed in](Notary::sign_in), here or where the objects were copied from.
    pub has_users: bool,
}

struct Claims {
    count: u64,
    /// `None` if it is damaged.
    last: Option<u64>,
    is_retired: bool,
    /// The names of tips that had later ones when they were deleted, newest first.
    floors: Vec<String>,
    is_barred: bool,
    /// Each place by its id, with a replica that has used it.
    uses: Vec<(String, u32)>,
}

impl Claims {
    fn visit(&self, head: Head) -> Visit {
        Visit {
            head,
            is_retired: self.is_retired,
            has_users: !self.uses.is_empty(),
        }
    }

    /// Those that replica `me` answers for: its own, and those of a place that no member has used.
    /// Members may know one place by different names, so none retires another's.
    fn uses_of(&self, me: u32, members: u32) -> impl Iterator<Item = &(String, u32)> {
        let is_abandoned = move |place: &str| self.users(place) & members == 0;
        (self.uses.iter()).filter(move |(place, user)| *user == me || is_abandoned(place))
    }

    /// As a field of bits.
    fn users(&self, place: &str) -> u32 {
        let uses = self.uses.iter().filter(|it| it.0 == place);
        uses.fold(0, |all, it| all | 1u32.unbounded_shl(it.1))
    }
}

#[derive(Clone)]
pub struct Notary<S>(pub S);

impl<S: Objects> Notary<S> {
    /// `None` if it knows nothing of the network. It fails for a retired place.
    pub fn head(&self) -> io::Result<Option<Head>> {
        match self.look()? {
            Some(found) if found.is_retired => Err(io::Error::other(RETIRED)),
            found => Ok(found.map(|it| it.head)),
        }
    }

    /// It writes nothing, and takes four calls however old the network is.
    pub fn look(&self) -> io::Result<Option<Visit>> {
        let Some(claims) = self.claims()? else {
            return Ok(None);
        };
        let claimed = claims.last.ok_or_else(|| damaged("its newest chain"))?;
        let tips = self.tips(&claims)?;
        let head = self.head_of(claims.count, claimed, &tips)?;
        match head.tip.is_some() || tips.is_empty() {
            true => Ok(Some(claims.visit(head))),
            false => Err(damaged("every tip")),
        }
    }

    /// Before a network's first start, replica `me` leaves its mark, and finds those of the `others`.
    pub fn meet(&self, me: u32, mut others: impl Iterator<Item = u32>) -> io::Result<()> {
        self.0.create(&format!("{STARTS}/{me}"), encode(&()))?;
        let marks = self.0.list(STARTS, None)?;
        match others.find(|it| !marks.contains(&it.to_string())) {
            None => Ok(()),
            Some(other) => Err(io::Error::other(format!(
                "it lacks the mark of replica-{other}, so the two do not share it. Mount the shared \
                 store on every replica's machine"
            ))),
        }
    }

    /// Founds it for a network's first start, unless another replica just has.
    pub fn begin(&self) -> io::Result<Option<Head>> {
        if !self.0.list(REGISTER, None)?.is_empty() {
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

    /// Replica `me`, one of the `members`, notes that it uses this place. A move copies the note, so a
    /// replica that has lost its disk on the way still learns which place it has left.
    /// It gives the places that the replica is to retire, or `None` if this one is retired: to a replica
    /// with outdated settings, the former is the one in use.
    pub fn sign_in(&self, me: u32, members: u32) -> io::Result<Option<Vec<String>>> {
        let (here, claims) = (id_of(self.0.location()), self.founded_claims()?);
        if !claims.uses.contains(&(here.clone(), me)) {
            (self.0).create(&use_name(&here, me), encode(&self.0.location()))?;
        }
        if claims.is_retired {
            return Ok(None);
        }
        if claims.is_barred {
            self.0.delete(&claim_name(BAR.into()))?;
        }
        let mut former = Vec::new();
        for (place, user) in claims.uses_of(me, members).filter(|it| it.0 != here) {
            former.extend(self.read::<String>(&use_name(place, *user))?);
        }
        Ok(Some(former))
    }

    /// Takes back the notes that would have replica `me` retire `place`.
    pub fn sign_out(&self, me: u32, members: u32, place: &str) -> io::Result<()> {
        let (claims, place) = (self.founded_claims()?, id_of(place));
        (claims.uses_of(me, members).filter(|it| it.0 == place))
            .try_for_each(|(_, user)| self.0.delete(&use_name(&place, *user)))
    }

    /// No start believes this place from now on. A copy of its objects elsewhere is not affected.
    /// It fails for an empty place, which may be a mount point.
    pub fn retire(&self) -> io::Result<()> {
        (self.claims()?).ok_or_else(|| io::Error::other("it is empty, or not mounted"))?;
        let name = format!("{CHAINS}/{}", self.retirement());
        self.0.create(&name, encode(&()))?;
        self.0.create(&claim_name(BAR.into()), Vec::new())?;
        self.read_sound(&name)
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
                let head = self.head_of(claims.count, claimed, &self.tips(&claims)?)?;
                return Ok(claims.visit(head));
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
        let claims = self.founded_claims()?;
        let names = self.tips(&claims)?;
        let old = names.get(KEPT_TIPS..).unwrap_or_default();
        let Some(floor) = old.first().filter(|_| names.contains(&own.name())) else {
            return Ok(());
        };
        (old.iter().rev()).try_for_each(|it| self.0.delete(&format!("{TIPS}/{it}")))?;
        if claims.floors.first().and_then(|it| Tip::step_of(it)) >= Tip::step_of(floor) {
            return Ok(());
        }
        let name = |floor| format!("{CHAINS}/{FLOOR}{floor}");
        self.0.create(&name(floor), encode(&()))?;
        (claims.floors.iter()).try_for_each(|it| self.0.delete(&name(it)))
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
        let names = self.newest_first(REGISTER, None)?.into_iter().rev();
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
        let names = self.newest_first(CHAINS, None)?;
        let numbers = names.iter().filter_map(|it| it.parse::<u32>().ok());
        let Some(last) = numbers.clone().filter(|it| *it != BAR).max() else {
            return Ok(None);
        };
        let claimed = self.read(&claim_name(last.into()))?;
        // If it has just been unmounted, to mend that claim would found the mount point.
        if claimed.is_none() && !self.0.list(CHAINS, None)?.contains(&format!("{last:010}")) {
            return Ok(None);
        }
        let uses = names.iter().filter_map(|name| {
            let (place, user) = name.strip_prefix(USED)?.split_once('-')?;
            Some((place.to_owned(), user.parse().ok()?))
        });
        let floors = names.iter().filter_map(|it| it.strip_prefix(FLOOR));
        Ok(Some(Claims {
            floors: floors.map(str::to_owned).collect(),
            count: u64::from(last) + 1,
            last: claimed,
            is_retired: names.contains(&self.retirement()),
            is_barred: numbers.max() == Some(BAR),
            uses: uses.collect(),
        }))
    }

    /// It names the place, since a move copies it along with all the other objects.
    fn retirement(&self) -> String {
        format!("retired-{}", id_of(self.0.location()))
    }

    /// A damaged tip counts as never written.
    fn head_of(&self, claims: u64, claimed: u64, tips: &[String]) -> io::Result<Head> {
        let read = |name| self.read::<Tip>(&format!("{TIPS}/{name}")).transpose();
        let tip = tips.iter().find_map(read).transpose()?;
        let chain = claimed.max(tip.map_or(0, |it| it.chain));
        Ok(Head { claims, chain, tip })
    }

    /// Newest first. A floor with none above it has outlived its tips.
    fn tips(&self, claims: &Claims) -> io::Result<Vec<String>> {
        let floor = claims.floors.first().map(String::as_str);
        match self.newest_first(TIPS, floor)? {
            none if none.is_empty() && floor.is_some() => self.newest_first(TIPS, None),
            tips => Ok(tips),
        }
    }

    fn newest_first(&self, folder: &str, after: Option<&str>) -> io::Result<Vec<String>> {
        let mut names = self.0.list(folder, after)?;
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

fn id_of(place: &str) -> String {
    format!("{:08x}", crc32fast::hash(place.as_bytes()))
}

fn use_name(place: &str, replica: u32) -> String {
    format!("{CHAINS}/{USED}{place}-{replica}")
}

fn claim_name(number: u64) -> String {
    format!("{CHAINS}/{number:010}")
}

fn damaged(what: &str) -> io::Error {
    io::Error::other(format!("{what} is damaged"))
}
