//! The tip that reads are answered from, and whether this replica may answer at all.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};
use tally_api::{Cause, Refusal};
use tally_archive::Archive;
use tally_consensus::{Phase, Status};
use tally_ledger::View;
use tally_node::NodeStatus;
use tally_protocol::CheckedHeader;
use tokio::sync::watch;

use crate::stall::{Behind, STALLED_AFTER, Stall};

/// A replica that is further behind a peer than this sends clients elsewhere.
pub const MAX_LAG_BLOCKS: u64 = 10;
/// So does one whose next block is this late: an election and a slow commit take less.
pub const MAX_BLOCK_DELAY: Duration = Duration::from_secs(3);

/// An attested block, the state after it, and an archive that has been given it.
pub struct Tip {
    pub header: CheckedHeader,
    pub view: View,
    pub published_at: Instant,
}

impl Tip {
    pub fn new(header: CheckedHeader, view: View) -> Arc<Self> {
        let published_at = Instant::now();
        Arc::new(Self {
            header,
            view,
            published_at,
        })
    }
}

pub struct Health {
    pub tip: watch::Sender<Arc<Tip>>,
    /// Why this replica's headers can no longer be trusted.
    pub diverged: watch::Sender<Option<String>>,
    /// The height applied when the log first said that this replica had caught up.
    pub caught_up_at: OnceLock<u64>,
    consensus: OnceLock<watch::Receiver<Status>>,
    /// The highest tip that any peer has reported.
    peers_tip: AtomicU64,
    /// This replica holds every block that a majority reported when it was asked at this time.
    confirmed: RwLock<Option<Instant>>,
    alarm: Mutex<Option<String>>,
    /// Of reaching the tip, and of fetching old blocks.
    stalls: Mutex<[Stall; 2]>,
    started: Instant,
}

impl Health {
    pub fn new(tip: Arc<Tip>) -> Self {
        Self {
            tip: watch::Sender::new(tip),
            diverged: watch::Sender::new(None),
            caught_up_at: OnceLock::new(),
            consensus: OnceLock::new(),
            peers_tip: AtomicU64::new(0),
            confirmed: RwLock::new(None),
            alarm: Mutex::new(None),
            stalls: Mutex::default(),
            started: Instant::now(),
        }
    }

    pub fn follow_consensus(&self, status: watch::Receiver<Status>) {
        _ = self.consensus.set(status);
    }

    pub fn height(&self) -> u64 {
        self.tip.borrow().header.height
    }

    pub fn leader(&self) -> Option<u32> {
        self.consensus.get()?.borrow().leader
    }

    pub fn note_peers_tip(&self, height: u64) {
        self.peers_tip.fetch_max(height, Relaxed);
    }

    pub fn confirm(&self, asked: Instant) {
        let mut confirmed = self.confirmed.write();
        *confirmed = Some(asked).max(*confirmed);
    }

    pub fn raise_alarm(&self, alarm: String) {
        tracing::error!("{alarm}");
        *self.alarm.lock() = Some(alarm);
    }

    /// The tip, if clients may be answered from it.
    pub fn serving_tip(&self) -> Result<Arc<Tip>, Refusal> {
        let unavailable = |why: &str| Err(Refusal::new(Cause::Unavailable, why));
        if self.diverged.borrow().is_some() {
            return unavailable(
                "this replica disagrees with the majority, and has stopped serving",
            );
        }
        if !(self.consensus.get()).is_some_and(|status| status.borrow().serving) {
            return unavailable("this replica is rejoining, or is cut off from the others");
        }
        // Read first, so that the tip is no older than what was confirmed.
        let confirmed = *self.confirmed.read();
        let tip = self.tip.borrow().clone();
        let height = tip.header.height;
        let lags = height + MAX_LAG_BLOCKS < self.peers_tip.load(Relaxed);
        if lags || self.caught_up_at.get().is_none_or(|at| height < *at) {
            let why = format!("this replica is catching up, and is at block {height}");
            return Err(Refusal::new(Cause::Behind, why));
        }
        if tip.published_at.elapsed() > tip.view.genesis().block_interval() + MAX_BLOCK_DELAY {
            return unavailable("this replica has seen no new block for seconds");
        }
        if confirmed.is_none_or(|asked| asked.elapsed() > MAX_BLOCK_DELAY) {
            return unavailable("this replica cannot confirm that it is up to date");
        }
        Ok(tip)
    }

    fn stall(&self, ready: bool, fetched_bytes: u64, missing: u64) -> Option<String> {
        let (now, height) = (self.started.elapsed(), self.height());
        let behind = |blocks, bytes_done| Behind { blocks, bytes_done };
        let lag = self.peers_tip.load(Relaxed).saturating_sub(height);
        let [tip, old_blocks] = &mut *self.stalls.lock();
        let tip = tip.handle_look(now, (!ready).then(|| behind(lag, fetched_bytes)));
        let old_blocks = old_blocks.handle_look(now, (missing > 0).then(|| behind(missing, 0)));
        let what = match (tip, old_blocks) {
            (true, _) => format!("is not serving, at block {height}"),
            (_, true) => format!("lacks {missing} old blocks"),
            _ => return None,
        };
        Some(format!(
            "this replica {what}, and has made no progress for over {STALLED_AFTER:?}: \
             check the other replicas, its links to them and its disk"
        ))
    }

    pub fn status(&self, archive: &Archive) -> NodeStatus {
        let consensus = self.consensus.get().map(|status| status.borrow().clone());
        let consensus = consensus.unwrap_or_default();
        let (ready, height) = (self.serving_tip().is_ok(), self.height());
        let diverged = self.diverged.borrow().clone();
        let state = match consensus.phase {
            _ if diverged.is_some() => "diverged".to_owned(),
            Phase::Open if consensus.leading => "leader".to_owned(),
            Phase::Open if ready => "follower".to_owned(),
            Phase::Open if consensus.leader.is_some() => "catching up".to_owned(),
            Phase::Open => "no leader".to_owned(),
            phase => phase.to_string(),
        };
        let missing = crate::backfill::count(&archive.gaps(height + 1));
        let stall = self.stall(ready, consensus.fetched_bytes, missing);
        let alarm = self.alarm.lock().clone();
        let alarms = [diverged, alarm, archive.latest_damage(), stall];
        let alarms: Vec<_> = (alarms.into_iter().flatten())
            .chain(consensus.alarms)
            .collect();
        NodeStatus {
            ready,
            state,
            height: Some(height),
            leader: consensus.leading,
            waiting_for: consensus.waiting_for,
            alarm: (!alarms.is_empty()).then(|| alarms.join("; ")),
            details: serde_json::json!({
                "term": consensus.term,
                "leader": consensus.leader,
                "blocks_missing": missing,
                "mailbox_runs": archive.mailbox_runs(),
            }),
        }
    }
}
