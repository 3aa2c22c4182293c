# yarrow-2: after a slow prover is mended, an idle network says for minutes that payments wait 7 s

**Found by** a model that did an operator's work as a new user would. It also saw an overloaded pool said to have no provers.

**Cause.** The time of a proof is a moving average over proofs, so it stands still while none is made. The dispatcher already knew better in one place: with an idle slot, it judged deadlines by the configured time. Its quotes did not, and `tally status` and the alert read those.
A prover that is late with a proof gets no other, so its slots are not counted. When all were late, the count of 0 read as no provers.

**Fix.** Quotes and deadlines share that one rule. The status tells late provers from none by their busy slots.

**Not chosen.** Letting the average decay while the pool is idle. Leases follow it, so a pool that is truly slow and seldom used would have proved every payment twice.

**Cost.** Such a pool quotes too little while it has an idle slot.

**Test.** `an_idle_pool_does_not_quote_the_time_of_a_slow_spell`.
