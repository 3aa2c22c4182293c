//! The addresses that are to be told of notes, by their mailboxes. An account that has rotated its key has several.
//!
//! **An address counts while it is listed, and for an hour after that.** The last change that names it says
//! whether it is listed, and with no such change the file does.

use std::collections::{BTreeMap, VecDeque};

use rayon::prelude::*;
use tally_kernel::Address;
use tally_protocol::{AccountId, SealingKey, Tag};

/// A file that is being written looks like a short list, and a needless push does no harm.
const KEPT_UNLISTED_S: u32 = 3600;
/// Each is filled by one thread. Their trees grow a node at a time, so no change holds up a notice.
const SHARDS: usize = 64;

/// The mailbox, and then the address without its network.
type Place = (u64, [u8; 32], [u8; 32], [u8; 8]);

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Mention {
    InFile,
    Added,
    Removed,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    is_in_file: bool,
    /// The file is being read again, and has not named it yet.
    is_doubted: bool,
    last_change: Option<Mention>,
    /// In seconds of this run.
    unlisted_at: u32,
}

impl Standing {
    fn is_listed(&self) -> bool {
        self.last_change
            .map_or(self.is_in_file, |it| it == Mention::Added)
    }

    fn counts(&self, now_s: u32) -> bool {
        self.is_listed() || now_s < self.unlisted_at + KEPT_UNLISTED_S
    }
}

#[derive(Default)]
struct Shard {
    addresses: BTreeMap<Place, Standing>,
    /// When each was unlisted, oldest first.
    unlisted: VecDeque<(u32, Place)>,
}

impl Shard {
    fn take(&mut self, place: Place, mention: Mention, now_s: u32) {
        let standing = self.addresses.entry(place).or_default();
        match mention {
            Mention::InFile => (standing.is_in_file, standing.is_doubted) = (true, false),
            Mention::Added => standing.last_change = Some(mention),
            Mention::Removed => {
                (standing.last_change, standing.unlisted_at) = (Some(mention), now_s);
                self.unlisted.push_back((now_s, place));
            }
        }
    }

    /// One that the file still names stays, so that its removal outlasts a new reading.
    fn forget_unlisted(&mut self, now_s: u32) {
        while let Some((_, place)) = self
            .unlisted
            .pop_front_if(|it| it.0 + KEPT_UNLISTED_S <= now_s)
        {
            if (self.addresses.get(&place)).is_some_and(|it| !it.counts(now_s) && !it.is_in_file) {
                self.addresses.remove(&place);
            }
        }
    }
}

pub struct Mailboxes {
    network: [u8; 4],
    shards: Vec<Shard>,
}

fn number_of(mailbox: Tag) -> u64 {
    u64::from_le_bytes(mailbox.0)
}

impl Mailboxes {
    pub fn new(network: [u8; 4]) -> Self {
        let shards = Vec::from_iter((0..SHARDS).map(|_| Shard::default()));
        Self { network, shards }
    }

    /// In their order.
    pub fn take(&mut self, mentions: &[(Address, Mention)], now_s: u32) {
        let place = |(it, _): &(Address, _)| {
            (
                number_of(it.mailbox()),
                it.account.0,
                it.sealing_key.0,
                it.tag.0,
            )
        };
        let places: Vec<Place> = mentions.par_iter().with_min_len(256).map(place).collect();
        let mut parts = vec![Vec::new(); SHARDS];
        for (place, (_, mention)) in places.iter().zip(mentions) {
            parts[place.0 as usize % SHARDS].push((place, *mention));
        }
        let least = if mentions.len() < 1024 { SHARDS } else { 1 };
        (self.shards.par_iter_mut().zip(parts).with_min_len(least)).for_each(|(shard, part)| {
            part.into_iter()
                .for_each(|(place, it)| shard.take(*place, it, now_s));
            shard.forget_unlisted(now_s);
        });
    }

    /// The file is about to be read again.
    pub fn doubt_file(&mut self) {
        self.shards.par_iter_mut().for_each(|shard| {
            shard
                .addresses
                .values_mut()
                .for_each(|it| it.is_doubted = it.is_in_file);
        });
    }

    /// It has been read whole, so what it did not name has left it.
    pub fn unlist_doubted(&mut self, now_s: u32) {
        self.shards.par_iter_mut().for_each(|shard| {
            for (place, standing) in shard.addresses.iter_mut().filter(|it| it.1.is_doubted) {
                if standing.is_listed() {
                    standing.unlisted_at = now_s;
                }
                (standing.is_in_file, standing.is_doubted) = (false, false);
                shard.unlisted.push_back((now_s, *place));
            }
        });
    }

    pub fn of(&self, mailbox: Tag, now_s: u32) -> impl Iterator<Item = Address> {
        let number = number_of(mailbox);
        let shard = &self.shards[number as usize % SHARDS];
        let from = shard.addresses.range((number, [0; _], [0; _], [0; _])..);
        let known = from.take_while(move |(place, _)| place.0 == number);
        known
            .filter(move |it| it.1.counts(now_s))
            .map(|(place, _)| Address {
                network: self.network,
                account: AccountId(place.1),
                sealing_key: SealingKey(place.2),
                tag: Tag(place.3),
            })
    }
}

#[test]
fn an_address_counts_while_it_is_listed_and_is_dropped_once_it_has_long_been_unlisted() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    // Each two share a mailbox.
    let address = |it: u8| Address {
        network: [0; 4],
        account: AccountId([it / 2; 32]),
        sealing_key: SealingKey([it; 32]),
        tag: Tag([0; 8]),
    };
    for seed in 0..200 {
        let (mut rng, mut mailboxes, mut now_s) =
            (StdRng::seed_from_u64(seed), Mailboxes::new([0; 4]), 0);
        let (mut file, mut changes, mut last_s) = ([false; 6], [None; 6], [None; 6]);
        for _ in 0..40 {
            now_s += rng.random_range(0..KEPT_UNLISTED_S);
            let which = rng.random_range(0..6);
            (0..6)
                .filter(|it| changes[*it].unwrap_or(file[*it]))
                .for_each(|it| last_s[it] = Some(now_s));
            if rng.random() {
                // An address that has left the file does not come back to it after a removal.
                file[which] =
                    rng.random::<bool>() && (file[which] || changes[which] != Some(false));
                let named = (0..6).filter(|it| file[usize::from(*it)]);
                mailboxes.doubt_file();
                mailboxes.take(
                    &Vec::from_iter(named.map(|it| (address(it), Mention::InFile))),
                    now_s,
                );
                mailboxes.unlist_doubted(now_s);
            } else {
                let adds = *changes[which].insert(rng.random());
                last_s[which] = Some(now_s);
                let mention = if adds {
                    Mention::Added
                } else {
                    Mention::Removed
                };
                mailboxes.take(&[(address(which as u8), mention)], now_s);
            }
            for it in 0..6 {
                let is_recent = last_s[it].is_some_and(|at| now_s < at + KEPT_UNLISTED_S);
                let own = address(it as u8);
                let counts = mailboxes.of(own.mailbox(), now_s).any(|found| found == own);
                assert_eq!(
                    counts,
                    changes[it].unwrap_or(file[it]) || is_recent,
                    "seed {seed}"
                );
            }
        }
    }
}
