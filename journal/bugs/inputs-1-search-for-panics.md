# A search for inputs that make a server panic

After [gateway-1](gateway-1-late-jobs-abort-the-gateway.md) and [merchant-10](merchant-10-history-cursor-kills-serve.md). Release builds check for overflow, and a panic aborts a server.

## Found by

A model that read the code.

## What was found

One overflow. A node's disk gauges multiplied the file system's count of blocks by their size, so one that claims 2^64 bytes or more would abort the node. No such file system was mounted: the test gives those figures to the function. The multiplication now saturates, at no cost. The test is `a_disk_of_any_size_is_shown` in [monitor.rs](../../crates/net/node/src/monitor.rs).

## What was read

Clippy listed the unchecked arithmetic, indexing and unwraps:

```sh
cargo clippy --workspace -- -W clippy::arithmetic_side_effects -W clippy::indexing_slicing \
    -W clippy::string_slice -W clippy::expect_used -W clippy::unwrap_used -W clippy::panic -W clippy::unreachable
```

The lists for the protocol, the kernel, the serving shell, the gateway, the pool, the scaler, the replica, its state and archive, the wallet and the live page were read. Lines whose operand seemed to come from a caller, a clock, a setting or its own last value were followed to their bound. So were conversions from floats to durations.

## What was run

On real processes, with overflow checks. Nothing panicked.

| Target | Input |
|---|---|
| Gateways, and the replicas and pool behind them | 7,920 calls of 11 kinds, with heights, positions, nonces, deadlines, eras, waits and amounts at 0, around the tip, and around 2^31, 2^32, 2^63 and 2^64. Intents were signed by their owners |
| `wallet serve` | The same numbers as amounts, windows, cursors, limits and dates. Empty, long and multi-byte text as keys, memos, ids, addresses and cursors |
| A till that is paid | 80 notes with such reclaim times and odd return addresses, then refunds, history and statement |
| Settings | A replica's eight numbers all at 0, 1 and 2^63 - 1, through a restart. A huge index, and empty, malformed and long lists of addresses, for four roles. Extreme block intervals, era sizes and `--timeout` |

## Consensus, backups and the replica's shell

A later reading listed their unwraps, indexing, slicing, subtractions and divisions by a search of the text, and followed most of those whose operand comes from a file or a peer. It found no panic that damage or an ordinary message can reach: the lengths and positions that are used as indexes have passed a checksum or a hash, or are clamped to the log. Nothing was run for it, and additions were not listed.

Two leads were not followed. `data/loss` has no checksum, and one that does not decode stops each start with an error. A stray object in a segment's folder of the store, named as a very high piece, would size a buffer.

## The operator's folder

Another model set the numbers in the folder's records to 0, 2^32 - 1 and 2^64 - 1, emptied and cut its files, and ran nine commands on each of 79 such copies. That found the last row. The others came from reading the commands for keys and replicas, and were then shown.

| Damage | What happened |
|---|---|
| A huge index in `nodes.json` | `tally status` aborted for want of memory |
| A huge `serial` in `keys.json` | `renew` wrote certificates that no charter would retire |
| `restored_ms` at 2^64 - 1 in `directives.json` | A resume panicked |
| `signed_control` at 2^64 - 1 in `keys.json` | A control panicked |

Each is now refused with the file's name, at no cost. The test is `a_copy_whose_numbers_are_damaged_is_refused`.

## Not covered

- The lists for the client's links and the operator's commands were not read. The scaler's settings were read, and not run.
- Some numbers from certified replicas are trusted, such as a peer's attested height. A replica that lies can do worse than abort another ([security.md](../../docs/security.md#what-is-trusted)).
