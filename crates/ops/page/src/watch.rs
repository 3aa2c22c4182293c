//! Polls the network once a second, however many people have the page open.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};
use tally_client::CheckedReader;
use tally_cluster::{Fullness, NodeReport, Operator, Reason, Verdict};
use tally_protocol::ChainTime;
use tally_protocol::Hash;
use tally_timing::unix_ms;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::{events::Events, history::History};

const PERIOD: Duration = Duration::from_secs(1);
/// In periods.
const REOPEN_EVERY: u64 = 5;
const BLOCKS_SHOWN: u64 = 12;

#[derive(Serialize)]
struct BlockRow {
    height: u64,
    time_ms: u64,
    transactions: u32,
    notes: u32,
    clock_ms: u64,
    hash: Hash,
}

#[derive(Default)]
struct Seen {
    history: History,
    nodes: Vec<NodeReport>,
    fullness: Vec<Fullness>,
    events: Events,
    /// With the date from which it has held.
    verdict: Option<(Verdict, u64)>,
    read_at: Option<Instant>,
    /// Newest first.
    blocks: VecDeque<BlockRow>,
}

impl Seen {
    /// The shortest time between the newest few blocks, so that one late block does not count.
    /// A header's own interval would not do: earlier ones' promises still bind.
    fn interval_ms(&self) -> Option<u64> {
        let pairs = self.blocks.iter().zip(self.blocks.iter().skip(1)).take(4);
        let gaps = pairs.map(|(block, before)| {
            ChainTime::from(block.clock_ms).measured_since(before.clock_ms.into())
        });
        gaps.min().map(|it| it.as_millis() as u64)
    }
}

pub struct Watcher {
    pub operator: Operator,
    pub reader: CheckedReader,
    seen: Mutex<Seen>,
}

impl Watcher {
    pub fn new(operator: Operator, reader: CheckedReader) -> Self {
        Self {
            operator,
            reader,
            seen: Mutex::default(),
        }
    }

    pub fn overview(&self) -> Value {
        let seen = self.seen.lock();
        let verdict = seen.verdict.as_ref().map(|(verdict, since_ms)| {
            let level = match (verdict.payments_work, verdict.reasons.is_empty()) {
                (true, true) => "good",
                (true, false) => "warning",
                (false, _) => "bad",
            };
            json!({ "text": verdict.to_string(), "level": level, "since_ms": since_ms })
        });
        json!({
            "verdict": verdict,
            "age_s": seen.read_at.map(|at| at.elapsed().as_secs()),
            "events": seen.events.recent,
            "network": self.operator.genesis().network(),
            "samples": seen.history.samples(),
            "nodes": seen.nodes,
            "fullness": seen.fullness,
            "blocks": seen.blocks,
        })
    }

    pub async fn run(&self) {
        let start = Instant::now();
        let mut ticks = interval(PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut listed = self.operator.clone();
        for tick in 0u64.. {
            ticks.tick().await;
            // The operator's commands add and move nodes while the page runs.
            if tick % REOPEN_EVERY == 0 {
                listed = Operator::open(listed.folder().path()).unwrap_or(listed);
            }
            let blocks = timeout(PERIOD, self.read_blocks());
            // If no gateway answers, the blocks stand still and the table of nodes says why.
            let _ = tokio::join!(self.read_nodes(&listed, start.elapsed()), blocks);
        }
    }

    async fn read_nodes(&self, listed: &Operator, now: Duration) {
        let survey = listed.survey().await;
        let date_ms = unix_ms();
        let (mut verdict, mut seen) = (survey.verdict(), self.seen.lock());
        let unready = survey.reports.iter().filter(|it| !it.status.ready).count();
        if unready > 0 && verdict.payments_work {
            let detail = format!(" ({unready} of {})", survey.reports.len());
            (verdict.reasons).push(Reason::new("some nodes are not ready", detail));
        }
        let usual_ms = self.operator.genesis().shortest_interval().as_millis();
        if let Some(interval_ms) = seen.interval_ms()
            && 2 * u128::from(interval_ms) > 3 * usual_ms
            && verdict.payments_work
        {
            let detail = format!(" from {usual_ms} to {interval_ms} ms");
            (verdict.reasons).push(Reason::new("blocks are stretched", detail));
        }
        let since_ms = match seen.verdict.take() {
            Some((earlier, since_ms)) if earlier.is_same_state(&verdict) => since_ms,
            _ => {
                (seen.events).handle_verdict(date_ms, &verdict);
                date_ms
            }
        };
        seen.verdict = Some((verdict, since_ms));
        seen.fullness = survey.fullness();
        seen.events.handle_reports(date_ms, &survey.reports);
        seen.history.handle_readings(now, survey.readings);
        (seen.nodes, seen.read_at) = (survey.reports, Some(Instant::now()));
    }

    async fn read_blocks(&self) -> anyhow::Result<()> {
        let tip = self.reader.tip().await?.height;
        let next = self
            .seen
            .lock()
            .blocks
            .front()
            .map_or(0, |block| block.height + 1);
        for height in next.max((tip + 1).saturating_sub(BLOCKS_SHOWN))..=tip {
            let header = self.reader.header(height).await?;
            let blocks = &mut self.seen.lock().blocks;
            blocks.truncate(BLOCKS_SHOWN as usize - 1);
            blocks.push_front(BlockRow {
                height,
                time_ms: header.time_ms,
                transactions: header.transaction_count,
                notes: header.note_count,
                clock_ms: header.clock_ms,
                hash: header.hash(),
            });
        }
        Ok(())
    }
}
