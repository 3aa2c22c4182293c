use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_protocol::{Close, Genesis, Header, VERSION, testing::TestNetwork};
use tally_replica::rules::{Closer, Outage, PoolWait, Timeline};
use tally_replica::wire::Reckoning;

use crate::ms;

const CALM: PoolWait = PoolWait::Quoted(Duration::ZERO);
const HOUR_MS: u64 = 3_600_000;

/// One replica that leads, and applies each close at once.
struct Chain {
    genesis: Genesis,
    tip: Header,
    timeline: Timeline,
    closer: Closer,
    now: Duration,
    date_ms: u64,
    paced_from: Option<u64>,
}

fn next_header(genesis: &Genesis, parent: &Header, version: u8, close: &Close) -> Header {
    let times = parent.next_times(genesis, version, close);
    Header {
        version,
        height: parent.height + 1,
        time_ms: times.time_ms,
        clock_ms: times.clock_ms,
        interval_ms: times.interval_ms,
        ..parent.clone()
    }
}

impl Chain {
    fn new() -> Self {
        let genesis = TestNetwork::default().genesis;
        Self::restart(genesis.header(), genesis, 0, Some(0))
    }

    /// A new process, `later_ms` after the tip's date.
    fn restart(tip: Header, genesis: Genesis, later_ms: i64, paced_from: Option<u64>) -> Self {
        let (now, date_ms) = (ms(0), tip.time_ms.strict_add_signed(later_ms));
        let timeline = Timeline::new(now, genesis.clone(), tip.clone(), paced_from);
        Self {
            closer: Closer::new(
                now,
                &timeline,
                Some(Outage::Measured(ms(later_ms.max(0) as u64))),
            )
            .unwrap(),
            genesis,
            tip,
            timeline,
            now,
            date_ms,
            paced_from,
        }
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.date_ms += time.as_millis() as u64;
    }

    /// Returns the time for which the block was open, and its close.
    fn close(&mut self, pool: PoolWait) -> (Duration, Close) {
        let gap = self.closer.due_at().saturating_sub(self.now);
        self.wait(gap);
        let close = self.closer.close(self.now, self.date_ms, pool);
        let is_paced = self
            .paced_from
            .is_some_and(|from| self.tip.height + 1 >= from);
        let version = if is_paced { VERSION } else { 1 };
        self.tip = next_header(&self.genesis, &self.tip, version, &close);
        (self.timeline).handle_block(self.now, self.tip.clone(), self.paced_from);
        self.closer.handle_applied(&mut self.timeline);
        (gap, close)
    }

    fn gaps(&mut self, blocks: usize, pool: PoolWait) -> Vec<Duration> {
        (0..blocks).map(|_| self.close(pool).0).collect()
    }
}

#[test]
fn blocks_stretch_to_outlast_the_pools_wait_and_shrink_only_sixty_blocks_later() {
    let mut chain = Chain::new();
    assert_eq!(chain.gaps(100, PoolWait::Quoted(ms(6000))), [ms(125); 100]);
    chain.gaps(17, PoolWait::Quoted(ms(20_000)));
    assert_eq!(chain.tip.proving_window(), ms(24_000));
    assert_eq!(chain.gaps(60, CALM), [ms(400); 60]);
    assert_eq!(chain.gaps(2, CALM), [ms(125); 2]);
    chain.gaps(17, PoolWait::Quoted(ms(HOUR_MS)));
    assert_eq!(chain.close(CALM).0, ms(1000));
}

#[test]
fn brief_trouble_in_the_pool_stretches_nothing_and_a_long_silence_stretches_fully() {
    let mut chain = Chain::new();
    for pool in [PoolWait::Silent, PoolWait::Quoted(ms(HOUR_MS))].repeat(3) {
        assert_eq!(chain.gaps(16, pool), [ms(125); 16]);
        chain.close(CALM);
    }
    let began = chain.now;
    while chain.now < began + ms(21_000) {
        chain.close(PoolWait::Silent);
    }
    assert_eq!(chain.tip.interval_ms, 1000);
    chain.closer = Closer::new(chain.now, &chain.timeline, None).unwrap();
    chain.close(PoolWait::Silent);
    assert_eq!(chain.tip.interval_ms, 1000, "under a new leader");
}

