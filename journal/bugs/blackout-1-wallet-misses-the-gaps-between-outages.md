# blackout-1: a wallet missed the gaps between several outages

**Partly open.** A model found it as [the test of three blackouts](../fast-ci.md#late-outcomes-across-three-blackouts) failed on starved cores. It showed in two ways, which have different causes.

## An outcome came late

**Cause.** Gateways that are starting refuse every call, which soon uses up a client's budget for retries. The client then adds a hint of 1 s to each refusal. The wallet waited for that, and then for its own pause of 1 to 2 s.
So it asked every 2 to 3 s, and slept through gaps of that length. We found this by reading, and showed it in virtual time. None of 16 runs of the test's workload had a late outcome, though 8 of them shared one core with 3 to 12 busy loops.

**Fix.** After `UNAVAILABLE`, what a hint has beyond the usual 0.2 s shortens the wallet's longest pause, by up to half. So it asks at least every 2.2 s, unless a server tells it to wait longer.

**Failed attempt.** We first let the whole hint and the pause run together. Wallets then kept step while their pauses were shorter than the hint, and one with ten payments made 98 calls in a minute's outage, where 90 are allowed. Two tests caught that.

**Test.** `a_wallet_sleeps_through_no_gap_between_outages_that_outlasts_its_longest_pause`.

**Cost.** While every gateway refuses or is down, a wallet whose client has no retries left calls about every 1.9 s, where it took 2.5 s. An outage of the replicas alone is not affected, since gateways keep those calls.

**What is left.** A wallet still misses gaps that are shorter than its pause, and `short_gaps_between_outages_tell_a_wallet_within_5_s` is expected to fail. No pause mends that for every gap, and a shorter one breaks the bound on a phone's calls in a long outage.
A back end could be woken when a gateway serves again, since it keeps a session to each. That needs a new message, and was not tried.

## A payment went unpaid

That happens when the last restart ends after the payments' 25 s. We found no timer at fault. With 3 to 12 busy loops on the one core, the first block came up to 6.9 s after the restart, and every payment was paid.
In the slowest run's logs, opening the log took 2 s, meeting the other replicas 1.6 s, the election 0.3 s and replaying 51 blocks 2.7 s.

So the whole network needs about half a second of CPU to restart, and the test fails on a machine that cannot give it that in 16 s. By a profile, up to two fifths of it is the TLS library gathering entropy from the CPU's jitter, once in each process.
That library can be built without it. We did not try that, since it changes where keys' randomness comes from.
