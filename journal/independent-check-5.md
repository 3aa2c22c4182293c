# The independent check at the full peak

**Commit 703f23e fails the check.** It lost no commit and spent nothing twice. The faults that failed [the last round](independent-check-4.md) no longer hold a phone for 5 s at that round's load.
But at the full peak, after all replicas lost power, the gateways stayed overloaded for 100 s, and some of their answers broke P3 or P4. Each commit ran once.

A model again read only the design, the docs, the `.proto` files and `--help`. No check was changed. [PROMISES.md](../tests/independent/PROMISES.md) has the list.

## The runs

Three networks ran side by side, in three zones 10 ms apart, for 30 minutes of faults in all. Each had `real-phones.toml`, and a client on a machine of its own.

| Network | Servers | Load | Faults |
|---|---|---|---|
| Five | As in the last round: 5 replicas | `--scale 0.3` | The last round's, with its seed 1713, order and targets, from 65 to 699 s |
| Changing | As in the last round: 3 replicas, upgraded from 447d41e under load, and then added to, given a key and removed | The same | The same |
| Peak | 3 replicas and 3 gateways of 4 cores, and 3 dispatchers of 2, as `operations.md` sizes them. Each machine had more cores for its virtual network. 500 provers a zone, so that 1,000 outlast one | 3 million wallets, 17,400 transactions/s | The same kinds, drawn with seed 2718, from 35 to 583 s |

The peak had 1,500-byte packets from 178 to 343 s. That took in three partitions, slow and lossy links, and a loss of power on all replicas from 184 to 200 s, on a dispatcher and on a gateway.
Its replicas kept 1 GiB of blocks, and had their stores on another disk.

A trial ran on c68748c. Its load generator ran out of cores, so the final run gave it 40 in place of 21 on the peak, and 8 in place of 7 on the others.

| | c68748c: five | Changing | Peak | **703f23e: five** | **Changing** | **Peak** |
|---|---|---|---|---|---|---|
| Transactions replayed | 3,854,956 | 3,798,152 | 10,086,028 | 3,839,347 | 3,818,843 | 9,131,122 |
| The client's calls | 756,306 | 551,870 | 531,244 | 649,571 | 608,022 | 468,257 |
| `PAYMENTS_GO_ON`; the longest gap, s | 0; 4.4 | 1\*; 5.1 | 0; 4.2 | 0; 2.8 | 0; 4.5 | **9**; 13.3 |
| `GATEWAY_SERVES`; the longest hold, s | 0; 4.5 | 1\*; 5.2 | **1**; 7.0 | 0; 2.8 | 0; 4.1 | **7**; 10.5 |
| `SUBSCRIPTION` | 0 | 0 | 0 | 0 | 0 | **11** |
| `FIRST_RECEIPT` | 0 | 0 | 0 | 0 | 0 | **1** |
| `JOB_GOES_ON` | 0 | 0 | 0 | 3\* | 0 | 0 |
| `REPLY_ID` | 0 | 0 | 0 | 0 | 2\* | 0 |
| `STALE_IS_TRUE`; `REFUSAL_FORM` | **1; 1** | 0 | 0 | 0 | 0 | 0 |
| Every other check | 0 | 0 | 0 | 0 | 0 | 0 |
| Slowest restart of a replica, s | 9.8 | 11.0 | 14.0 | 8.9 | 9.3 | 8.1 |
| `tally bench`: `unresolved_payments` | **9,443** | **16,181** | **119,332** | **5,429** | **15,032** | **675,072** |
| `backward_or_forked_reads`. Its other counts were 0 | 0 | 0 | 0 | 0 | 0 | **6** |
| Taps unpaid, of 2.1 or 6.0 million | 195 | 9,542 | 65,837 | 1,711 | 5,685 | 549,334 |
| Those that had heard "accepted" | 77 | 8,840 | 39,246 | 1,554 | 5,435 | 28,447 |

