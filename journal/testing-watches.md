# Testing watches, the pacer and the upgrade from 0.6.0

A model that had written none of the code tried to break [watches](watches.md), [the pacer](replica-paces.md), [the quiet fleet](quiet-fleet.md) and the client's new link, on real processes.
It found no wrong answer, no lost money and no hang. It found [one silent refusal](bugs/gateway-upgraded-first-gives-no-reason.md), which is mended, and that long reads start more slowly.

## What is promised, and how it was checked

Each node had a network namespace of its own, and replicas, gateways and mirrors had disks that lose what was not synced. Independent clients paid, claimed, raced, chained, listened and read, by session, gRPC and datagram.
Every call and answer was recorded, and then held against a replay of the chain. Command-line wallets paid, watched and restored beside them.

| Promise | Check |
|---|---|
| A receipt is never taken back, and no note is spent twice | Every verdict is computed anew, every receipt is found at its place, and the replicas' chains are equal |
| `never` is final, and its reason is true | No such transaction is in the chain, and the reason holds at the answer's height |
| An accepted payment outlives its gateway | Its payer leaves, and asks only replicas. It must commit |
| A listener misses nothing when a stream moves, a gap passes 64 blocks, a mailbox overflows a slice or a watch starts again | Each page has exactly the chain's notes between its positions. Each `wallet watch` prints each payment once |
| No answer is below `min_height`, or stale | Each is compared with the heights that any client had seen before |
| A payment commits once, also from two devices | Both devices send one key at once. In the end a restored wallet's balance must equal the sum of the payments |
| No payment fails in a rolling upgrade | No wallet's command fails, and `tally bench` leaves none unpaid |

The machine was shared, with a load average of 55 to 560 on 32 cores. So counts are sound, and times are not.

## Faults

| Run | Faults | Transactions | Calls | Accepted and left | Wrong answers |
|---|---|---|---|---|---|
| Any fault on any role, two at once | 30 | 10,312 | 56,895 | 9 | 0 |
| Replicas and their links to gateways, two at once, with floods | 39 | 5,423 | 41,632 | 1 | 0 |
| A short pool and no mirrors. Gateways are killed or lose power. Wallets of 0.6.0 | 13 | 6,093 | 44,021 | 73 | 0 |
| A shorter pool. Gateways stop, and replicas stutter | 13 | 5,945 | 53,433 | 597 | 0 |
| Faults of 11 s, which is 88 blocks, with floods: a gateway is cut off or paused, its feed's replica is paused or killed, it starts in an outage, or all mirrors pause | 14 | 6,123 | 47,006 | 10 | 0 |

A flood is one transaction with 255, 256, 257 or 300 notes for a mailbox that has a listener. In those runs listeners also left for 9 to 16 s, so that their watches ended at about the time that they came back.

Five listeners heard a note 5 to 9 s late. Each did so during or just after a fault that lasted longer.

**One run failed the check that every server serves within 5 s of the last fault.** In the second, all three mirrors stayed `catching up` for about 30 s after a pause of 3 s, and took two or three blocks a second. A replica that had lost power took 7 s. Gateways read from the replicas meanwhile.
The load average was rising past 300. The pacer's floor gives a mirror 1 MB/s, which should be several times what those blocks needed. A mirror of an earlier release had been seen as slow on a busy machine, and its sync for each block was suspected.
The cause is not confirmed. In the last run, on a calmer machine, the mirrors twice came back from 11 s within the limit.

## The upgrade

Wallets of 0.6.0 paid, watched and restored throughout, and none of their commands failed.

| Order | Result |
|---|---|
| Replicas, dispatchers, gateways, provers, mirrors, `--finish` | 28,186 transactions, and a clean record. An early `--finish` was refused, and named an older node |
| The same with five replicas, with 15 to 35 ms each way between zones. One gateway went back to 0.6.0 and forward again | 44,149 transactions, and a clean record |
| A gateway first, then a mirror, then a dispatcher, then the replicas | No wrong answer. That gateway served no payment until one replica was new, and did not say why |
| A gateway first, with the mend | It says why. `tally bench` made 17,890 payments, and none was unpaid |
| Replicas, dispatchers, gateways and mirrors, and then all back to 0.6.0 in the opposite order | None of 19,756 payments was unpaid, and the longest took 1.3 s |

After `--finish`, a `tally bench` of 0.6.0 cannot audit its run, and says to upgrade the program. So the first two rows have no count of its unpaid payments.
Until `--finish`, neither `tally status` nor a plain `tally upgrade` says that this step is left. Nothing unsafe stays open meanwhile that we know of.

## A restore after lost blocks

All replicas were put back to older disks and resumed, while the gateways and a `wallet watch` ran on. That was done once without a mirror and with wallets of 0.6.0, and once with a mirror and new wallets.
Both times the wallets named the four lost payments, a payment that was sent in the outage committed once, and restored wallets had the right balances. Release 0.6.0 behaved the same.

## Long reads on an idle network

Both programs ran in turn on the same data, six times each, in two networks of 174,000 transactions. The wallet had received 20,000 notes. No read failed, also when 24 wallets restored at once.

| Seconds, least to most | 0.6.0 | Paced |
|---|---|---|
| `wallet restore` | 0.8 to 4.6 | 1.2 to 5.7 |
| `tally audit` | 0.9 to 7.7 | 2.9 to 8.1 |
| 24 restores at once, three times each | 5.5 to 14.0 | 6.0 to 13.1 |
| An empty replica until `tally status` passes | 0.5 to 6.3 | 0.5 to 3.6 |

The spread is the machine's. The best runs differ by 0.4 s for a restore and 2 s for an audit, which fits a rate that starts at 2 MB/s and takes 2 s to reach 125. A backup reads the replica's own disk, and was not timed.

## A false lead

With a short pool, `wallet watch` printed payments up to 56 s late. It prints a payment once it has claimed it, and claims wait behind payments. With no faults, the same load gave 52 s on 0.6.0 and 48 s on the new program.

## Not tried

The Python binding, wallets of 0.5.0, more than three gateways, and a gateway at its limit of watches.
