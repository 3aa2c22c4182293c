# A payment that is shed may still commit

## The problem

Over the limit, [3,222 of 5.9 million payments](full-size.md#over-the-limit) had committed 5 to 8 s before their wallets knew. The independent check saw the same, and a gateway that for 7 s after an outage
would not tell a phone of a payment that was already in a block.

A refusal speaks for one copy, and its pause of up to 10 s silenced the wallet about all of them. We had mended that only for wallets that had heard "accepted". But a copy can be at large with no sign of it: the client
may have left one at a gateway that fell silent, or the network may have repeated the bytes, as the workloads do for 1% of them. `public.proto` always said that a refusal leaves the outcome unknown.

## What changed

- **A payment that is shed asks for its outcome** every 3.5 s, and sends nothing again before its pause is over. It asks three times, and three more after a lost call, a slow refusal or "accepted".
  So the cost is bounded for each payment, and does not grow with the crowd that waits. Claims do not ask.
- **A full gateway makes that question cheap.** If its own accounts show no change and over 64 reads are under way, it refuses. A committed one goes to a replica, ahead of other reads. In virtual time 2,000 questions cost under 100 reads.
- **A child's receipt ends its ancestors' pauses.** We had missed this. Seven late outcomes were left in one run, and each came in the very millisecond of the receipt of an earlier claim, which had been shed.
- **A gateway that is far behind keeps room for 1,024 of phones' calls about payments.** It refused every call at its door, where nothing knows what has committed.

## Measured

On one machine of 16 cores, with builds running on its other cores: 2,500 taps a second for 20 s, 100,000 wallets, four notes in five claimed, 1% of submissions repeated and a give-up time of 12 s.
Both dispatchers are under `slow_link` from second 1, which lets through about 2,300 transactions a second. Each run has 50,409 taps and was valid. The versions took turns, though not strictly.

| Version | Outcomes late, in each run | Transactions/s |
|---|---|---|
| ab0a11c | 67, 70 | 2,177; 2,168 |
| 464bedf, just before this | 56, 78, 72, 53 | 2,278; 1,527\*; 1,608\*; 2,295 |
| The questions alone | 0, 7, 0 | 1,227\*; 2,232; 2,119 |
| **With ancestors' receipts (22cc40d)** | **0, 0, 0, 0** | 2,137\*; 1,771\*; 1,740\*; 2,137 |

In the starred runs the gateways left one of the two dispatchers as slow, though both links were equally full. That happens with and without this change, and **is not mended**. It did not happen in the two runs of ab0a11c,
which are too few to blame a later commit. The other runs are 2 to 8% below the two unstarred ones of 464bedf, and level with ab0a11c. We cannot tell that from noise.

## Options that lost

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Shorter pauses for everyone | Retries carry a witness, and grow with the crowd. That was [the collapse](shedding.md) |
| Ask only after a visible sign of doubt | It misses the copies that the network repeats. Only 3 of 20 late payments had heard "accepted" |
| Relay every question | Reads already queued by the ten thousand at full size |
| Say "pending" from the gateway's own accounts | It holds 8 bytes of each commitment, so it could say that of an intent that can never commit |
| Let the door know recent commits | It helps only when the wallet calls, and the pause was what kept it from calling |

## Not shown

- Nothing here was run at full size, or with the gateway's cores as the limit, where each question costs most.
- The reserved room has a test and no measurement. The gateway that was silent for 7 s had 100,000 jobs and 450,000 waiting reads, and its thread was full. The room does not shorten that queue.
- A copy that commits after the third question, or during the pause of a `POOL_FULL`, is still learned only when the pause ends. Wallets of 447d41e do not ask at all.
