# market-1: A pool that is down for 10 s fails a shop's `/health`, which blames a sound signer (open)

**Found by** a model that tested the fixes to wallets and shops. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 3. **0.5.0** does not have it: it came with afc43550. Seen on 6ed0996b.

**Promise.** docs/merchants.md: `tally_wallet_signs` is 0 "while notes wait that the server's signer or role has failed to claim". B9 lets proving be delayed.

**Steps.** Run `serve --signer` with a sound HSM. Kill the prover, with or without the dispatchers. POST one payment.

**Got.** After 10 s `/health` gives 503, "the signer does not answer", and `tally_wallet_signs` is 0. It showed in 3 of 3 runs that reached a verdict. The control and 0.5.0 stay at 200. An unused mode was cut from the script after those runs.

**Cause** (read). `Signing::watch` in serve/monitoring.rs starts its timer at `NeedsSignature`, and no event marks the signer's answer. Only a later event such as `Accepted` or `Settled` stops it, so time spent waiting for the pool counts as the signer's.

**Not run.** The same check decides a pair's lead. So an overloaded pool should move the lead, and then fail both servers at a balancer, although they can still make requests and answer reads.

**Fix.** Stop the timer when the signer answers.
