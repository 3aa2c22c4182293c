# Three regions, and the loss of one

## The problem

At 51,000 transactions/s in three regions, 30, 50 and 70 ms apart, release 0.4.0 left 13% of taps unpaid while the leader's region was cut off.
One gateway refused 56,000 calls a second and its neighbour 1,300. Nobody had reproduced that, since it took separate machines and no run recorded each gateway's load.

So the benchmark first got zones of its own, and `gateways.csv` (fa0ca161). The runs below use `small-country.toml` with 100,000 wallets, a flat rate for 52 s, and a fault of 22 s.
Each is **one run, on six cores that builds shared**, and about half were invalid by one to three late seconds. Trust the ratios of calls, and not small differences in the waits.

## Why the survivors' loads were uneven

The first run reproduced it at only 300 taps a second. There were two causes.

| The busiest survivor's calls over the idlest's | Before | Calls spread (5c0ce101) | And distances told (9378e40f) |
|---|---|---|---|
| `pause`, 300 taps/s, four in five cold | 1.83 | | |
| `partition`, the same load | 1.62 | 1.25 | |
| `pause`, 900 taps/s, one in ten cold | | 1.44 | 1.17 |

**A call that named a lost gateway went to the next one in the list.** The generator's extra reads name a random gateway, and are over half of all calls.
So a neighbour took two shares of them, or three if a region's gateways are listed together. Wallets' own calls never did this, so that part of the old result was probably the benchmark's doing.

**Back ends left gateways that were merely far from the leader.** After the first fix, the two gateways beside the new leader gave 1,851 and 2,102 receipts, and the other two 1,489 and 1,475.

| Option | Verdict |
|---|---|
| A wider margin for all | Not built. It must cover 70 to 140 ms of distance, and a gateway that is 150 ms slower must still be left |
| The client learns each gateway's usual wait | Not built. The usual wait changes just when the leader moves, and a gateway that is slow from the start would be excused |
| **The gateway tells its distance with each receipt** | Chosen. It already measured that for its own admission. It costs two or three bytes, and a client believes at most 200 ms |

Back ends of 0.4.0 ignore the field, and go on preferring the leader's region.

## Elections

These are from [the log's simulation](../crates/ledger/consensus/src/sim/regions.rs), as the mean and the worst time from the fault to a commit. The first row has 30 seeds, and the others 12.

| | The leader's region is lost | The same after stutters, so that Raft's turns decide |
|---|---|---|
| Before | 651; 1,087 ms, up to 2 terms | 1,041; 2,243 ms, up to 3 terms |
| Turns grow with the distance | 707; 1,147 ms, up to 2 terms | 773; 870 ms, 1 term |
| A follower also waits for a far one's answer | 488; 603 ms, 1 term | Not timed again |

When the lone replica of a region led, the four followers could make two majorities, whose best candidates were 70 ms apart and had not heard each other.

**Wrong guess.** We expected that a leader's hiccup of 140 ms would cause elections at these distances, and meant to add the distance to the followers' patience.
The test passed before any change, so the patience stays.
A new leader's 20 ms wait for other batches stays too. Waiting 70 ms for far gateways would cost the near ones about what it saves those. That was reasoned, and not measured.

## Where the leader sits

In the first run the election went to the far region, whose majority is 50 ms away where the others' is 30, and the lead stayed there.
The leader now hands over to a replica that is nearer to a majority both at best and at present. With only the second condition, a leader's own load could move the lead for ever.
The 10 s of evidence keep that hand-over out of the time in which a returning region catches up.
On real processes such a hand-over took 120 ms, and that second's p99 was 812 ms against about 600. We did not measure the gain in calm alone.

**Our mistake.** Followers at first gathered that evidence too. In a run with `zone_rtt_ms = [70, 50, 30]`, a new leader at once handed back to the frozen one, whose last report was under 2 s old.
Receipts stopped for 1.8 s, and the cold p99 of those 10 s was 2.5 s. Only a leader now gathers evidence, and only of a replica that answers.

The old rule for slow links compared whole round trips. A replica 100 ms from two close ones counted as slow, and a leader whose links had gained 150 ms did not, beside followers 70 ms apart.
Each link is now judged by what it takes beyond its own distance.

## What is left

- A zone that is cut off from the others while phones still reach it is the worst case. The cold p99 of the next 10 s was 1.6 s in two runs, where a frozen zone gave 0.7 to 0.9 s.
  We infer that the gateway, which answers pings, holds the payment until the phone's hedge.
- While a region is gone, the cold p99 was 680 to 830 ms.
- In the run that showed our mistake, on far busier cores, it was 935 ms, and the survivors' loads were 1 to 1.49 in favour of the leader's region despite both fixes. That is untraced.
- Phones that listened in the background at a frozen zone learnt of notes only when it thawed.
- A server's link still guesses 10 ms until its first measurement.
- A valid run with `kill`, at 300 taps a second, also missed a fifth: its loads were 1 to 1.27.
- In seed 3 of the whole simulation, payments waited about a second for a prover just as the region returned, and took up to 2 s. That fails its test, which had passed before the pool got cells. The cause is untraced.
