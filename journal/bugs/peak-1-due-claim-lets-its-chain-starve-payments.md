# peak-1: a claim that falls due gives the whole pool to the chain below it

**Found by** a model that tested gateways and the pool under load. The fix of [queue-1](queue-1-due-claims-starve-accepted-payments.md) had left it.

**How it showed.** One account sent 150 payments and then a claim, which heard `accepted`, and one of two provers died. When the claim fell due, other accounts' accepted payments expired.

**Cause.** A due job's ancestors go first in its place. The turn was counted as the ancestor's, a payment's, so it stayed the claims' turn until the whole chain was proved.

**Fix.** An ancestor uses up the turn of the job that is due (since replaced by [the line](../../crates/pool/dispatch/src/machine/promised.rs)). With the rest of queue-1's fix, a claim behind such a chain is not promised either.

**Test.** `a_claim_that_falls_due_gives_the_chain_below_it_only_its_own_turns` in [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs). It fails without the fix.
In the case that showed it, the claim now hears `POOL_FULL` with `is_queued`. All 273 other payments commit, the slowest in 3.1 s, and so do the 24 of the chain that were accepted.

**Cost.** A due claim's ancestors get one proof in 8 at most.
