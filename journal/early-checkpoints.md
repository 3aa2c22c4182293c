# Bounding a restart's replay

## The problem

At 12,000 transactions a second, killing every replica for 1 s stalled payments for 4.9 s. A checkpoint came every 480 blocks, so a start replayed up to 720,000 transactions.
[An earlier trial](checkpoints.md) of 160 blocks halved the start, and was turned down because its price was paid always: a quarter more writes, and backups that spanned two minutes in place of seven.

## Options

| Option | Verdict |
|---|---|
| Fewer blocks | Costs a calm network as much as a busy one |
| A low `checkpoint_transactions` | In a flood the writer would never rest, and the disk is the limit there |
| Count the measured time of applying blocks | The truest measure. But a replica that waits for its cores would write more, just when it has least to spare |
| Early checkpoints by transactions, while they are cheap | Chosen, and the only one built |

An early checkpoint comes at each multiple of 200,000 transactions. The earlier trial's replicas of two cores replayed about that many in a second.
It is passed over if under 150,000 are unsaved, so a network under 2,500 a second writes exactly what it did. It is also passed over until ten times the last write's duration has gone by.

A turn is passed over and not put off. Replicas that each waited for their own rest would drift into step, and a checkpoint must slow only a minority.

A backup followed every checkpoint, and seven are kept. Backups are now at least 480 blocks apart, so they span what they did.

## What it bounds

These follow from the rule, and its tests in [cadence.rs](../crates/ledger/replica/src/cadence.rs) hold them. At 16,000 transactions a second:

| A checkpoint takes | Most transactions replayed, beside those that came during the write |
|---|---|
| Before, any time | 960,000 |
| 0.5 s | 200,000, or 334,000 at a surge's start |
| 3 s | 600,000 |
| 9 s | 960,000 |

So the bound gives way where it would cost more than a tenth of the writer's time: in a flood, on a slow disk, or just after a whole tree was written again.
Loading the checkpoint is not shortened, and is most of a start with 30 million accounts.

## Not yet measured

We tried one run with early checkpoints and one without: 6,000 payments a second, with every replica killed at 58 s. On four cores that other work shared, the generator was late throughout,
and the runs committed 99 and 936 transactions a second. Both were invalid, and their audits failed on payments left unresolved. Neither came near 200,000 transactions.

So no real replica has been seen to write an early checkpoint. The gain in a restart, and the cost at the evening peak, still need a quiet machine.
To compare, set `WORTH_SAVING` to `u64::MAX`.

## A later run

In [one run of `outage.toml` at full size](deferred-claims.md#results), all replicas were killed at second 80, just after block 591. They loaded checkpoints of blocks 521, 556 and 567 in 0.3 to 0.4 s, so none replayed over about 10 s of the peak.
The first new block came 1.15 s after their start, and 1.16 s after the run's earlier outage. The run was invalid for its generator, and there was none without early checkpoints beside it.
