# `accepted` was said of a committed payment, and six reads went backward

**Found by** a model that read the record of [the fifth independent check](../independent-check-5.md).

**How it showed.** Once, at the peak. A gateway that had been 9 s behind said `accepted` at block 1,646 of a payment in block 1,634. In the same check the benchmark's wallets counted six answers that were older than what they had seen.

**Cause.** Known only by reading. The gateway answered while it was reading the account again after a gap in its feed, and the wallet dropped the header of a shed payment's answer.

**Fix.** 0368199 and 72a9c8f changed those two places. Neither was seen to mend the symptom on real processes, so the bug stays listed.

**Tried.** On f04f5bd a gateway was paused 15 times for 3 to 16 s, with 50 jobs just sent to it, while those and 50 more committed through the other gateway. As it woke it was sent each job again, asked for each outcome, and asked for a header and an account.
Of 3,750 answers about jobs, none said `accepted` or `pending` at a height by which all had committed, and no read was below its `min_height`. The run did not check that the feed had a gap, and had no overload, so no payment was shed.

**Test.** None that is expected to fail, since nothing makes it show.

**Cost.** None.
