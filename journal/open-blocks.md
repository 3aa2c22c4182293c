# Judging a block while it is open

## The problem

On [the last full fleet](stairs-with-watches.md), the way from a batch to its receipt took 159 / 307 ms (median / p99) at 30,000 taps a second, and 226 / 490 at 70,000.
Judging and the trees took 31 and 64 ms of that at the median, and 152 and 168 at the p99. All of it came after the close, on replicas that were a third idle.

## The limit

Five replicas stand in regions a, a, b, b and c, with round trips of 30 (a to b), 50 (a to c) and 70 ms. The leader is in a. Times are ms after its close, and J is the judging that is left then.

| | In a | In b | In c |
|---|---|---|---|
| A replica knows that the close is committed | 30 | 15 | 25 |
| It has three attestations | 30 + J | 45 + J | 50 + J |
| A batch's way to the leader | 0 | 15 | 25 |
| From a batch to its receipt, with 62 for the close and J = 0 | 92 | 122 | 137 |

That is 117 over the three regions. A batch that has waited 25 ms at its gateway waits so much less for the close, which gives 92.
Every region needs an attestation from another, so the J that counts is never only its own.

## The design

Of all that a verdict depends on, only the block's clock comes with the close, and only the deadline is compared with it. So the ledger takes a block in **steps**: fetch, judge and write the trees, as it did for a whole block.
The close leaves one last step, the two lists and the header. No message or file changes, so a replica of 0.6.0 stands beside a new one, and the simulation's replicas each cut their steps differently.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How much to do early | Everything | Fetching alone leaves the writes, which are four fifths of the ledger's samples |
| A deadline near the close | Steps stop at the first batch with a deadline in the next two intervals. A close that passes a later one has the block judged anew | Guessing the clock would let anyone double the ledger's CPU with one transaction a block. Now the same sender gets only the old wait |
| What the caller must get right | Nothing. `Ledger::prepare` is a cache: the close uses it if its entries begin the block, and drops it otherwise | A protocol between the two, with cases for left-out directives, checkpoints and installs |
| A replica that is behind | It takes whole blocks, since steps begin only once the last block is applied | Steps cost CPU that it does not have |
| Entries that are not committed yet | Left alone | Only a has time to spare for them, and it waits for b's attestation all the same |
| The memory of dead states | Each step takes about as many dead nodes as it writes, oldest first | The first step would have freed a whole block's nodes, long before they were written again |

Two more changes bring the batches in time. A leader sends 128 KiB on after 3 ms, where it waited 50 ms for anything under 512.
And a large fleet's gateways sent their batches 65, 11, 2 and 0 ms before the last call, so half of a block came with the close. They now send them 75, 25, 6 and 0 ms before it.

## What each change gains

```sh
tally bench-ledger --zone-rtt-ms 30,50,70 --replicas 5 --gateways 6 --seconds 10 --rate 51000 \
    --pin replica=0-7 --pin gateway=8-31 --setting "replica.store.location='none'" --out run
```

One build had a switch for each change, and ran on 32 quiet threads of an EPYC without AVX-512. All five replicas share 8 of them, which makes judging as slow as it was on the fleet.
Each row is one run, and every audit was clean. The legs are read from histograms, whose buckets are 25 to 50 ms wide. The whole wait, from the call to its receipt, is exact.

| 51,000 a second | Judging after the close | Batch to receipt | Whole wait | Five replicas' µs |
|---|---|---|---|---|
| Before | 33 / 73 | 140 / 223 | 183 / 271 | 108 |
| Before | 24 / 49 | 130 / 199 | 173 / 258 | 99 |
| Steps | 9 / 29 | 124 / 198 | 161 / 247 | 112 |
| Steps, and the leader's 3 ms | 9 / 28 | 125 / 198 | 161 / 246 | 117 |
| **Those, and the gateways' gaps** | **4 / 18** | **115 / 194** | **153 / 235** | 109 |
| The same | 6 / 19 | 118 / 197 | 156 / 239 | 114 |

- Steps gain 12 to 22 ms, and the gaps 5 to 8 more. The leader's 3 ms gained nothing beside the old gaps. It stays, since a burst 25 ms before the close would otherwise wait for it, but we did not run the new gaps without it.
- The gateways of the three regions had means of 92, 120 and 140 ms, after 25 ms for the batch. The limit for those is 67, 97 and 112.
  The 25 ms that remain are the log's two syncs and hops (7), the last step (5), the margin before the last call (4), and the relays' timers and the hops to the gateway.
- The ten seconds' own p99s were within 4 ms of each other in both of the last runs. Each replica writes a checkpoint about every 4 s at this rate, if the last was cheap, but we did not record when.

