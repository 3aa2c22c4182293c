//! Which other gateways there are. The register names them all, since one that is away may have made
//! promises. `node.toml` and the rosters say where they are.

use std::time::{Duration, Instant};

use tally_health::Silence;
use tally_protocol::Keyring;

use super::{
    Incoming, Outgoing, Peer, Peers, holds::Announcements, journals::Journal, presence::LastCalls,
};
use crate::RosterAnswer;

impl Peer {
    fn new(now: Instant) -> Self {
        Self {
            shares_zone: true,
            is_revoked: false,
            has_vanished: false,
            journal: Journal::Unknown(now),
            doubt: None,
            is_met: false,
            has_earlier_holds: false,
            word: None,
            heard_at: None,
            called_at: None,
            has_promises: false,
            last_calls: LastCalls::default(),
            silence: Silence::default(),
            absence: Silence::default(),
            next_bulletin: now,
            announcements: Announcements::default(),
            outgoing: Outgoing::default(),
            incoming: Incoming::default(),
        }
    }
}

impl Peers {
    pub fn meet(&mut self, now: Instant, peer: u32, shares_zone: bool) {
        let known = self.all.entry(peer).or_insert_with(|| Peer::new(now));
        (known.shares_zone, known.is_met) = (shares_zone, true);
    }

    /// The `others` that have a key. Call it before the block that has brought them.
    pub fn hear_register(&mut self, now: Instant, revision: u64, others: &[u32]) {
        if Some(revision) < self.revision {
            return;
        }
        // One that was issued while this gateway was in touch has promised nothing without it.
        let is_new =
            self.revision.replace(revision).is_some() && self.touch.has_held_since(self.height);
        (self.all).retain(|index, it| it.is_met || it.heard_at.is_some() || others.contains(index));
        for index in others {
            self.all.entry(*index).or_insert_with(|| match is_new {
                true => Peer {
                    journal: Journal::Settled,
                    has_vanished: true,
                    ..Peer::new(now)
                },
                false => Peer::new(now),
            });
        }
    }

    pub fn hear_roster(&mut self, now: Instant, answer: &RosterAnswer, keyring: &Keyring) {
        let (roster, charter) = (&answer.roster, keyring.keys());
        let ago = |ms: Option<u32>| now.checked_sub(Duration::from_millis(ms?.into()));
        let started = ago(roster.running_ms);
        (self.calls).answered(now, answer, started, keyring.majority());
        for (index, peer) in &mut self.all {
            if peer.has_vanished {
                peer.is_revoked = charter.has_retired(&format!("gateway-{index}"), 0);
            }
            let entry =
                (roster.entries.iter().chain(&roster.former)).find(|it| it.gateway == *index);
            let called_at = entry.and_then(|it| ago(it.silent_ms));
            if let Some(entry) = entry.filter(|_| called_at >= peer.called_at) {
                (peer.called_at, peer.has_promises) = (called_at, entry.has_promises);
            }
            (peer.last_calls).insert(answer.replica, called_at.or(started).unwrap_or(now));
        }
    }
}
