# A load that costs less than the servers

## The problem

No run at full size had been valid. The generator took 1,590 µs of CPU a transaction on the lent machines, more than all the servers together, and it collapsed along with them.
On one machine it takes 500 to 730 µs, by the machine. The aim was 100 µs during the run, for any workload, with phones that behave in trouble as real ones do.

**That aim is missed.** `--bulk` takes 221 to 227 µs where real wallets take 568 to 579. A machine of 32 threads carried 20,000 taps a second in a valid run, and did not carry 30,000.

## Two designs

| | Build and seal beforehand | Run the real logic, with cheap arithmetic (chosen) |
|---|---|---|
| Measured | 57 to 68 µs in a prototype, for calm cold phones alone | Below |
| Claims | A claim names its note's position, so each must consume a stand-in note from a seed run. A phone that then falls back on its real wallet finds both notes | The real note |
| Servers' wallets, listeners, a phone's second payment | Real wallets at the full price. Servers get 40 to 60% of all notes, at about 100 µs each | The same path as all others |
| Trouble | A second path: rebuild the wallet from its seed, and replay the link. At the full price, so it needs a cap | No second path |
| Before the run | 2.6 core-hours and 240 GB for 28 million transactions | One more curve multiplication for each payee |
| When the wallet or the link changes | The calm path is a copy of their timing, and must follow | Nothing |

I guessed that the second would cost 110 to 140 µs, from prices in tight loops. **That guess was wrong by a factor of two.** In a run each phone's state is cold at each of its
dozen events, and the code on the way is megabytes. I did not build the first design whole, so the 100 µs that it might reach with servers and listeners is not shown either.

## The arithmetic

- **Signatures and agreements.** Each secret is the last one plus a step, so its points take one addition, and 64 share an inversion. `bench-ledger` already signed this way. A server gets a new valid key each time, and cannot save anything.
- **Notes** are sealed with the ephemeral secret 1. The shared secret is then the payee's public key, which both sides have. The kernel seals a hold's change again and compares the bytes, so a workload with holds pays in full.
- **Public keys** are remembered from the set-up. A wallet works its own out anew for every transaction.

The wallet calls the curve deep inside the kernel, and passing a parameter down would have touched every layer. So `tally-protocol` has a stand-in that a thread can set for one call, behind a feature that only the benchmark turns on.
A key that was not made under it, such as the authority's, still signs in the library, since three of these signatures give a key away.

## What each step gained

`cold-evening.toml` at 2,000 taps a second, on 8 threads of a machine with a load average of 60 to 170. One run each. None was valid, the machine made everything two to three times dearer, and only the ratios mean anything.

| | µs a transaction | The servers, in the same run |
|---|---|---|
| Real wallets | 878 | 742 |
| Cheap arithmetic, with a real client for each phone in the same process, on shared UDP ports (664b32c5) | 357; 414 | 572; 639 |
| The same, waking every 12 ms in place of 2 | 341 | 561 |
| The same, once the client was a state machine behind a small driver | 441 | 677 |
| **That machine on the bulk's own driver**, waking every 4 ms | **311** | 586 |

Curve arithmetic fell from half of the generator's own process to 3%. Larger batches gain almost nothing, so the cost is cold data and not cold code.
The client's tasks, timers and queues were 43% of the bulk. With one queue of events for a shard the links are 33%, with their sealing and their packets.

## On a quiet machine

A virtual EPYC with 32 threads and 20,000 files for a process, at 96160770, with the servers and timer provers on it too. The first two rows are three runs of 10 s each, in turn. The others are one run of 40 s.

