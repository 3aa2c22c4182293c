# charge-15: charges over a cap were refused one at a time, and stopped payments

**Found by** a model that tested holds and mandates.

**How it showed.** The wallet refused 300 rows a second, and the rest gave up.

**Cause.** For each refusal it drafted up to 1,024 captures, and halved them down to one.

**Fix.** A transaction takes only the captures that fit. Once the account and the rulebook have been read, those at the front that do not are refused together. A role's daily count still refuses them one by one.

**Test.** `holds::queues::captures_over_the_cap_are_refused_together_and_never_drafted`.

**Cost.** None.
