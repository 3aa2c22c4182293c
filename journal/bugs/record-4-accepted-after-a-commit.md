# `accepted` was said of a committed payment, and six reads went backward

**Found by** a model that read the record of [the fifth independent check](../independent-check-5.md).

**How it showed.** Once, at the peak. A gateway that had been 9 s behind said `accepted` at block 1,646 of a payment in block 1,634. In the same check the benchmark's wallets counted six answers that were older than what they had seen.

**Cause.** The gateway answered while it was reading the account again after a gap in its feed, and the wallet dropped the header of a shed payment's answer.

**Fix.** 0368199 and 72a9c8f changed those two places. A later review found both right: the wallet now keeps the header of every answer about an attempt.

**Tried.** On f04f5bd a gateway was paused 15 times for 3 to 16 s, with 50 jobs just sent to it, while those and 50 more committed through the other gateway. As it woke it was sent each job again, asked for each outcome, and asked for a header and an account.
Of 3,750 answers about jobs, none said `accepted` or `pending` at a height by which all had committed, and no read was below its `min_height`. The run did not check that the feed had a gap, and had no overload, so no payment was shed.

That pause left the blocks in the gateway's socket. A gap takes more: we paused a gateway with about 35 accepted jobs, restarted each replica twice to break its feed, let the standby commit the jobs, and woke it about 40 s later under 100 callers of `GetOutcome`.
With the gateway's guards taken out, two runs of three heard `accepted` 400 and 600 times at a height past every commit. With them, three runs had none in 65,000 answers. The backward reads were not forced on real processes.

**Tests.** `a_job_that_committed_during_a_gap_in_the_feed_is_not_called_accepted_after_it` and `a_payment_that_is_kept_away_never_reads_from_below_the_answer_to_its_question` fail with their changes taken out. The simulation now checks every `accepted` against the chain.

**Cost.** None.
