//! Every bound and time-out of the gateway, with its reason. `docs/gateway.md` lists those that a
//! caller can meet.

use std::time::Duration;

use tally_health::{Margin, Policy};
use tally_timing::{
    ELECTION, HICCUP, PROOF, READING_LIFE, RESTART, RETRY_PAUSE, SLOWEST_ANSWER,
    SLOWEST_ROUND_TRIP, STALL, ZONE_ROUND_TRIP,
};

const fn part(whole: Duration, numerator: u32, denominator: u32) -> Duration {
    let product = whole.saturating_mul(numerator);
    product.checked_div(denominator).unwrap()
}

/// Time-outs are looked at this often. Nothing on a payment's path waits for it.
pub const TICK: Duration = HICCUP;

// Jobs.

/// Intents and witnesses: a gateway's part of a surge of 1.5 million jobs.
pub const JOB_BYTES: usize = 2 << 30;
/// Submitted transactions that are in no batch yet: a quarter of a second at the highest rate.
pub const SUBMIT_BYTES: usize = 64 << 20;
/// Jobs that wait for a parent, a block or a replica's vetting. Anyone can make those, so they count apart.
pub const WAITING_BYTES: usize = 256 << 20;
/// What a job takes beyond the bytes that were sent.
pub const JOB_OVERHEAD_BYTES: usize = 640;
/// Jobs for one account and nonce, and how many of them one client may have.
pub const RIVALS: usize = 64;
pub const RIVALS_OF_CLIENT: usize = 8;
pub const CALLERS_OF_JOB: usize = 32;
/// A job is tried again this often after a bad proof or a rejection that was not its fault.
pub const ATTEMPTS: u8 = 4;
/// A call may name a block this far past every replica's last known height.
pub const BLOCKS_AHEAD: u64 = 8;
/// Each job's time-outs are looked at this often.
pub const REVIEW_PERIOD: Duration = part(HICCUP, 5, 1);
/// The same for a job that is far back in the pool's queue, of which there may be half a million.
pub const QUEUED_REVIEW_PERIOD: Duration = part(REVIEW_PERIOD, 8, 1);
pub use tally_api::ACCEPT_AFTER;
/// A child waits this long for a parent that is on its way, or is with another gateway.
pub const ORPHAN_WAIT: Duration = SLOWEST_ROUND_TRIP;
/// The most of a job's time that is kept back from the pool for its commit. A proof that needs much
/// longer outlives its reference.
pub const LONGEST_COMMIT: Duration = part(SLOWEST_ANSWER, 2, 1);
/// How slow commits were is forgotten once no job has shown it for this long.
pub const MARGIN_LIFE: Duration = part(LONGEST_COMMIT, 2, 1);
/// A job with no deadline and no limit to its patience.
pub const LONGEST_JOB: Duration = Duration::from_millis(tally_api::MAX_WAIT_MS as u64);

/// Accounts whose last transaction the ledger rejected, and how long they are remembered.
pub const SUSPECTS: usize = 1 << 20;
pub const SUSPICION: Duration = Duration::from_secs(600);
/// After so many of an account's transactions in a row were late, the next needs this much time left
/// to its deadline.
pub const CLOSE_CALLS_LOST: u32 = 3;
pub const CLOSE_CALL: Duration = SLOWEST_ANSWER;

// Overload. The gate's other thresholds are beside its rules.

/// Transactions that come with a proof may queue for this long. Nothing is repeated while they wait, so a
/// refusal would only make their wait longer.
pub const PROVED_QUEUE: Duration = part(SLOWEST_ANSWER, 1, 2);
/// So many jobs are no queue, however slowly they leave.
pub const FEW_JOBS: usize = 16;
/// After an outage, wallets spread their claims and voids over this long for each call that was waiting.
pub const DEFER_FOR_A_CALL: Duration = Duration::from_millis(1);
/// By then the backlog's payers have their answers, and most of its payees have looked for their notes.
pub const SHORTEST_CLEARING: Duration = part(STALL, 4, 1);
/// A queue that outlasts this is an overload like any other.
pub const LONGEST_CLEARING: Duration = part(SHORTEST_CLEARING, 3, 1);

