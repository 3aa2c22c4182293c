# After all replicas stopped at the peak, outcomes came late and gateways were overloaded twice

## Found by

A model that read the record: [the fifth independent check](../independent-check-5.md), finding 1.

## How it showed

```sh
tally bench workloads/evening-peak.toml --out run --until 110 --set wallets=1000000 --set 'bursts=[]' \
    --set 'rate=[[0,8000],[10,10000],[110,10000]]' \
    --set 'fault=[{at_s=20,role="leader",action="kill",for_s=16},{at_s=20,role="follower",action="kill",for_s=16},{at_s=20,role="follower",action="kill",for_s=16}]'
```

The audit failed with late outcomes. Receipts came back within 2 s of the first block, but 8 s later the gateways shed payments again.

## Cause

We logged each late wallet's calls. The commonest all had one shape: the payment gave up or lost its nonce, the wallet read its account to learn the outcome, and that read took 5 to 9 s.
It waited behind up to 680,000 reads that the two gateways had kept through the outage. For 8 s those went through a narrow window, hardly faster than new ones came.
The window then widened, half a million answers came at once, and payments waited behind them for up to 3 s. In one run a gateway sent its wallets away for 3 s.

The generator was not the cause. In those traces no answer waited 100 ms for it.

## Fix

While no replica serves, a gateway keeps about 49,000 of its callers' reads, shared among connections, and refuses the rest as `OVERLOADED`. Questions about outcomes and the gateway's own reads are not refused.
The window is narrow for 1 s after the feed has caught up, where it was for 8 s. The two changes were not measured apart.

## Measured

On an idle virtual AMD EPYC with 32 threads, with timer proofs. Both programs had the log of calls in their generators. The old one ran with `--until 58`, which takes in all of its second overload.

| | Late outcomes, in each run | Most reads waiting | Unpaid taps | Accepted and never committed |
|---|---|---|---|---|
| 0f5b8a6 | 174, 63, 116, 132, 102, 95 | 604,000 to 678,000 | Not kept | 18, 0, 0, 0, 0, 0 |
| With the fix | **0, 0, 0** | 99,000 to 176,000 | 0.019%, 0.012%, 0.005% | 56, 2, 0 |
| 9d405d05 | **0, 0, 0** | 93,000 to 145,000 | 0.005%, 0.004%, 0.004% | 1, 0, 0 |

Every other count of the audit was 0. With the fix, taps from the third second after the first block on had a p99 of under 0.7 s, in the 13 s that we looked at.
Receipts stood still for 16.9 to 18.1 s, and a payment has 20 s. Nearly all unpaid taps were made from 19 to 22 s.

The command still exits with 1, as the generator is over 100 ms late in 6 to 8 seconds, by up to 1.1 s, while it takes 170,000 receipts and builds their claims. So the runs measure no speed. It had [too few threads](bench-1-generator-is-late-after-an-outage.md), and is now late in 2 or 3.

## The accepted payments that never committed

We had gateways log each promised job that ended with no commit, and ran the command at a tenth and at 3% of its load, on a machine that other work had overloaded. Payments have 20 s.

| No block for | Heard `accepted` | Never committed |
|---|---|---|
| 17.0 s | 4,973 | 0 |
| 20.0 s | 16,843 | 9,809 |

In the second run the gateways ended 10,241 jobs, copies included. Of those, 10,082 had deadlines before the first block. Another 148 were in batches, and had deadlines within the half second in which four blocks took the backlog.
The last 11 waited on a parent that had not committed. None was dropped with time left and nothing in its way. We infer that the few at full size were of the second kind, as that backlog is over ten times as long. We did not run it again.

**This stays.** The job ends by its own deadline, which the ledger must keep, or a wallet that has called it failed would pay twice. And no gateway knows how long an outage will last.
Saying `accepted` to nobody during one would keep every phone online through the short ones, and would still leave the payments that were accepted just before it.
`a_payment_that_is_accepted_as_an_outage_begins_outlasts_it` in [quotes.rs](../../crates/gateway/machine/tests/rules/quotes.rs) is expected to fail.

## Tried and wrong guesses

- [We had argued](../after-an-outage.md) against refusing reads, since their wallets come back. They do, but spread over their pauses, and a read that comes after the outage no longer waits for those that came in it.
- We guessed that the rush of claims made the second overload. It comes in the fixed program too, and payments do not notice it.
- Our first comparison built one program for both sides. That is why the old one has six runs.
- On 16 cores that other work had overloaded, the old program was shedding before the fault. That run showed nothing, and the fix was not run on few cores or on separate machines.

## Test

`however_many_reads_come_in_an_outage_none_waits_long_after_it` in [reads.rs](../../crates/gateway/machine/tests/rules/reads.rs) failed before the fix.

## Cost

In an outage of over about 3 s at the peak, further reads are refused. Their wallets ask again about every 2 s, where they did every 8 s. The benchmark's extra reads are not repeated, so it understates that load.

## A try at a smaller case

Two gateways shared half a core, under 1,000 taps a second with a tenth cold, and every replica was killed for 45 s. In one run with [crush-4's changes](../refusals.md), no outcome was late, and no tap from 7 s after the restart waited over 5 s.
So it still has no test below the full peak. That has not been run again.
