# queue-1: accepted claims that fall due starve accepted payments

**Found by** a model that tested [record-2's fix](record-2-accepted-payments-miss-their-deadline.md), which caused it.

**How it showed.** On a pool of 5 proofs a second, 150 claims heard `accepted`, and 12 phones then kept the pool busy. At four fifths of their time all the claims fell due, and the pool proved nothing else until their deadline.
The 12 open payments had heard `accepted` on quotes of 2.2 s, and all expired. With a wallet's usual times, payments would stop for two minutes.

**Cause.** A due job went before everything. That is safe only for a job which the later quotes have counted. No payment's quote counts a claim, or a heavy account's payments whose places are still to come.
Their own quotes leave out later payments, so any number of them can be promised. A chain of 150 payments from one account did the same as the claims.

**Fix.** In the dispatcher's `promises.rs` (since replaced by [the line](../../crates/pool/dispatch/src/machine/promised.rs)), a due job leads only its own class.
While a claim is due, claims get one proof in 8 in place of one in 50. A due payment whose place is still to come takes the heavy accounts' turn, which is every other one at most.
Neither gets more than its usual share unless the whole line of payments should be proved before the first promised one is due.

**Result.** In the case that showed it, all 330 payments commit, the slowest in 2.9 s. Of the 146 accepted claims 129 expire, where 64 did. With the chain in their place no other payment is lost either, and 98 of its 146 expire, where 60 did, and 128 on 71001ba.
One run of record-2's surge lost none of 45,926 accepted payments, with a clean audit. The machine was shared and the generator ran late in 18 seconds, so the benchmark calls it invalid.

**Considered and left.** Serving due jobs by deadline saves only the payments whose deadlines are before the claims', and still stalls those until they are due.

**The rest: promises that the guaranteed share cannot keep.** Those claims and chain tails still expired after `accepted`, as on 71001ba.
A job that later ones may pass is now also quoted its *longest wait*: until its place comes, and then for those ahead at the least share that its class is sure of.
That is one proof in 100 for either kind of claim, and every other turn for heavy accounts. The gateway promises a job only if that wait fits, for its ancestors too. Any other hears `POOL_FULL` with `is_queued`, and keeps its place.
A payment lifts the claims below it, so their longest waits do not count against it. Without that, it would be refused in the moment before they are quoted again.

| The two cases that showed it, one run each | Heard `accepted` | Of those, expired | Other payments lost |
|---|---|---|---|
| 150 claims | 0, where 146 did | **0**, where 129 did | 0 of 337 |
| A chain of 150 | 13, where 146 did | **0**, where 98 did | 0 of 328 |

No more of them commit than before: 138 claims and 128 of the chain expire, and their callers were told to stay. A pool that shrinks, or a dispatcher of 71001ba, which quotes no longest wait, can still break such a promise.

**Tests.** In the dispatcher's [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs), the three about jobs that fall due fail without the first fix.
`every_job_whose_longest_wait_can_be_promised_outlasts_a_busy_spell` replaces the expected failure, and the gateway's [quotes.rs](../../crates/gateway/machine/tests/rules/quotes.rs) has two about longest waits.

**Cost.** While promised payments have no time to spare, a due claim or chain gains nothing by its promise. A claim with a wallet's 10 minutes is promised only if those ahead would take the whole pool under about 5 s,
and a chain only as far as an eighteenth of the pool would prove it. The rest have no standby, and wallets of 71001ba send them again every 2 s.

**A short-lived payment on many claims.** Such a payment used to be promised on too short a quote, and so fell due and got half the pool. It now keeps to its account's sixteenth. One run each, with 20 s to live on about 20 queued claims, in a busy pool of 10 proofs a second:

| Program | It heard | It ended |
|---|---|---|
| 71001ba | `accepted` | Expired |
| f36c083a, before the longest wait | `accepted` | Committed, after 18.0 s |
| 1c8e7297 | `POOL_FULL` | Expired |

Letting a heavy account's payments fall due with no promise was built and undone. One account then took 32 of 64 turns from other payers, where its share is 4, and any account could have that by setting short deadlines.
`a_chain_that_was_not_promised_keeps_to_its_share_however_short_its_time` failed with it. Tally's own wallet replaces its queued claims when it pays, unless the payment needs notes that cannot ride with it.