// Promises.

/// Jobs are gathered for this long, since each bundle costs every replica a sync.
pub const BUNDLE_SPACING: Duration = part(TICK, 1, 4);
pub const BUNDLE_BYTES: usize = 1 << 20;
/// Jobs whose reservations have not been ordered yet: half a second of the most that the ledger grants.
pub const UNORDERED_BYTES: usize = 32 << 20;
/// The replicas keep a job for this long with no reservation. It outlasts an election and a full link.
pub const ORDER_WITHIN: Duration = part(RESTART, 3, 1);
/// An order that no block shows by then is made again. Blocks may be a second apart.
pub const ORDER_AGAIN: Duration = part(STALL, 3, 2);
/// A job with a closer deadline is not reserved. It would not outlast a move to another keeper, and its wallet
/// replaces it once it hears of any wait. The reservation would then hold that replacement back.
pub const SHORTEST_PROMISE: Duration = part(STALL, 3, 1);
/// All gateways together adopt so many in a block, and each asks again after this long.
pub const ADOPTED_AT_ONCE: usize = 16 << 10;
pub const ADOPTION_PERIOD: Duration = part(TICK, 2, 1);
/// About what one answer of a replica holds.
pub const FETCHED_AT_ONCE: usize = 1024;
pub const DEBT_REVIEW_PERIOD: Duration = part(STALL, 1, 2);
/// A fetched job is given up once the pool has refused its witness so often, which takes half a minute.
pub const REFUSALS_OF_ADOPTED: u8 = 60;
/// A gateway that could not say "accepted" for this long raises an alarm.
pub const LONGEST_OBSTACLE: Duration = part(RESTART, 9, 1);

// Verifying and ordering.

/// The time between batches when a block is about to close, and when it has just opened. Each batch
/// costs a signature and a log entry, and a proof alone costs four times what it does among sixteen.
pub const BATCH_SPACING: Duration = part(PROOF, 1, 100);
pub const LONGEST_BATCH_SPACING: Duration = part(PROOF, 1, 5);
/// What a batch needs beyond a round trip, from its first proof's check to the leader's.
pub const CLOSING_MARGIN: Duration = part(BATCH_SPACING, 2, 1);
/// So many proofs start a batch on another core without waiting.
pub const VERIFY_BATCH: usize = 512;
/// With little credit left a batch may still be this large, or a slow leader would get small ones.
pub const SMALLEST_FULL_BATCH_BYTES: usize = 64 << 10;
/// A transaction of more bytes, which takes about 300 notes, leaves the credit that small ones need
/// until the block closes. That is reckoned at 20,000 a second, or half of a leader's first grant.
pub const LARGE_JOB_BYTES: usize = 64 << 10;
pub const KEPT_BYTES_PER_SECOND: f64 = 8e6;
/// However short the credit is, a large one whose turn has come goes this long after the last.
pub const LONGEST_LARGE_WAIT: Duration = part(HICCUP, 2, 1);
/// Receipts are handed out in groups of this many, which can go to different cores.
pub const RECEIPT_GROUP: usize = 2048;
/// With work waiting and no word for this long, another replica is tried. One that answers and
/// takes nothing gets four times as long, since a large batch may be on its way.
pub const ROUTE_STALL: Duration = part(STALL, 1, 4);

/// A batch that is this late has met a queue, and no mere hiccup.
pub const LATE_LOG: Duration = part(HICCUP, 3, 1);

/// Reads go to one replica for this long, so that they share a write, and then to the next.
pub const READS_TOGETHER: Duration = part(ZONE_ROUND_TRIP, 1, 2);

// Reads, whose work is counted as the bytes of their answers.

