# region-4: with many gateways, a flight from the mirrors does not end

**[Watches](../replica-watches.md) and [a pace at the replicas](../replica-paces.md#the-flight-from-the-mirrors) mend it. Up to "The mend on real processes", this page is about 0.6.0.** A model found it in [a country's load](../country-again.md#the-flight-from-the-mirrors). [crush-2](crush-2-three-seconds-without-mirrors-stop-payments.md)'s window on reads mended it for 8 gateways.

**How it shows on one machine.** With 32 gateways, 300 taps a second and links of 3.6 MB/s, the mirrors paused for 3 s. The busiest replica's link went from 70% full to 100%, and every tap made 10 to 21 s later had no receipt within 5 s.

A run with no pause ended the same way, with 93% late. The machine was busy, and we suppose that its mirrors fell behind by themselves. So the case shows a collapse that lasts, but not that the pause began it.
With 54 gateways, six cores were too few for a verdict.

**Likely cause.** Each gateway's feed turns to the replicas outside any window, and its least window of reads is fixed, so both grow with the number of gateways. Calm already takes most of a link at that number. We did not trace which bytes filled it.

**To try.** Keep a feed on a mirror that is only a little behind while the replicas' probes are late, and let a replica bound the reads of all gateways together.

**The mend on real processes.** The case above ran once on each release build, on the same six cores of a busy machine.

| | The busiest link in calm | 10 to 21 s after the pause | Taps then with no receipt in 5 s |
|---|---|---|---|
| 0.6.0 | 42% | 100% | 26% |
| With watches and the pacer | 28% | 29% | 0% |

Calm now takes less of a link, so the same case presses less hard. We did not run it with narrower links.

**Test.** `payments_go_on_when_the_mirrors_of_54_gateways_pause` in [overload.rs](../../lab/sim/tests/overload.rs). The case on real processes is in the history of `tests/known-issues/scripts`.