#[test]
fn every_promise_is_kept_and_the_clock_keeps_time_across_stalls_and_leaders() {
    let (rng, genesis) = (&mut ChaCha8Rng::seed_from_u64(1), Chain::new().genesis);
    // Each replica's monotonic clock starts at a time of its own.
    let offsets = [ms(0), Duration::from_micros(77_777_777), ms(123)];
    let mut tip = genesis.header();
    let mut timelines = offsets.map(|at| Timeline::new(at, genesis.clone(), tip.clone(), Some(0)));
    let mut closer = Closer::new(ms(0), &timelines[0], None).unwrap();
    let (mut leader, mut now, mut closed_at, mut elections) = (0, ms(0), ms(0), 0);
    let mut promises = vec![ms(125)];
    for _ in 0..10_000 {
        let late = Duration::from_micros([0, 300, 900, 3_000_000][rng.random_range(..4usize)]);
        now = now.max(closer.due_at() - offsets[leader]) + late;
        let promised = promises.iter().rev().take(60).max().unwrap();
        assert!(now - closed_at >= *promised);
        closed_at = now;
        let pool = match tip.height % 100 {
            ..10 => PoolWait::Quoted(ms(rng.random_range(..60_000u64))),
            _ => CALM,
        };
        // The date is of no use, and must not be used.
        let close = closer.close(now + offsets[leader], rng.random(), pool);
        tip = next_header(&genesis, &tip, VERSION, &close);
        promises.push(ms(tip.interval_ms.into()));
        let error = ms(tip.clock_ms).abs_diff(now);
        assert!(
            error <= ms(2 + 8 * elections),
            "{error:?} after {elections}"
        );

        // A close may commit only once the next leader is elected.
        let is_replaced = tip.height > 1 && rng.random_bool(0.01);
        now += ms(if is_replaced { 900 } else { 2 });
        for (timeline, offset) in timelines.iter_mut().zip(offsets) {
            timeline.handle_block(now + offset, tip.clone(), Some(0));
            timeline.handle_reckoning(now + offset, reckoning(&tip, 0));
        }
        if is_replaced {
            (leader, elections) = (rng.random_range(..3), elections + 1);
            closer = Closer::new(now + offsets[leader], &timelines[leader], None).unwrap();
        }
    }
    assert!(promises.iter().filter(|it| **it > ms(125)).count() > 100);
}

#[test]
fn the_clock_runs_through_an_outage_and_never_stands_still_after_clocks_are_set_back() {
    let mut chain = Chain::new();
    chain.wait(ms(2 * HOUR_MS));
    chain.gaps(100, CALM);
    let before = chain.tip.clone();
    for (later_ms, counted_ms) in [(HOUR_MS as i64, HOUR_MS), (-(HOUR_MS as i64), 0)] {
        let mut chain = Chain::restart(before.clone(), chain.genesis.clone(), later_ms, Some(0));
        assert!(Closer::new(ms(0), &chain.timeline, None).is_none());
        let gaps: Duration = chain.gaps(3, CALM).into_iter().sum();
        assert_eq!(
            ms(chain.tip.clock_ms - before.clock_ms),
            ms(counted_ms) + gaps
        );
    }
}

fn reckoning(block: &Header, age_ms: u64) -> Reckoning {
    Reckoning {
        since_ms: block.clock_ms,
        now_ms: block.clock_ms + age_ms,
    }
}

#[test]
fn after_a_restart_or_a_leap_only_a_peer_can_say_how_old_another_leaders_block_is() {
    let mut chain = Chain::new();
    chain.gaps(3, CALM);
    let restarted = Timeline::new(chain.now, chain.genesis.clone(), chain.tip.clone(), Some(0));
    let cases = [
        (restarted, chain.tip.clock_ms + 125),
        (chain.timeline, chain.tip.clock().after_a_leap().into()),
    ];
    for (mut timeline, clock_ms) in cases {
        let late = Header {
            height: chain.tip.height + 1,
            clock_ms,
            ..chain.tip
        };
        timeline.handle_block(chain.now, late.clone(), Some(0));
        assert!(Closer::new(chain.now, &timeline, None).is_none());
        timeline.handle_reckoning(chain.now, reckoning(&late, 9000));
        assert_eq!(
            timeline.reckoning(chain.now).unwrap().now_ms,
            clock_ms + 9000
        );
    }
}

#[test]
fn a_promise_from_before_a_restart_counts_as_the_longest_until_it_is_recalled() {
    let mut chain = Chain::new();
    let mut headers = Vec::new();
    for block in 0..70 {
        chain.close(PoolWait::Quoted(ms(if (14..=30).contains(&block) {
            15_000
        } else {
            0
        })));
        headers.push(chain.tip.clone());
    }
    let mut chain = Chain::restart(chain.tip, chain.genesis, 0, Some(0));
    assert_eq!(chain.closer.interval(), ms(1000));
    for height in Vec::from_iter(chain.timeline.unknown_promises()) {
        chain.timeline.handle_promise(&headers[height as usize - 1]);
    }
    chain.closer = Closer::new(ms(0), &chain.timeline, Some(Outage::Measured(ms(0)))).unwrap();
    assert_eq!(
        chain.gaps(22, CALM),
        [&[ms(300); 21][..], &[ms(125)]].concat()
    );
}

#[test]
fn closes_keep_the_old_form_and_interval_until_the_upgrades_height() {
    let genesis = TestNetwork::version_1().genesis;
    let mut chain = Chain::restart(genesis.header(), genesis, 0, None);
    for height in 1..10 {
        chain.paced_from = (height > 4).then_some(10);
        let (gap, close) = chain.close(PoolWait::Silent);
        assert_eq!((gap, close.pace), (ms(250), None));
    }
    assert_eq!(chain.gaps(2, CALM), [ms(125); 2]);
    assert_eq!(chain.tip.clock_ms, 9 * 250 + 2 * 125);
}

#[test]
fn a_new_leaders_first_block_waits_for_the_batches_that_are_sent_again_but_not_for_long() {
    let mut chain = Chain::new();
    chain.close(CALM);
    chain.wait(ms(300));
    let mut closer = Closer::new(chain.now, &chain.timeline, None).unwrap();
    assert_eq!(closer.due_at() - chain.now, ms(100));
    closer.handle_batch(chain.now + ms(15));
    closer.handle_batch(chain.now + ms(30));
    assert_eq!(closer.due_at() - chain.now, ms(35));
}