At 170,000 a second the five replicas had 16 threads and used 13, so this is a starved fleet. The host also withheld more from the runs with the changes.

| 170,000 a second | Judging after the close | Batch to receipt | Whole wait | Five replicas' µs | Withheld, s |
|---|---|---|---|---|---|
| Before | 83 / 204 | 250 / 469 | 328 / 539 | 75 | 7.4 |
| Before | 56 / 98 | 180 / 297 | 245 / 360 | 65 | 6.1 |
| Steps | 19 / 74 | 173 / 298 | 241 / 364 | 76 | 0.7 |
| Steps, and the leader's 3 ms | 22 / 73 | 183 / 314 | 256 / 404 | 77 | 3.1 |
| All | 35 / 123 | 226 / 357 | 306 / 440 | 75 | 15.3 |
| All | 32 / 138 | 214 / 379 | 293 / 452 | 76 | 10.9 |

**Without idle cores, steps gain nothing that these runs can show.** The close waits for the step that is under way, and steps cost up to a sixth more CPU, since each hashes the tops of the trees again.
After these runs we held a block to eight steps.

The finished code (796ca2ee) then ran on another such machine. Three replicas, one in each region, have the same limit as five, and had 16 threads between them. These have no run of the old code beside them.

| | Judging after the close | Batch to receipt | Whole wait |
|---|---|---|---|
| 170,000 a second, three replicas | 6 / 18 | 134 / 226 | 196 / 281 |
| The same | 7 / 19 | 135 / 221 | 199 / 282 |
| The same | 5 / 14 | 177 / 279 | 229 / 364 |
| 51,000, five replicas | 5 / 19 | 118 / 197 | 165 / 290 |
| The same, with a replica of b held to one thread | 4 / 56 | 112 / 193 | 150 / 238 |

The starved replica took 20 ms after the close and the others 4, and one second in ten showed it, with a p99 of 327.
We take the third and fourth rows for feeds from another region: the run pauses leaders until a leads, and a gateway whose stream has failed stays where it lands for 16 s. We did not record the feeds.

## On the full fleet

One run of [the same stairs](stairs-with-watches.md), with reservations and the new gate too:

| Taps a second | Judging after the close | Close to proof | Batch to receipt | Target |
|---|---|---|---|---|
| 30,000, before | 31 / 152 | 53 / 232 | 159 / 307 | |
| 30,000 | 6 / 58 | 29 / 82 | **130 / 223** | 150 / 250 |
| 100,000 | 18 / 100 | 54 / 148 | **195 / 384** | 180 / 350 |

The spike's target is missed, [partly because feeds moved between regions](feeds-that-stay.md).

Beside one replica and two gateways of 0.6.0, two new replicas judged 60% of 194,000 transactions early. All three attested the same headers, and the audit of 0.6.0 was clean.

## Checking a group's signatures together

Every gateway's last batch comes with the close. A follower checked them one by one before it could judge any: about 100 signatures at 41 µs, with 54 gateways. It now checks up to 256 KiB of entries at once, at 7 to 20 µs a signature.
That is 2 to 3 ms a block by arithmetic. We did not time it alone.

## Not built

| Idea | Gain | Why not |
|---|---|---|
| Sending attestations straight to the gateways | None in the table of the limit: they already go from each replica to every other, and a gateway's replica is in its region | Five times the streams |
| Cutting slices while the attestations travel | Cutting took 1 ms at 51,000 and 3 at 170,000. In a, nothing travels | A watch that is added meanwhile needs the block cut again |
| Overlapping one block's judging with the next | None while judging takes less than an interval | Steps already fill that time |
| Attesting a close once it is stored, before it is committed | 30 ms in b and 25 in c | An attestation names no term. Three replicas can store one close in different terms and still lose it, so a receipt could be taken back |
| Verdicts before the block | See below | |

**Verdicts before the block** would remove the wait for the close, which is now the largest leg: 62 ms of a mean 140, less half of a group's gap. With a group each 25 ms that is 50 ms, at the median and the p99 alike.
Steps are most of the ledger's half of it, since each already ends with verdicts. What remains is the dear part: a clock in each group, five times the attestations, a second kind of receipt that wallets of 0.6.0 cannot read, and its place in a resume after lost blocks.
The payee would still wait for the block. It is a tenth of a cold payment's wait, so it should follow only if a fleet still misses its p99 by about that much.

## What stands in the way

A gateway takes its blocks from one replica, and leaves it only once a slice is 150 ms late or its probes stay slow. So a replica that is slower by less than that shows in the waits of its own gateways.
Steps hide a starved replica's judging for as long as it keeps up at all, but not its other delays.
