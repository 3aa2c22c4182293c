# Doors that wake with load, and a gateway's limit

## The problem

With a door for every two cores, [the gateways' CPU in calm doubled](calm-cost-of-0.5.md). A thread gathers its calls into turns only when it is busy,
and a door with a sixteenth of a calm load is not. Nothing could load a gateway to its limit either, since a generated cold phone costs several times what its gateway does.

## Fixed doors against doors that wake

26d90fc2 has both, and f4caa3d8 removes the fixed ones. Doors are tasks. They start on the home thread, and move with their sockets to 1, 2, 4 or more threads as those get busy.
We did not steer packets with a filter in the kernel, since each change would send the probes of calls under way to a door that does not know them.

| | Waking | 16 fixed |
|---|---|---|
| Gateways' µs a transaction at 3,200 a second. Runs of 10 s in turn, on six busy Xeon cores, with a partly unoptimized build | 190; 179 | 244; 264 |
| Ordinary p99 at 15,600 a second, ms. Runs of 14 s on 32 quiet EPYC threads, where 675d7b9a had 518, 513 and 512 | 512; 511; 513 | 509 |

Waking doors save about a quarter there, and may cost 3 ms. **The CPU at the full peak was not recorded, so it is not shown that the doubling is undone.**

## One gateway of 8 cores

`taskset -c 8-31 tally bench-gateway --cores 0-7 --seconds 3 --rates …` ran three times on each program in turn, on that EPYC. For 675d7b9a the benchmark was copied into its source.
Each step measures only 2 s, proofs are timers, and the phones neither retry nor open TCP connections. Every receipt held.

| Program | Offered a second | Receipts a second | Unanswered | p99 of the receipts, ms | Gateway's µs for each |
|---|---|---|---|---|---|
| 675d7b9a | 8,000 | 8,066; 8,100; 8,073 | 0 | 361; 365; 359 | 104; 116; 112 |
| | 18,000 | 14,092; 13,968; 13,291 | 8,682; 7,784; 9,365 | 527; 503; 525 | 96; 97; 103 |
| 26d90fc2, before its last rebase | 8,000 | 7,654; 8,034; 8,061 | 0 | 355; 364; 355 | 131; 131; 135 |
| | 40,000 | 38,791; 40,656; 37,551 | 3,174; 0; 0 | 694; 593; 534 | 128; 120; 130 |
| | 60,000 | 33,669; 36,057; 38,932 | 56,293; 54,047; 46,430 | 705; 677; 680 | 147; 138; 129 |
| | 90,000 | 19,724; 21,300; 24,265 | 131,742; 127,877; 120,821 | 725; 665; 680 | 232; 216; 192 |

- **The limit is about 39,000, or 2.8 times the old one.** The gateway then uses five of its eight cores, so its four doors are probably full. More doors are the next thing to try.
- **A cold payment costs a fifth more than at 675d7b9a**, where the aim is half. The cause is not isolated.
- **At 2.3 times the limit, 51 to 62% of it commits.** A full door still reads, copies and answers every packet before it opens any.
- In one profile of an overloaded gateway on the partly unoptimized build, X25519 had 16% of the samples, the door's system calls 20% and copying 7%.

One run of `flood.toml`, cut to 14 s, moved the p99 from 513 to 563 ms. Its generator was late in one second, so it is invalid.

## No connection beside a datagram

A phone stores that its last datagram was answered with nothing missed, and then dials only once a packet is overdue. By design that costs about one more round trip, once,
when it comes to a network that blocks UDP. A test counts the dials. The CPU that it saves was not measured.

## What failed

For path-1, a phone that had heard no gateway for a second raced a connection with small packets. It passed the narrow path's test within 3 s.
But a phone on a slow link that it has not measured looks the same, and that test's limit on bytes then failed. So it was left out.
