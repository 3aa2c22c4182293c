# queue-1: accepted claims that fall due starve accepted payments

**Found by** a model that tested [record-2's fix](record-2-accepted-payments-miss-their-deadline.md), which caused it.

**How it showed.** On a pool of 5 proofs a second, 150 claims heard `accepted`, and 12 phones then kept the pool busy. At four fifths of their time all the claims fell due, and the pool proved nothing else until their deadline.
The 12 open payments had heard `accepted` on quotes of 2.2 s, and all expired. With a wallet's usual times, payments would stop for two minutes.

**Cause.** A due job went before everything. That is safe only for a job which the later quotes have counted. No payment's quote counts a claim, or a heavy account's payments whose places are still to come.
Their own quotes leave out later payments, so any number of them can be promised. A chain of 150 payments from one account did the same as the claims.

**Fix.** In the dispatcher's [promises.rs](../../crates/pool/dispatch/src/machine/promises.rs), a due job leads only its own class.
While a claim is due, claims get one proof in 8 in place of one in 50. A due payment whose place is still to come takes the heavy accounts' turn, which is every other one at most.
Neither gets more than its usual share unless the whole line of payments should be proved before the first promised one is due.

**Result.** In the case that showed it, all 330 payments commit, the slowest in 2.9 s. Of the 146 accepted claims 129 expire, where 64 did. With the chain in their place no other payment is lost either, and 98 of its 146 expire, where 60 did, and 128 on 71001ba.
One run of record-2's surge lost none of 45,926 accepted payments, with a clean audit. The machine was shared and the generator ran late in 18 seconds, so the benchmark calls it invalid.

**Considered and left.** Serving due jobs by deadline saves only the payments whose deadlines are before the claims', and still stalls those until they are due.

**What remains.** Accepted claims, and the tail of a long accepted chain, can expire if later payments keep the pool full, as on 71001ba. The wallet claims again.
To promise only what the guaranteed share can prove, the pool would have to quote a second wait, for the worst case. That was not tried.

**Tests.** In the dispatcher's [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs), the three about jobs that fall due fail without the fix. `promised_claims_outlast_a_busy_spell` is expected to fail, and shows what remains.

**Cost.** While promised payments have no time to spare, a due claim or chain gains nothing by its promise.
