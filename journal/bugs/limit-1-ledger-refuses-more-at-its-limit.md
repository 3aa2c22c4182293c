# limit-1: at the ledger's limit, a transaction waited for seconds while newer ones committed

A model found it as it measured 0.5.0 with `bench-ledger`, where the longest wait was 5 to 18 s and the median under 1. It took a whole quiet machine, so it had no test.

## The test

[starving.rs](../../crates/gateway/machine/tests/rules/starving.rs) offers one gateway twice the limit for 5 s, or four times for 2 s, in virtual time. A quarter are claims. A refused sender comes back when it was told to, or after 0.1 s.
The figure is the longest that a transaction went on waiting once a newer one had committed. The limit is 2 s.

## Three causes

1. **The gate knew no transaction's age,** and told a refused one to pause for up to 30 s while new ones got in. A proof lives for 7.5.
2. **A proved claim was a claim,** with 3% of a full stage, although its proof was already spent.
3. **The credit was shared by bytes.** In that fair queue, a job of twice the others' size waits for the whole queue twice. This one needs no refusal, and we found it only because a figure stayed at 2,750 ms whatever we did to the gate.

## The fix

A proof names its reference block, which gives its age for nothing. The newer it is than its sender's oldest refused proof, the less of the stage it may fill, down to half at six blocks. A refused proof comes back within 0.5 s.
Proved claims count as payments, and jobs of up to 4 KiB go to the log in the order in which they came.

| Worst of the four loads, ms | Behind a full ledger | On full cores |
|---|---|---|
| Before | 11,130 | 32,000 |
| The order of jobs alone | 10,630 | 32,000 |
| The gate's changes alone | 2,750 | 1,630 |
| **Both** | **1,250** | **1,630** |
| Both, with half at 4 blocks | 1,130 | 5,000 |
| Both, with half at 8 blocks | 1,250 | 2,500 |

**On full cores the margin is thin,** as the last two rows show, and six was chosen on these loads. The likely cause is that the gate there cuts its rate until the queue is under half, and new calls then get in as before.

## What lost

| Idea | Why |
|---|---|
| One order for all senders | A flood with old references would keep every other sender's proofs out. Not built |
| The meter's own level as the cores' fullness | It is a sawtooth, and new calls got in at each trough: 5,000 ms |
| Half at 12 blocks | 2,250 ms behind the ledger, measured before the third cause was mended |

## What is left

Order holds within one connection, and among all datagrams. Between connections the gate shares fairly, so a phone with a session of its own can still be refused several times by chance.
A transaction of over 4 KiB still waits for the queue more than once, and one of over 16 KiB has the share of bulk. A gateway that holds 64 MiB of unsent proofs refuses more in no order.
