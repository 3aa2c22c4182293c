# trail-30: a slow notary refuses every unfreeze, and raises no alarm

**Found by** a model that tested the other testers' leads.

**How it showed.** With 0.8 s for each call, every unfreeze failed, and there was no alarm.

**Cause.** A proposal got 2 s, and each repeat began its calls again.

**Fix.** The leader remembers the proposals that the notary has taken, so the repeat passes.

**Test.** `a_notary_that_is_slow_raises_an_alarm_and_still_takes_orders`.

**Cost.** None.