/// A million small ones. A minute's outage at the evening peak leaves two thirds as many, at all gateways.
pub const QUEUED_READ_BYTES: usize = 512 << 20;
/// Work with the replicas at once, of each kind, and one client's part of it.
pub const READ_WINDOW: usize = 16 << 20;
pub const CLIENT_READ_WINDOW: usize = READ_WINDOW / 8;
/// What is left of it while the replicas have no room: a dozen small reads, or one page.
pub const LEAST_READ_WINDOW: usize = 32 << 10;
/// The window of new reads, and that of the reads which an outage has kept, until those are answered. A payment waits
/// behind both each time that it passes through the gateway. Each lets 80,000 a second through, at 20 ms a read.
pub const RECOVERY_READ_WINDOW: usize = READ_WINDOW / 4;
/// That of the payers' kept reads. A full gateway relays one window for each round of new calls, so this
/// is also their share of it.
pub const PAYERS_READ_WINDOW: usize = RECOVERY_READ_WINDOW * 3 / 2;
/// The kept reads' window at first, while the outage's receipts go out, and that of all but the payers'
/// while new calls wait.
pub const NARROW_READ_WINDOW: usize = READ_WINDOW / 32;
/// Receipts go first for this long after the feed has caught up.
pub const RECEIPTS_FIRST_FOR: Duration = part(STALL, 1, 2);
/// Replicas may serve before they have a leader. Payers' kept reads wait this long for its first block.
pub const FIRST_BLOCK_WAIT: Duration = part(ELECTION, 3, 1);
pub const SMALL_READ: usize = 2 << 10;
/// What a page counts as until the client's answers show better. It never counts as under a quarter.
pub const NOTES_GUESS: usize = 64 << 10;
pub const PAGE_GUESS: usize = 256 << 10;
/// A read waits this long for a replica that can answer it, and as long again if an outage ends meanwhile.
pub const LONGEST_READ_WAIT: Duration = part(RESTART, 4, 5);
/// A replica has given up on its store long before this.
pub const LONGEST_STORE_WAIT: Duration = part(LONGEST_READ_WAIT, 8, 1);
/// A read is taken back from a server that has sat on it for so long, and others then avoid that server.
pub const READ_STALL_TICKS: u32 = (SLOWEST_ANSWER.as_millis() / TICK.as_millis()) as u32;
pub const READS_AVOID_TICKS: u32 = (RESTART.as_millis() / TICK.as_millis()) as u32;

// Listeners.

pub const LISTENERS: usize = 2 << 20;
/// Listeners looked at in one tick. A full gateway's time-outs are late by up to two seconds.
pub const LISTENERS_SWEPT: usize = 32 << 10;
/// Whether a listener has gone is in its connection's memory, which no cache holds. So that is asked
/// of each once in this many ticks, or sooner where there are few.
pub const TICKS_TO_ASK_ALL: usize = 20;
pub const FEWEST_ASKED: usize = 1 << 10;
/// Blocks whose headers and notes are kept: a reference's lifetime, and a slow phone's round trip.
pub const RECENT_BLOCKS: usize = tally_protocol::LIFETIME_BLOCKS as usize + 4;
pub const RECENT_NOTE_BYTES: usize = 128 << 20;

// Watches.

/// A watch outlasts its last user by this long: a slow phone's way to its next call.
pub const WATCH_LINGER: Duration = RESTART;
/// Watches of each kind that no job or listener uses: 70,000 transactions a second, in about 150 MB.
pub const IDLE_WATCHES: usize = 1 << 20;
/// Keys are gathered for this long after an interest, since each costs a packet both ways.
pub const INTEREST_SPACING: Duration = part(PROOF, 1, 50);
/// A replica looks so many accounts up in a few milliseconds, for which a block may wait.
pub const KEYS_IN_INTEREST: usize = 8 << 10;
/// Rows that take longer are late, and jobs are proved without them. It outlasts a round trip to another region.
pub const ROW_WAIT: Duration = part(tally_timing::REGION_ROUND_TRIP, 3, 2);
/// A slice is late once another replica has had its block for this long, beyond the way here.
pub const LATE_SLICE: Duration = part(HICCUP, 3, 2);
/// About what each watch adds to a move to another replica.
pub const NAMING_A_WATCH: Duration = Duration::from_micros(1);
/// Moves that only spread the feeds evenly take at most a hundredth of the time.
pub const MOVING_A_WATCH: Duration = part(NAMING_A_WATCH, 100, 1);

// What a client gets for nothing, each as the time that it takes to earn one back.

