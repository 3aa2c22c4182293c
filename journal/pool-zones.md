# Proving in the gateway's zone, and leaving the silent sooner

## The problem

In [three zones](three-zones.md) two jobs in three crossed a zone on the way to a dispatcher, and again to a prover. A dispatcher that
vanished kept its jobs for six late pings, and a vanished prover for a lease of 600 ms. The second attempt could then meet another dead prover.

## Zones

| Question | Option | Verdict |
|---|---|---|
| Which dispatcher? | The account's, by hash, as before | Copies always meet, and two jobs in three cross |
| | The zone's, always | Not built. A zone with too few provers would queue beside idle slots |
| | **The zone's while it has free slots, else as before** | Copies meet whenever jobs wait, which is when phones send them and when a proof is dear |
| How many provers has a dispatcher? | Those of its zone | Not built. With all provers in one zone, one core would dispatch everything |
| | **An equal share, its own zone's first** | Built |

Equal shares alone are stable with every prover in the wrong zone. So a dispatcher also calls its zone's provers home until they alone fill
its share, and whoever is then short calls strangers first. The number at home only rises, so this ends.

In virtual time (`prover/tests/limping`: 200 provers, 85% busy, all starting at one dispatcher) no job crosses to a dispatcher and under 1% to a prover.
The p99 in the pool is under 205 ms. With one gateway of three gone it is 212 ms, at 58, 66 and 85% load.

## Silence

Leaving a dispatcher is dear: links are reset, it rests for 2 s and stands trial for one. Virtual machines pause for 100 to 300 ms, so that
verdict cannot simply come sooner. There are now two. After three silent pings, while another dispatcher speaks, its running jobs are sent
elsewhere and its provers are called, and it is back in use with its next word. Behind a long queue this is skipped, since the whole queue would follow the provers.

| Virtual time | Longest time in the pool | Cost |
|---|---|---|
| A dispatcher freezes; two of them, 85% busy. p99 of the worst second | 590 ms, where [the earlier rule](pool-limping.md) had 853 with five times the provers | |
| One of three freezes, 40% busy | 601 to 643 ms, two proofs included | |
| Its zone's provers go with it, with only the rule above | 1,103 ms | |
| The same, with echoes for late provers | 657 ms | |
| A pause of 120 ms | 329 ms | No proof repeated |
| A pause of 300 ms | 525 ms | 223 proofs repeated, of 3,400 a second, and no rest |

The 1,103 ms came from a prover or two of the lost zone that served another. We did not shorten the lease, which would repeat every slow proof. A prover that is late
is sent an echo, and loses its jobs if that is not answered within 100 ms while others speak. They go only to a prover that has answered since it fell silent.

A dispatcher used to wait 200 ms after calling any prover. Gateways notice a loss up to a ping apart, so the first one's word would have delayed most of the move.
It now counts those it has called as its own, and need not wait.

## Naps

The evening peak for 20 s without its payroll, on one quiet 32-core machine, in three alternating runs:

| A dispatcher's turn | p50, ms | p99, ms | Dispatchers, µs a transaction | All servers |
|---|---|---|---|---|
| **2 ms** (77567ad) | 361, 354, 356 | 519, 511, 515 | 33, 33, 37 | 171, 160, 180 |
| None (f18dadf) | 354, 351, 353 | 513, 508, 510 | 52, 48, 51 | 192, 175, 190 |

That is 3 to 6 ms for 9% more CPU, where we had calculated 8 ms. We first took the time. Then the calm p99 in three zones turned out to be 535 ms against a target of 560, while
other changes had taken the servers to 200 µs and more. So the naps are back. A real prover never napped. A timer prover sleeps for up to 1 ms
to end its timers on time, and gathers its kernel runs inside the proof's 200 ms; both stay.
