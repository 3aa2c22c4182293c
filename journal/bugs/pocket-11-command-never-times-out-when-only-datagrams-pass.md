# pocket-11: commands never timed out where UDP passes and TCP does not

**Found by** a model that tested phone wallets and their links.

**How it showed.** With `--timeout 10`, `balance` still ran after 70 s.

**Cause.** The wallet's question for the newest block went by datagram, and each answer began the time-out anew.

**Fix.** Callers stop waiting once a read that may be long has had no session, and nothing has got further, for the time-out.

**Test.** `a_long_read_with_no_session_ends_the_wait_though_short_probes_are_answered`.

**Cost.** None.