/// A client may be this far in debt.
pub const BUDGET_BURST: Duration = Duration::from_secs(5);
/// A forged proof or a bad witness: 200 a second, or 2% of a core.
pub const JUNK_COST: Duration = Duration::from_millis(5);
/// While all connections together send more of those, each that sends one is refused for at least this long.
pub const JUNK_PAUSE: Duration = RETRY_PAUSE;
/// A refusal that asks for a retry: 200 a second.
pub const REFUSAL_COST: Duration = Duration::from_millis(5);
/// In a surge every wallet of a back end is owed one of these: 5,000 a second.
pub const POOL_FULL_COST: Duration = Duration::from_micros(200);
/// Past the budget, a refusal is held this long.
pub const REFUSAL_HOLD: Duration = part(RETRY_PAUSE, 1, 4);
pub const HELD_REFUSALS: usize = 1 << 19;
/// A note in a page that the gateway builds: 50,000 a second. Later pages come from a replica.
pub const NOTE_COST: Duration = Duration::from_micros(20);
/// Every payment waits while pages are built, so a client gets at most 25,000 notes at once.
pub const NOTE_BURST: Duration = part(NOTE_COST, 25_000, 1);

// Health.

/// Just off `HICCUP` and the block interval, so that probes do not fall into step with either.
pub const PROBE_PERIOD: Duration = part(HICCUP, 11, 10);
/// One pause of any length counts as no more than this.
pub const LONGEST_SAMPLE: Duration = part(HICCUP, 4, 1);
/// A link is lossy while the probes to every replica have had a spike within this long. With a fifth
/// of the packets lost, one replica's go without for so long once in fifty times.
pub const LOSS_MEMORY: Duration = part(PROBE_PERIOD, 18, 1);
/// The slack allows for another zone. Leaving a replica costs little, so it needs no more evidence.
pub const REPLICA_MARGIN: Margin = Margin::twice_plus(part(ZONE_ROUND_TRIP, 3, 1));
pub const REPLICA_POLICY: Policy = Policy {
    slow_after: Duration::ZERO,
    first_rest: PROBATION,
    longest_rest: PROBATION,
};
/// A gateway's delay against the best other's. A narrow link looks well as soon as the wallets have
/// left it, so its rests grow. A wallet that is sent away loses a round trip, so less is no reason.
pub const GATEWAY_MARGIN: Margin = Margin::twice_plus(HICCUP);
pub const GATEWAY_POLICY: Policy = Policy {
    slow_after: part(STALL, 1, 3),
    first_rest: PROBATION,
    longest_rest: LONGEST_PROBATION,
};
/// A slow gateway sends away an eighth of the accounts at first, and twice as many after each of these.
/// That is time for the others to say that they are full, which ends it.
pub const SENDING_AWAY_STEP: Duration = part(TICK, 3, 1);
/// Listeners that a slow gateway sends away in one tick. Each costs another gateway a handshake, and
/// all at once they would make that one slow too. The rest still hear of their notes meanwhile.
pub const LISTENERS_MOVED: usize = 32;
/// How long a node must be well before it is used again. A gateway's doubles with each relapse.
pub const PROBATION: Duration = RETRY_PAUSE;
pub const LONGEST_PROBATION: Duration = part(PROBATION, 8, 1);
/// No block for the interval and this long is an outage, or this gateway's own trouble.
pub const SILENCE: Duration = part(STALL, 1, 2);
/// Provers that a dispatcher has called over are there by then, even if they take turns at two.
pub const PROVERS_COME_WITHIN: Duration = part(STALL, 5, 4);
/// The longest that a busy gateway takes to receive a block that holds an outage's backlog.
pub const LONGEST_BLOCK: Duration = part(SILENCE, 3, 1);
/// A replica with so many more blocks got the first of them about `LONGEST_BLOCK` ago.
pub const FAR_AHEAD: u64 = 3 * BLOCKS_AHEAD;
/// An outage this long may be a partition that left this gateway no replica, if most dispatchers are silent too.
pub const LONG_OUTAGE: Duration = part(RESTART, 2, 1);
/// A tip counts as the newest for this long after a replica was no further.
pub const FRESH_FOR: Duration = READING_LIFE;
