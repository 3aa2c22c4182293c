# policy-13: `claim` left a revocable payment that fitted under the cap

**Found by** a model that tested policies and tiers.

**How it showed.** With a note of 5,000 waiting, a revocable one of 100 was never claimed.

**Cause.** The note over the cap was always the first plan, and its refusal ended the planning.

**Fix.** As for policy-5.

**Test.** `budget::at_random_an_idle_watcher_has_nothing_left_that_would_fit`.

**Cost.** None.
