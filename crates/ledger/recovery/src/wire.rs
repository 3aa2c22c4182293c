//! This crate's types as the `Restore` service carries them.

use tally_api::pb::{self, disk};

use crate::{Contents, Decision, Phase, Report, Term, Terms};

impl From<&Report> for pb::Disk {
    fn from(report: &Report) -> Self {
        let phase = match report.phase {
            Phase::Waiting => disk::Phase::Waiting,
            Phase::Rejoining => disk::Phase::Rejoining,
            Phase::Behind => disk::Phase::Behind,
            Phase::Running => disk::Phase::Running,
            Phase::Excluded => disk::Phase::Excluded,
            Phase::Stopped { .. } => disk::Phase::Stopped,
            Phase::Decided { .. } => disk::Phase::Decided,
            Phase::Recording => disk::Phase::Recording,
        };
        Self {
            chain: Some(report.chain),
            phase: phase.into(),
            is_lost: !report.is_kept,
            has_history: report.contents != Contents::Nothing,
            is_damaged: report.contents == Contents::Damaged,
            loss_ms: report.resume_ms().unwrap_or(0),
            voters: report.voters,
            last_term: report.last.map(|it| it.0),
            last_index: report.last.map_or(0, |it| it.1),
            knows_the_notary: report.knows_the_notary,
            notary: report.notary.clone(),
            has_former_notary: Some(report.has_former_notary),
            notarized: report.notarized,
            claimed_chain: report.claimed_chain,
            terms: (&report.terms).into(),
            ..Self::default()
        }
    }
}

impl From<&pb::Disk> for Report {
    fn from(disk: &pb::Disk) -> Self {
        let time = disk.loss_ms;
        let phase = match disk.phase() {
            disk::Phase::Unspecified | disk::Phase::Waiting => Phase::Waiting,
            disk::Phase::Rejoining => Phase::Rejoining,
            disk::Phase::Behind => Phase::Behind,
            disk::Phase::Running => Phase::Running,
            disk::Phase::Excluded => Phase::Excluded,
            disk::Phase::Stopped => Phase::Stopped { at: time },
            disk::Phase::Decided => Phase::Decided { chain: time },
            disk::Phase::Recording => Phase::Recording,
        };
        Self {
            chain: disk.chain(),
            is_kept: !disk.is_lost,
            contents: match (disk.has_history, disk.is_damaged) {
                (_, true) => Contents::Damaged,
                (true, false) => Contents::Blocks,
                (false, false) => Contents::Nothing,
            },
            phase,
            voters: disk.voters,
            last: disk.last_term.map(|term| (term, disk.last_index)),
            knows_the_notary: disk.knows_the_notary,
            notary: disk.notary.clone(),
            has_former_notary: disk.has_former_notary.unwrap_or(true),
            notarized: disk.notarized,
            claimed_chain: disk.claimed_chain,
            terms: disk.terms[..].into(),
        }
    }
}

impl From<&Terms> for Vec<pb::Term> {
    fn from(terms: &Terms) -> Self {
        let convert = |it: &Term| pb::Term {
            number: it.number,
            id: it.id.to_vec().into(),
            first_height: it.first_height,
            last_height: it.last_height,
        };
        terms.0.iter().map(convert).collect()
    }
}

impl From<&[pb::Term]> for Terms {
    fn from(terms: &[pb::Term]) -> Self {
        let convert = |it: &pb::Term| {
            Some(Term {
                number: it.number,
                id: it.id[..].try_into().ok()?,
                first_height: it.first_height,
                last_height: it.last_height,
            })
        };
        Self(terms.iter().filter_map(convert).collect())
    }
}

impl From<&pb::Loss> for Decision {
    fn from(loss: &pb::Loss) -> Self {
        Self {
            chain: loss.time_ms,
            members: loss.members,
            replaced: loss.replaced,
            height: loss.height,
            revoked: loss.revoked.as_chunks().0.into(),
            charter: loss.charter.to_vec(),
        }
    }
}