\* Very likely [our own mistakes](#our-own-mistakes). They were not judged again, so they stand.

## Findings on 703f23e

None of these was fixed in the commit that ran.

| | What happened |
|---|---|
| 1 | **The peak does not recover from an outage for 100 s.** Blocks came again at 206 s, but from 210 to 310 s the network committed 4,000 to 11,000 transactions/s. Each gateway had up to 600,000 reads waiting, refused tens of thousands of calls a second, and fell seconds behind the chain, while replicas and pool were about 20% busy. Further faults came meanwhile. All 27 gaps, holds and late subscriptions began between 206 and 311 s |
| 2 | **`accepted` was said of a committed payment.** At 224 s a gateway answered so at height 1,646, for an intent that was in block 1,634. The phone had also sent it to another gateway |
| 3 | **The benchmark got six answers that it counts as backward.** It printed five, from 242 to 266 s: three receipts, an `accepted` and a header, each 2 to 78 blocks below what the asker had seen. We could not tell whether a gateway or the benchmark is wrong. Our client's calls had no such answer |
| 4 | **Wallets learn outcomes late after an outage.** All but 473 of the peak's fell due during finding 1 or the 50 s after it. On the other networks 99% and 97% came after the loss of power on all replicas, and nearly all the rest after every gateway was killed. The generator was up to 3.7, 6.1 and 11.3 s late, so it causes some of them. But on the changing network the median one came 10 s after it was due |
| 5 | An outage of 16 s stopped receipts for 20 to 23 s, as replicas take seconds to start. Wallets give up after 20 s, so some accepted payments end as "never" |

The trial's peak came through the same outage far better, with 1.1% of its taps unpaid against 9.2%. Both the program and the generator changed between the runs, so we cannot say which made it worse.
Our guess is the generator: with twice the cores it delivers the retries that it had been too busy to send.

## Changed afterwards, and not checked again

The check has not been run on these three commits, which end at f5b9a74. So its verdict stands.

| Finding | Cause | Change |
|---|---|---|
| 2 | After a gap in its feed, a gateway reads each job's account again. Meanwhile it could still say `accepted`, with the new tip. That gateway had been 9 s behind | It waits for the account. A test in virtual time gave that answer before, and gives the receipt now |
| 3 | The wallet ignored the header in the answer to [a shed payment's question](late-outcomes.md), which was new since the trial. The benchmark counted that header as seen, and the wallet's next call asked for less. So no gateway need have gone backward | The wallet checks and keeps that header. Its test failed before |
| 1 | Not proven. From 220 to 240 s the trial's replicas served 67,000 to 98,000 reads a second, and the queues were nearly gone by 260 s. The final run's served 29,000 to 56,000, and the queues stayed until 310 s. 464bedf keeps the window for reads narrow while payments are shed, and the queue may itself keep them shed | 464bedf is reverted, with its test. It had shown a gain only in virtual time |

The causes of 2 and 3 come from reading the code, and fit the records. The trial, without 464bedf, also needed a minute to recover. The root is that half a million reads may wait in each gateway through
an outage. Refusing most of them with a time to return is what we would try next.

## Found in the trial, on c68748c

| What happened | Outcome |
|---|---|
| One of three machines of provers was 100 ms away for 8 s. Every gateway shed payments while the pool's queues were empty, and the peak fell to 5,000 transactions/s | Fixed in abb92d9. The final run stayed above 15,000 |
| Payments that were shed learned late that another copy had committed | [Changed](late-outcomes.md) in 5048808. The final run had none during that fault |
| A proof with three blocks left was refused as stale, because its account's last few had been late | Fixed in 5aebc8b |
| A gateway that was catching up refused a stale proof with no header, just after it had passed on a newer one | Fixed in 5aebc8b |
| The peak's gateways shed for a minute after the outage, and one held a wallet for 7 s | Changed in 464bedf, but see finding 1 |

## Our own mistakes

- **The client stood still for its garbage collector**, for longer each time, up to 4.3 s. That made the trial's two violations on the changing network, and very likely the last round's pause of 4 s. Since ab0a11c its longest pause was about 0.1 s.
- **`JOB_GOES_ON` counts a rebuilt payment as a job that was left alone.** The three jobs were accepted just after the provers' pause, and got a true "never" within a second or two, with 56 s or more to their deadlines.
  They appear to be second attempts, which lost their nonce to the client's own first. We kept too little to prove it. The check should ask whether the payment committed in time, and is not yet mended.
- **Fault times come from other machines' clocks.** Both replies without an id said "this gateway is stopping", in the upgrade. That is a known fault of 447d41e, but the calls were timed 6 and 20 ms after that program had ended.

With the client on its own machine, no stray datagram came. `GetNotePositions` was not refused as malformed during the upgrade.

## What the runs do not show

- **Speed.** The proofs were timers, and `tally bench` calls all six runs invalid as a measure of it.
- **How often any of this happens.** Most faults came once, on two seeds.
- **The peak on 1,000 provers**, or with 5 replicas. Nor whether finding 1 needs the small packets, which are costly on a virtual network.
- **An upgrade from dcd3bff**, by today's steps. Only [the second round](independent-check-2.md) began on it.
- **A store on S3, or one that is slow or down.** Nor a restore, a scaler, a moved replica, a new issuer, pool key or TLS authority, or a change of gateways.
- **Faults during the upgrade**, long faults, controls on the upgraded network, or wallets of 447d41e.
- **Bad links on the phones' side**, and slow or full disks on roles that keep no data.
