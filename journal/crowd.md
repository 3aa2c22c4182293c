# 500,000 listeners, and gateways that drove them in circles

## The problem

The evening peak with every paying phone cold and 500,000 listening had [failed twice](failures-in-three-zones.md#500000-listeners-two-failures). We blamed the test machines, and listeners that all
expect money and so ping every 4 s. The workload now has `background_share`, and this crowd is **490,000 in the background and 10,000 that expect money**. Listeners pay on their open connection. All other phones are cold.

```sh
tally bench workloads/real-phones.toml --until 110 --set cold_share=1 --set listening=500000 --set background_share=0.98 --cluster ...
```

A process there may open 20,000 files, so there are 54 gateways, three to a machine of 4 cores, in three zones 10 ms apart. One is killed at second 70. The other machines are as in [full-size.md](full-size.md).

At d92b42f it was calm for 55 s, with a cold p99 of 578 ms in a sample of seconds 30 to 50. Then it fell over, **before the kill**, recovered in part and fell again. The gateways' logs showed why:

| Second | 54 | 56 | 58 | 60 | 64 | 66 | 74 | 86 | 94 | 100 |
|---|---|---|---|---|---|---|---|---|---|---|
| Gateways that sent wallets away | 0 | 3 | 12 | 20 | 40 | 45 | 18 | 0 | 24 | 40 |

A gateway that found itself much slower than the **best** other refused **all** its listeners at once, about 9,000. Each then made a handshake with another gateway, which became slow in turn. Among 53 others, one is always quick,
not least one that has just lost its listeners. The same had happened while the crowd first connected, and left some gateways with 18,000 listeners and some with none. It may have been part of the earlier failures too.

## The options

| Option | Verdict |
|---|---|
| A wider margin | Not built. It only moves the point at which this starts, and keeps wallets on a thin link |
| Never send listeners away for slowness | Not built. A feed carries notes while anyone listens, so a thin link would stay full |
| **Compare with the median of the others** | Built. One with no room counts as the slowest, so if most have none, nobody rests. With two or three gateways the lower median is the best, as before |
| **Send 320 listeners away a second** | Built. The rest still get their notes, and leave with their next call. Half of these gateways together then cause 9,000 handshakes a second. We measured no other pace |

A gateway that is cut off still lets all go at once. Both changes went into one build, so we do not know each one's own gain.

## Results

| One run each, on the same 15 load machines | d92b42f | With both changes |
|---|---|---|
| Most gateways that refused at once: while the crowd connects; under load | 46; 45 | 16; **0** |
| Taps unpaid; outcomes late | 12.8%; 140,363 | **0; 0**, and a clean audit |
| Transactions/s | 13,113 | 17,321 |
| Cold p99; notice p99, ms, over the whole run | Never; never | 586; 543 |
| The same in the 10 s after the kill | Never; never | 670; 646 |
| Seconds in which the generator was late, and by how much at most | 75, by 16.6 s | 13, by 282 ms |

Both runs are **invalid**, since the load machines were two thirds busy. A late generator adds to the waits that it reports. Notices meet their target of 600 ms, and cold phones miss their 550.

A third run, with the changes and 26 load machines, had at most 14 gateways refusing while the crowd connected and none under load. One load machine was lost, with its record, so that run has no waits and no audit.

We did not measure a listener's memory here. A gateway with 10,000 took about 900 MB, and one with none about 870.

## The price

Background listeners stay longer with a gateway that really is slow. We gave one of two gateways `slow_link` on one machine, at half the peak, with old and new in turn. Every audit was clean, and every
run was invalid, with the generator late in 1 or 2 seconds.

| Notice p99 in the fault's first 10 s, ms | d92b42f | With both changes |
|---|---|---|
| 12,000 listeners, half in the background, two runs | 1,777; 1,594 | **2,135; 2,236** |
| 10,000 that expect money, one run | 1,315 | 1,061 |

For the rest of the fault it was 466 to 490 ms in all six. Ordinary payers' waits were the same.