| `cold-evening.toml` | Generator, µs a transaction | Cold p50; p99 of the real wallets, ms | Of the bulk | Verdict |
|---|---|---|---|---|
| 10,000 taps a second, real wallets | 568 to 579 | 364 to 370; 521 to 528 | | Valid and clean |
| The same with `--bulk` | **221 to 227** | 365 to 368; 534 to 544 | 360 to 362; 518 to 523 | Valid and clean |
| `--bulk --scale 2`, 4 gateways | 282 | 375; 538 | 371; 530 | Valid and clean, with no late tap |
| `--bulk --scale 3`, 2 gateways | 1,579 | 655; 13,510 | 34% of all taps unpaid | Invalid, with 86,210 late outcomes |
| `--bulk --scale 3`, 6 gateways | 1,055 | 653; never | 38% of all taps unpaid | Invalid, with 2,056 late outcomes |

At scale 2 the generator has 9 threads busy, the servers 9.5 and the provers 5. Half as much again is 35 of the 32, and a busy sibling makes each thread slower.
So scale 3 needs about 150 µs from the generator, or cheaper servers and provers. Both runs were on time for 10 s or more, and then the generator and the gateways collapsed together.
With two gateways, the 60,000 listeners also need more connections than their limit on files allows.

The bulk's cold waits are about 5 ms shorter than the real wallets', whose calls cross a pipe.

## What stands in the way

The last profile, as shares of the bulk's threads. No function has over 7%, and the largest are the allocator's and `memmove`, which wait for memory.

| Part | Share | What would shrink it |
|---|---|---|
| Cold links: the kernel's sends and receives | 10% | Fewer packets |
| Cold links: sealing, opening, the machine and its timers | 23% | Running the machine only once a call leaves its calm course |
| Wallets building | 19% | Building each wallet's first payment beforehand, which is about a third of this |
| Wallets taking replies | 10% | Settling after the run, for a wallet that does nothing more |
| Extra reads and warm phones, through a back end's client | 22% | A driver of their own, and checking their proofs after the run |
| The generator's timers and records | 16% | |

Each is a tenth or less. All together might halve the cost, and would bring back the second path.

## A late thread

A shard of the bulk has a runtime and no thread. Threads give turns to their own shards, and to any other that is 10 ms overdue. One that stalls between turns makes nothing late.
**One that stalls inside a turn still holds up that shard**, which is half of a thread's share. Wallets are live, so another thread cannot take its taps over.
With a grace of 2 ms, collecting memory that other threads had freed took 3% of a busy run, which I put down to shards that kept changing threads.

A real client on a late thread takes its own lateness for a silent gateway. It repeats, copies and at last dials, and a handshake costs the generator more than a whole payment.
So the cold phones' clock stands still after 50 ms of a stall. Handshakes are still at the full price, and **a collapse in which every phone dials will make the generator late**. Such a run is reported as invalid.

A mistake showed what that looks like. Tokio's `try_io` reports no readiness for two interests at once, so the first driver heard no datagram. Every phone dialled after a second, and the cost rose to 870 to 1,700 µs.
The test that compares packets with the real client's was written by then and had not yet run.

## Validity

One late chore on any of 54 machines marked a whole second, so the old rule cannot hold on a fleet. Several generators are now judged by the share of late taps, for all wallets and for the real ones alone.
Late claims and reads do not count against a run, so their share is printed beside the verdict.

A process that holds phones' clients took its orders in one task among thousands. Once starved it never caught up, and its calls left after their deadlines, while its timers looked punctual.
It now takes orders first, and an order that has waited makes that moment's real taps late.

## The audit

18 million transactions took 200 s. From reading the code, with no profile at that size:

- Each of five copies of a block was decoded and hashed. Now one is, and the others are compared with it byte by byte. One that differs is checked as before.
- The audit and the replay waited for each other at every block. Each now has a thread.
- A funded account was found by halving a list of 30 million, at a cache miss a step. It is now found by proportion.
- Each part's record was spread into a table for all payments, of about 1 GB, before it was merged. It now stays packed.

With 3 million accounts and three replicas on 32 threads, it took 3.0 to 3.6 s for under 0.5 million transactions before, and 3.3 s for about 1.1 million after. Much of both is reading the accounts.
At that rate 18 million take under 60 s, but **that size was not run**, and nor was each change by itself.
