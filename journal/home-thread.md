# One thread for a server's messages

## The problem

At the evening peak the servers must spend at most a third of release 0.1.0's 700 µs on a transaction. Version 2 first took 498 µs on a
quiet machine, and 267 on another after the changes in [gateway-costs.md](gateway-costs.md), [replica-costs.md](replica-costs.md) and
[pool-cost.md](pool-cost.md). The kernel had 40 to 49% of each role's profile, mostly in switching and waking threads.

## The roofline

Each transaction brings 1.75 reads of the tip, 1.75 of an account and 0.4 of a mailbox. These are estimates, in µs.

| Role | Must do | Floor | With 4 ms turns |
|---|---|---|---|
| Gateway | Verify a signature by one of a thousand keys (14), take and answer five calls (5), and move about 11 KB through TLS and the kernel (6) | 25 | 61 |
| Three replicas | Store and apply it three times (8), sync (4), and answer the reads once (7) | 19 | 70 |
| Dispatcher | One write and one read on a prover's socket, and 3 KB through TLS | 15 | 34 |

## How to measure on a busy machine

A server that has to wait for a core gathers its messages by itself. On our shared 32-core virtual machine, the same program took 214 µs at
ordinary priority, in an invalid run, and 324 under `chrt -r 1`, in a valid one. That is why earlier trials of fewer threads and of naps showed no gain.

Unless it says otherwise, each figure here is one run of 18 s at real-time priority, with a million wallets and no payroll.
Other work still slowed the same code by up to a tenth between runs at the peak, and by a third at low load.

## What we tried

| At 16,600 transactions a second | Servers, µs | Gateways | Replicas | Dispatchers | Gateways' wake-ups a second | p50; p99, ms |
|---|---|---|---|---|---|---|
| 4 runtime threads, and a dispatcher's turn of 1 ms | 324 | 176 | 94 | 54 | 18,200 | 350; 508 |
| `TOKIO_WORKER_THREADS=1` | 221 | 95 | 74 | 52 | 4,000 | 347; 507 |
| **A home thread**, with turns of 4 ms in a gateway and 3 in a dispatcher. Two runs | 168, 166 | 61, 62 | 73, 69 | 34, 35 | 1,800, 1,300 | 358; 517 and 355; 515 |

One thread gave two thirds of the gain, and the turns the rest. The turns cut a gateway's writes from 7,300 a second to 2,800, and cost
a payment about 8 ms. With the last row, bursts of reads also grew from 64 to 256, so that a turn's reads go to one replica.

At half the load the servers took 338 µs before and 177 after, so the cores that they use now halve with the load. At a tenth they took
729 before, and 791 and 851 after. The provers, whose code was the same, rose by more in those runs, so we count that as no change. About
1.3 cores is then spent on what does not depend on the load: blocks, batches, probes and a thousand provers' heartbeats.

One thread cannot carry a flood, and Tokio cannot change its number of threads. So:

| Option | Verdict |
|---|---|
| One thread, and a setting for more | The default would be wrong for one load or the other |
| Hold spare workers inside Tokio's park hook | By our reading of its scheduler, a held worker may count as searching, and then nobody is woken for a task from another thread. Not built |
| A runtime for each core, with connections dealt out at the start | Nothing is known of the load when a connection opens. Not built |
| **Tasks that move** | A session's socket belongs to the home thread. While that has no rest, the session's future is polled on the other threads, and it comes back when all the work would fit. Built |

The nap grows with the load, and is none below 2.5% of a core. Handshakes and datagrams never run at home, so a rush of cold phones does not hold up the turns.

## How long a turn is

On a quiet but slower machine (Zen 3, 40 s with a payroll, one run each), those turns took the servers from 267 to 190 µs, and the waits
from 355 and 514 ms to 369 and 528. The targets are 370 and 530, and the waits matter more. So the shipped turns are shorter. A block
now ends a gateway's nap, and sessions on a thread that takes turns no longer pause by themselves, which would cost a whole further turn.

| Alternating, in an hour when our machine was a fifth slower | Servers, µs | p50; p99, ms |
|---|---|---|
| Turns of 4 and 3 ms | 199 | 361; 520 |
| **Turns of 2.5 and 2 ms**, with those two changes | 215, 218 | 358; 519 and 356; 516 |

