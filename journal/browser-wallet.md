# One wallet for browsers and Node

## The problem

A web app could hold no wallet. The machine alone is not a safe one: the store remembers finished keys, saves before it sends and doubts the clock, and the client fails over. A port of those to JavaScript would be a second copy of every rule.
So all three are compiled to WebAssembly, and what a browser lacks is behind four seams. Natively each is the call that stood there before.

| Seam | Natively | In a browser |
|---|---|---|
| `protocol::primitives` | AWS-LC | RustCrypto and dalek |
| `tally-runtime` | Tokio's own types | `spawn_local`, and one `setTimeout` |
| The store's `disk`, and the driver's loop | Unix files, and a thread | Slots on OPFS, and a task |
| The client's `Sockets` | UDP and TCP | [POSTs and a WebSocket](web-port.md) |

## Files

| Option | Verdict |
|---|---|
| IndexedDB behind a storage trait | No. It is asynchronous, and the store has about 190 synchronous statements |
| `sqlite-wasm-vfs`'s pool of handles | A prototype ran on it. But the store also needs a rename over a file, for making a wallet and for a passphrase, and side files for its outbox. Around that pool those steps would have been written twice |
| **Our own slots, with a label on each** | Built. One synced label is a rename, so `create`, `rewrite`, `lock`, `outbox` and the migrations are the same code. A random test cuts the power 5,000 times in a model of the slots |

## Time

`performance.now()` starts again in each worker, and a waiting tab's worker is older than the last leader's last write. As an uptime it would prove time that had not passed.
Counted from the moment at which the worker gets the files, it is exactly an uptime after a reboot, which the clock handles already. No rule was added.

One fault was found by reading, after all tests had passed. A tab repeats an unanswered call to the next leader. If no leader had stored it and the laptop had slept, it was paid hours after the tap, with a new give-up time.
A call now carries how long it has waited.

## Tabs

The first plan had the page hold the lock, and forward for others. A busy page would then hold up every tab, and a tab's own calls would take another path than the rest.
Now the worker holds the lock, and every tab calls it on the same channel. A page ends its worker on `freeze`. With that handler taken out, the test of tabs does not end.

## Two sets of primitives

A Cargo feature that ran the native tests on the portable set would have reached the servers under `--all-features`, and doubled a build. Property tests now hold the two sets against each other.
Both now take a P-256 key only if it begins with 2, 3 or 4, since the libraries differ in which other forms they read.

## Measured

| The module | Gzipped |
|---|---|
| `opt-level = "s"`, LTO | 2,003,280 bytes, before any JavaScript |
| `"z"` and one codegen unit, with Argon2 at 3. Not measured apart | 1,770,917 bytes, for the whole example |

These are from a machine at a load of 100 to 150, with the browser and a debug build's whole network on three cores. They are upper bounds, and 100 payments do not fix a 99th percentile.

| | p50 | p90 | p99 |
|---|---|---|---|
| A page's payment | 365 ms | 445 ms | 493 ms |
| A native wallet's, taking turns with it | 321 ms | 399 ms | 473 ms |
| A first visit, to a new wallet (7 runs) | 1,928 ms | | 2,190 ms at most |

Where the page's 44 ms go was not measured. The first suspect is the one thread: the driver hands a payment to the client and then commits to SQLite, and the task that sends it runs only after that.
Native wallets' speed was not measured again.
