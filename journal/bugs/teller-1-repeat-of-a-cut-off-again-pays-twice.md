# teller-1: a keyless `pay --again` that was cut off and run again paid twice

**Found by** a model that tested wallets.

**How it showed.** The first run exited with 3. The second printed one receipt, and 200 had left the account for a payment of 100.

**Cause.** `--again` passed over any order that was cut off, also one of which the command was plainly the repeat.

**Fix.** A prompt repeat finishes that order, with or without `--again`.

**Test.** `wallets::ways_in::a_prompt_repeat_finishes_a_keyless_new_try_that_was_cut_off`.

**Cost.** A second payment right after one that was cut off needs a key.
