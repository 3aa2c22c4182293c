//! The tip that reads are answered from, and whether this replica may answer at all.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant, SystemTime},
};

use parking_lot::{Mutex, RwLock};
use tally_api::{Cause, Refusal};
use tally_archive::Archive;
use tally_consensus::{Phase, Status};
use tally_ledger::View;
use tally_node::NodeStatus;
use tally_protocol::CheckedHeader;
use tokio::sync::watch;

use crate::rules::{Behind, Clocks, Freshness, STALLED_AFTER, Slowness, Stall};

/// A read that asks for a block further ahead than this is sent elsewhere at once.
pub const MAX_LAG_BLOCKS: u64 = 10;

/// An attested block, the state after it, and an archive that has been given it.
pub struct Tip {
    pub header: CheckedHeader,
    pub view: View,
}

impl Tip {
    pub fn new(header: CheckedHeader, view: View) -> Arc<Self> {
        Arc::new(Self { header, view })
    }
}

pub struct Health {
    pub tip: watch::Sender<Arc<Tip>>,
    /// Why this replica's headers can no longer be trusted.
    pub diverged: watch::Sender<Option<String>>,
    /// The height applied when the log first said that this replica had caught up.
    pub caught_up_at: OnceLock<u64>,
    /// The highest block for which this replica or a peer holds a proof.
    pub proved: watch::Sender<u64>,
    pub peers: Mutex<Peers>,
    pub store: OnceLock<Arc<tally_history::Store>>,
    consensus: OnceLock<watch::Receiver<Status>>,
    /// In microseconds, as [`Self::now`] counts.
    fresh_until: AtomicU64,
    hold: RwLock<Option<&'static str>>,
    alarm: Mutex<Option<String>>,
    /// Of reaching the tip, and of fetching old blocks.
    stalls: Mutex<[Stall; 2]>,
    started: Instant,
}

/// What the probes have shown. Read [`Health::now`] under its lock, so that time never runs back.
pub struct Peers {
    pub freshness: Freshness,
    pub slowness: Slowness,
    pub clocks: Clocks,
}

/// This machine's date, in ms since 1970.
pub fn own_date_ms() -> u64 {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    since_1970.as_millis() as u64
}

impl Health {
    pub fn new(index: u32, tip: Arc<Tip>) -> Self {
        let genesis = tip.view.genesis();
        let peers = Peers {
            freshness: Freshness::new(genesis.majority()),
            slowness: Slowness::new(index, genesis.replica_count() as u32),
            clocks: Clocks::new(genesis.majority()),
        };
        Self {
            proved: watch::Sender::new(tip.header.height),
            tip: watch::Sender::new(tip),
            diverged: watch::Sender::new(None),
            caught_up_at: OnceLock::new(),
            peers: Mutex::new(peers),
            store: OnceLock::new(),
            consensus: OnceLock::new(),
            fresh_until: AtomicU64::new(0),
            hold: RwLock::new(None),
            alarm: Mutex::new(None),
            stalls: Mutex::default(),
            started: Instant::now(),
        }
    }

    /// The clock of all the [`rules`](crate::rules).
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn instant(&self, at: Duration) -> Instant {
        self.started + at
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

    pub fn note_proved(&self, height: u64) {
        (self.proved).send_if_modified(|it| std::mem::replace(it, height.max(*it)) < height);
    }

    /// Renews the time for which clients may be answered, as far as the peers' answers allow.
    pub fn confirm(&self, freshness: &mut Freshness) {
        let until = freshness.handle_tip(self.height()).unwrap_or_default();
        self.fresh_until.store(until.as_micros() as u64, SeqCst);
    }

    /// While there is a reason, no client is answered and no batch is taken. Blocks go on.
    pub fn set_hold(&self, reason: Option<&'static str>) {
        *self.hold.write() = reason;
    }

    pub fn refuse_if_held(&self) -> Result<(), Refusal> {
        (self.hold.read()).map_or(Ok(()), |why| Err(Refusal::new(Cause::Unavailable, why)))
    }

    pub fn raise_alarm(&self, alarm: String) {
        tracing::error!("{alarm}");
        *self.alarm.lock() = Some(alarm);
    }

    /// The tip, if clients may be answered from it.
    pub fn serving_tip(&self) -> Result<Arc<Tip>, Refusal> {
        if self.diverged.borrow().is_some() {
            let why = "this replica disagrees with the majority, and has stopped serving";
            return Err(Refusal::new(Cause::Unavailable, why));
        }
        self.refuse_if_held()?;
        // Read first, so that the tip is no older than what was confirmed.
        let fresh_until = Duration::from_micros(self.fresh_until.load(SeqCst));
        let tip = self.tip.borrow().clone();
        if self.now() < fresh_until {
            return Ok(tip);
        }
        let height = tip.header.height;
        Err(if height < *self.proved.borrow() {
            let why = format!("this replica is catching up, and is at block {height}");
            Refusal::new(Cause::Behind, why)
        } else {
            let why = "this replica is rejoining, or is cut off from the others";
            Refusal::new(Cause::Unavailable, why)
        })
    }

    pub fn status(&self, archive: &Archive) -> NodeStatus {
        let consensus = self.consensus.get().map(|status| status.borrow().clone());
        let consensus = consensus.unwrap_or_default();
        let height = self.height();
        let ready = self.serving_tip().is_ok() && consensus.leader.is_some();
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
        let hold = self.hold.read().map(str::to_owned);
        let alarms = [diverged, alarm, archive.latest_damage(), hold.or(stall)];
        let alarms: Vec<_> = (alarms.into_iter().flatten())
            .chain(consensus.alarms)
            .chain(self.store.get().and_then(|store| store.alarm()))
            .collect();
        let slow: Vec<_> = (self.peers.lock().slowness.slow())
            .map(|(index, delay, by)| format!("replica-{index}: {delay} ({} ms)", by.as_millis()))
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
                "slow": slow,
                "blocks_missing": missing,
                "mailbox_runs": archive.mailbox_runs(),
            }),
            ..NodeStatus::default()
        }
    }

    fn stall(&self, ready: bool, fetched_bytes: u64, missing: u64) -> Option<String> {
        let (now, height) = (self.now(), self.height());
        let behind = |blocks, fetched_bytes| Behind {
            blocks,
            height,
            fetched_bytes,
        };
        let lag = self.proved.borrow().saturating_sub(height);
        let [tip, old_blocks] = &mut *self.stalls.lock();
        let tip = tip.handle_look(now, (!ready).then(|| behind(lag, fetched_bytes)));
        let old_blocks = old_blocks.handle_look(now, (missing > 0).then(|| behind(missing, 0)));
        let what = match (tip, old_blocks) {
            (true, _) => format!("is not serving, at block {height}"),
            (_, true) => format!("lacks {missing} old blocks"),
            _ => return None,
        };
        Some(stalled(&what))
    }
}

/// The alarm of a replica that `what`, and gets nowhere.
pub fn stalled(what: &str) -> String {
    format!(
        "this replica {what}, and has made no progress for over {STALLED_AFTER:?}: \
         check the other replicas, its links to them and its disk"
    )
}
