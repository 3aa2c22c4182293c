# market-1: A pool that is down for 10 s fails a shop's `/health`, which blames a sound signer

**Found by** a model that tested the fixes to wallets and shops. The fix of [field-2](field-2-health-is-200-while-the-hsm-is-down-and-nothing-is-claimed.md) caused it, and no release had it.

**How it showed.** With a sound HSM and no prover, `/health` gave 503 after 10 s, and said that the signer does not answer.

**Cause.** The server timed the signer by the wallet's events, and none of them marks the signer's answer. So the wait for the pool counted as the signer's.

**Fix.** The wallet notes when it asks the signer and when that answers, and the server reads that. The watcher of events is deleted.

**Test.** `a_server_whose_signer_has_answered_is_healthy_while_the_pool_is_down`.

**Cost.** None.
