# Cutting blocks for watches

## The problem

Each gateway took 72 bytes for every transaction of the network and 120 for every note, and kept a copy of every account. With 54 gateways at 170,000 transactions a second that is 1,309 MB/s.
[At full size](where-0.6.md) those feeds filled the replicas' links at 70,000 payments a second. This entry is the replica's half of the remedy: a gateway names keys, and gets each block cut down to them.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to find a row's watchers | One table from key to a bit for each stream, so a block costs one look-up a row | A set for each stream makes ending a stream trivial, and costs gateways × transactions again, on the replica. It was not built |
| How to forget a stream's keys | Its bit is ignored at once, and a sixteenth of the tables is swept after each block | A list of each stream's keys doubles the memory. One sweep of ten million entries would hold up a block |
| One table, or many | 256, by the key's first byte | One would stop every slice while it doubled |
| A gateway that comes back | Each stream has a cursor. The machine cuts one block for all streams that want it, live streams first | Replaying 64 blocks at the opening would hold up every other gateway for 64 cuts, just when a replica has been lost and all its gateways come at once |
| Rows for a stream that is behind | They wait until it is level | Keeping a state for each recent block keeps every path that 64 blocks have replaced |
| A stream that is level at its opening | It is sent the newest block again | With no block, rows would come with no header to say which chain they are of |
| Credit for watches and reads in each slice | None. A stream has a fixed bound, and [the replica paces its answers](replica-paces.md) | A gateway reads from other replicas than the one that it watches, and gateways of 0.6.0 would ignore a credit |
| The whole feed, for the upgrade | Made on demand from the cutter's blocks, through a weak pointer | Keeping both forms doubles the memory for a feature that lasts an hour. The cost: a gateway of 0.6.0 may now lag 64 blocks, where it had 120 |

The machine reads no clock at all. The design had expected it to need one.

An account is looked up by the 16 bytes that the gateway names. With all 32, a stranger's intent that shares a victim's first half would have given the victim the row "unopened".

## What it costs

One thread cut a block of 21,000 transactions and 12,350 notes for every gateway, on a quiet AMD EPYC. Half of the notes had a listener, and 1.7 million accounts were watched. These are three runs of 21 blocks each:

| Gateways | Tags | Median, ms | Longest, ms | Bytes of the block's slices | The whole feed |
|---|---|---|---|---|---|
| 18 | 2 million | 6.7 | 9.5 | 3.24 MB | 54 MB |
| 18 | 10 million | 4.6 to 5.3 | 8.3 | 3.27 MB | 54 MB |
| 54 | 10 million | 5.0 | 9.6 | 3.74 MB | 162 MB |

```sh
cargo test --release -p tally-watch --test slices -- --ignored --nocapture
```

So three times the gateways cost 14% more bytes, which is the proofs of shorter runs of neighbours. The limit is about 4 ms: 33,000 look-ups and 60,000 scattered hashes, at 40 ns for each miss of the cache.
A network's replicas share that work. We did not find out why the first row is the slowest. It is the first to touch its memory. The look-up of first rows in the ledger is not in these times.

## A trap in raising the release

A proof names its prover's release, and gateways refuse one below the register's least. Raising that to 7 would have shut out every wallet of 0.6.0 that proves on its own device, though the kernel has not changed.
The demand is now capped at the last release that changed the kernel.