We had hoped for 8 ms back, and got about 4. Still shorter turns would take the CPU to its own limit of 233 µs.

With 4,000 payments and 100,000 reads a second, the longer turns took the gateways from 3.5 cores to 1.2. With 160,000 reads the sessions
moved to the other threads, and the p99 stayed at 514 ms.

## Smaller changes

| Change | Before | After |
|---|---|---|
| A read thread calls another to help at a backlog of 96, not 16 | 152 to 163 ms of CPU a second, and 800 wake-ups | 86, and 220 |
| A group of receipts locks each session once, and one thread at a time records their times. At 140,000 a second | 18,100 wake-ups a second, and 25.1 µs | 2,300, and 20.2 to 22.0 |
| The machine fetches table slots, accounts and intents side by side, and lists sent jobs in place of a map | 2.7 to 3.5 µs in `examples/cost.rs` of d92b42f, and 3.9 in the server | 2.2 to 2.7 before the last two fetches, which gave perhaps a tenth more; 3.6 in the server |

## What did not help

- **Turns in a replica.** Its reads already come in bursts, so each nap added a wake-up and saved none: 1,090 a second against 1,010 to 1,100.
- **Keeping freed memory.** Clearing new pages is a tenth of a flooded replica's profile. With mimalloc's purging off that halved, but the CPU
  fell only from 37.9 to 36.1 µs, which is inside the noise, and the memory would never be given back.

## What is left

| At the peak, ms of CPU a second | | Could gain |
|---|---|---|
| Gateways' home threads | 740 | Flat. The largest parts are copying and the allocator, both waiting for memory |
| Dispatchers | 560 | Two fifths is the kernel: 11,000 writes a second, since a prover of 4 slots seldom has two free at once |
| Replicas' runtime, for the log | 350 | It is the same at a tenth of the load. At home it might halve, but a flood needs its tasks to move too |
| Replicas' trees | 300 | One thread in place of four would save about a quarter, and delay each block by about 6 ms |
| Gateways' verifying | 270 | Remembering provers' keys decompressed would save an eighth. `ed25519-zebra`'s batches cannot take them |
| Replicas' reads | 330 | Two `pread` calls for each note |

## Two targets that were missed

Both are single runs on the quiet Zen 3 machine with 32 cores, with the longer turns and before the machine's fetches.

- **The ledger alone** made 274,000 a second, and 298,000 in a longer run before the home thread. We have not shown whether that is a loss or noise.
  A gateway's home thread was 88% busy and 23 cores were in use. A transaction took 29 µs in the gateways, 42 in the replicas and 14 in the generator, so even
  with more gateways those cores would end near 380,000. A third of a gateway's time is signatures. Splitting the machine by account was not built, since each part
  would still have to read every block, and a second gateway does the same.
- **Three times the peak** collapsed to 24,000 a second. The generator and the provers took 21 cores, and no home thread passed 62%. Once jobs wait, the gateway asks for a check of
  each, which doubles the work of a timer prover, though not of a real one. An earlier build carried 38,500 a second at a p99 of 537 ms.

## Is it a gateway's limit?

Yes. Two gateways on 4-core virtual machines, in one run of `bench-ledger`, took 55,000 to 120,000 transactions a second each. The task that owns the machine was busy for 71 to 90% of the time,
while the process used 1.8 to 2.3 of its 4 cores. The home thread had a quarter of the profile's samples, about 6 µs for each transaction, and none of its functions had more than a ninth of that. On the whole path
it is about 10 µs, and a gateway ends at 45,000 to 50,000 a second whether it has 2 cores or 4. Its time by the clock was well above its CPU time, and we did not find what it waited for.

That does not yet show that it is the 18% lost against release 0.1.0 on one machine. The test for that is `bench-ledger --gateways 4`, which has not been run on a quiet machine.

Three things left the thread, and none has been timed alone:

- Routing to the dispatchers, about a tenth of its work on the whole path, moves away when it is crowded.
- A block of over 32,768 transactions is merged into the accounts, and searched for the gateway's own jobs, on several cores. By the profile a row took about 0.2 µs with 2 million accounts, which would be a fifth of the thread at a million a second.
- A flood is refused on the sessions' threads ([shedding.md](shedding.md)).

The gateway's naps stay. The calm p99 in three zones is 535 ms with them, against an aim of 560, and the tables above show what they save.
