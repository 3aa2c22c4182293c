//! What the replicas say of their disks, and what follows from all of that together. Replicas and
//! `tally backup resume` go by the same rules.

use std::collections::BTreeMap;

use tally_protocol::MAX_REPLICAS;

use crate::{Head, Terms};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub chain: u64,
    /// Its [`Origin`](crate::Origin) is `Kept`.
    pub is_kept: bool,
    pub contents: Contents,
    pub phase: Phase,
    /// A bit for each replica that votes, or may be about to, by its log. 0 while that is closed.
    pub voters: u32,
    /// The term and index at which its log ends, if that is open.
    pub last: Option<(u64, u64)>,
    pub terms: Terms,
    /// The newest that it has read at the notary, which may have failed since.
    pub claimed_chain: u64,
    /// Its disk has seen a tip there.
    pub knows_the_notary: bool,
    /// Where its settings say that the notary is.
    pub notary: String,
    /// Its disk may name an earlier place, which it has yet to retire.
    pub has_former_notary: bool,
    /// The height of the last tip that it has written there, or 0.
    pub notarized: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Contents {
    #[default]
    Nothing,
    /// Or entries of the log.
    Blocks,
    /// It has lost its ledger, and its log cannot make that again.
    Damaged,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// Its log is closed until it hears from the notary or its peers.
    #[default]
    Waiting,
    /// Its log is open.
    Rejoining,
    /// The same, and that ends before the notary's tip.
    Behind,
    /// It has caught up since its start, and is known not to be rolled back.
    Running,
    /// Its disk is of a history that the network has left.
    Excluded,
    /// These three are the [`Stage`](crate::Stage)s of a resume.
    Stopped {
        at: u64,
    },
    Decided {
        chain: u64,
    },
    Recording,
}

impl Report {
    /// The time of the resume that it takes part in.
    pub fn resume_ms(&self) -> Option<u64> {
        match self.phase {
            Phase::Stopped { at: time } | Phase::Decided { chain: time } => Some(time),
            Phase::Recording => Some(self.chain),
            _ => None,
        }
    }

    /// Whether it is excluded for its blocks, and not for word of a later chain.
    pub(crate) fn has_diverged(&self) -> bool {
        self.phase == Phase::Excluded && self.claimed_chain <= self.chain
    }

    /// Whether it has kept its disk, and takes part in consensus with it.
    fn is_sound(&self) -> bool {
        self.is_kept
            && matches!(
                self.phase,
                Phase::Rejoining | Phase::Behind | Phase::Running
            )
    }
}

/// The replicas that a field of bits names.
pub fn named_by(bits: u32) -> impl Iterator<Item = u32> {
    (0..MAX_REPLICAS as u32).filter(move |index| bits >> index & 1 == 1)
}

/// The time of a loss, which names the next chain. If the date is behind, two resumes that know
/// nothing of each other would otherwise choose the same.
pub fn time_of_loss(date_ms: u64, earliest_ms: u64, random: u16) -> u64 {
    match date_ms >= earliest_ms {
        true => date_ms,
        false => earliest_ms + u64::from(random),
    }
}

/// Each member's report by its index, or `None` if it does not answer.
#[derive(Clone, Debug, Default)]
pub struct Reports(pub BTreeMap<u32, Option<Report>>);

impl Reports {
    pub fn answers(&self) -> impl Iterator<Item = (u32, &Report)> + Clone {
        (self.0.iter()).filter_map(|(index, report)| Some((*index, report.as_ref()?)))
    }

    pub fn silent(&self) -> impl Iterator<Item = u32> {
        (self.0.iter().filter(|(_, report)| report.is_none())).map(|(index, _)| *index)
    }

    /// Whether every member answers, and that holds of it.
    pub fn all(&self, holds: impl Fn(&Report) -> bool) -> bool {
        self.count(holds) == self.0.len()
    }

    pub fn any(&self, holds: impl Fn(&Report) -> bool) -> bool {
        self.count(holds) > 0
    }

    pub fn have_run(&self) -> bool {
        self.any(|it| it.contents != Contents::Nothing || it.chain > 0 || it.resume_ms().is_some())
    }

