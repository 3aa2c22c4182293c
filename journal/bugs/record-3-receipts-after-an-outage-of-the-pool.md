# After an outage of the pool, some receipts take over 5 s

What is left of this is among the [limits](../../README.md#limits). That is no fix: a backlog of over 5 s of work makes some payment wait that long in any order.

## Found by

A model that read the record: [When all provers return at once](../provers-return.md).

## How it showed

```sh
tally bench workloads/evening-peak.toml --out run --scale 0.33 --until 45 --set wallets=300000 --set 'bursts=[]' --set 'payer_skew=[]' \
    --set 'rate=[[0,10000],[45,10000]]' --set 'fault=[{at_s=15,role="provers",action="kill",for_s=10}]'
```

Taps in the second in which the provers return waited a median of over 5 s. A test in virtual time had also been eased from 4 s to 5 before it first landed. At 4 s it failed, with 4.17 s.

## Cause

Two faults took the returning provers' time:

- Every attempt that was lost with its prover went ahead of the queue. Nearly half of those are claims.
- New jobs were checked until the provers' echoes showed their links to be full, which took most of a second.

The rest is the backlog. The outage leaves 30,600 payments to a pool that proves 6,600 a second, in rounds of 1,320. The last round ends 4.8 s after the provers have joined.
Blocks have by then stretched to half a second, for the phones that prove for themselves, and a header's promise cannot be taken back. So the last payments take up to 5.3 s and a round trip **in any order**, even if joining took no time and no claim were proved.

## Fix

When the first prover returns to a backlog, lost attempts go back to their places in the queue, and the provers count as late until a few echoes show otherwise.
Provers that were restarted are not shared out for half a second, as those that were paused already were not. These were not measured apart.

## Measured

On an idle virtual AMD EPYC with 32 threads, with timer proofs, old and new in turn. One or two [other small networks](record-9-gateways-leave-one-of-two-full-dispatchers.md) ran beside it. Every audit was clean, and no tap went unpaid.
Times are ms, for ordinary taps. Held taps are the 30,600 that were waiting at the restart, and count from then.

| | First receipt | Held taps over 5 s | Longest held | Median of the taps in the next second |
|---|---|---|---|---|
| 04ffbbc | 873, 628, 549 | 4,297; 1,787; 2,017 | 6,251; 6,383; 6,041 | 5,275; 5,167; 5,148 |
| With the fix | 662, 598, 581 | 1,238; 1,514; 3,650 | 6,126; 6,065; 6,051 | 5,082; 5,091; 5,115 |
| 04ffbbc again | 990, 636, 586 | 5,218; 1,699; 1,931 | 6,474; 6,097; 6,047 | 5,437; 5,128; 5,143 |
| 9d405d05 | 639, 1,007, 548 | 1,197; 2,721; 3,560 | 6,108; 6,619; 6,277 | 5,069; 5,207; 5,097 |

So receipts resume in about a second, but **this command does not give every payment its receipt in 5 s**, and the gain is under 0.1 s. In virtual time, where links are the limit, the longest wait fell from 4.17 to 3.69 s.

## Weighed and not built

| Option | Why not |
|---|---|
| Let new payments pass the backlog | That would meet the median and the known issue's test. But the backlog would then get only the pool's spare rate: about 9 s here, and nearly a minute in a pool that is 85% busy, which is past its deadlines |
| Give claims no turn while the backlog lasts | It gains 0.09 s, and breaks the rule of one proof in 50 |
| Stretch blocks less in an outage | It gains up to 0.37 s, and slow phones could not prove for themselves when they most need to |

## Test

`machines_that_carry_twice_the_load_spend_their_time_on_the_backlogs_proofs` in [returns.rs](../../crates/pool/prover/tests/limping/returns.rs) has its 4 s again, and
`a_claim_that_was_lost_with_every_prover_waits_behind_the_outages_payments` is in [leases.rs](../../crates/pool/dispatch/tests/machine/leases.rs). Both failed before the fix.
The case that demanded a new payment's receipt within 5 s, behind 8.5 s of work, was expected to fail. It is now `test_receipts_resume_in_5_s_and_then_come_at_the_pools_rate`, which must pass.

## Cost

A claim that was being proved when the whole pool went waits behind the outage's payments. Jobs hear `accepted` about a quarter of a second later after the return.