    /// The chain that a lost disk may join: a majority of the voters have kept their disks on it.
    pub fn chain_to_join(&self) -> Option<u64> {
        let (voters, chain) = (self.voters(), self.newest_chain());
        let is_kept = voters.is_majority(voters.count(|it| it.is_sound() && it.chain == chain));
        (is_kept && !self.were_rolled_back()).then_some(chain)
    }

    /// Whether every majority has a replica that is running `chain`. Between them those hold each
    /// block that was ever committed, so the notary has nothing to add.
    pub fn vouch_for(&self, chain: u64) -> bool {
        (self.voters()).is_in_every_majority(|it| it.phase == Phase::Running && it.chain == chain)
    }

    /// A majority had stored the notary's tip, so one that has lost it since is among these.
    pub fn were_rolled_back(&self) -> bool {
        (self.voters()).is_in_every_majority(|it| it.is_kept && it.phase == Phase::Behind)
    }

    /// Whether the replicas cannot go on by themselves, whatever the silent ones' disks are like.
    pub fn need_resume(&self) -> bool {
        let chain = self.newest_chain();
        let is_lost = |it: &Report| !it.is_kept || it.chain != chain || it.phase == Phase::Excluded;
        let is_at_its_gate = |it: &Report| matches!(it.phase, Phase::Rejoining | Phase::Behind);
        let is_stuck = self.is_in_every_majority(is_lost)
            || self.any(is_lost) && self.all(|it| is_lost(it) || is_at_its_gate(it));
        self.any(|it| it.resume_ms() >= Some(chain))
            || self.voters().is_in_every_majority(is_lost)
            || self.were_rolled_back()
            // Logs from before a removal wait for voters that are gone.
            || is_stuck && self.chain_to_join().is_none()
            || self.all(|it| is_lost(it) || it.phase == Phase::Behind)
    }

    /// Whether some have gone on to a new chain, and others are about to.
    pub fn are_changing_chain(&self) -> bool {
        self.any(|begun| self.any(|it| it.phase == Phase::Decided { chain: begun.chain }))
    }

    /// The earliest time for a loss that is later than any that a disk or the notary knows of.
    pub fn next_loss_ms(&self, head: Option<Head>) -> u64 {
        let known = (self.answers()).map(|(_, it)| {
            it.chain
                .max(it.claimed_chain)
                .max(it.resume_ms().unwrap_or(0))
        });
        known.fold(head.map_or(0, |it| it.chain), u64::max) + 1
    }

    /// Without the replicas that were added and do not vote yet: their empty disks have lost
    /// nothing. A change of voters is stored by a majority of the old ones first, so if those kept
    /// their disks, one of them names the new ones. A lost disk may name those of genesis.
    /// Also without former members that only logs from before their removal name.
    pub fn voters(&self) -> Self {
        let sound = self.answers().filter(|(_, it)| it.is_sound());
        let report = |voter| (voter, self.0.get(&voter).cloned().flatten());
        let members: u32 = self.0.keys().map(|it| 1 << it).sum();
        let is_outdated = |it: &Report| {
            let is_later = |other: &Report| other.chain == it.chain && other.last > it.last;
            it.last.is_some()
                && (sound.clone()).any(|(_, other)| other.voters != 0 && is_later(other))
        };
        let named = |(_, it): (_, &Report)| match is_outdated(it) {
            true => it.voters & members,
            false => it.voters,
        };
        match sound.clone().map(named).fold(0, |all, it| all | it) {
            0 => self.clone(),
            named => Self(named_by(named).map(report).collect()),
        }
    }

    fn newest_chain(&self) -> u64 {
        let kept = self.answers().filter(|(_, it)| it.is_kept);
        kept.map(|(_, it)| it.chain).max().unwrap_or(0)
    }

    fn count(&self, holds: impl Fn(&Report) -> bool) -> usize {
        self.answers().filter(|(_, it)| holds(it)).count()
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.0.len()
    }

    fn is_in_every_majority(&self, holds: impl Fn(&Report) -> bool) -> bool {
        !self.is_majority(self.0.len() - self.count(holds))
    }
}
