# ember-10: a first `replace ticket` that fails leaves a key which `renew` hands out

**Found by** a model that tested the fixes to the operator's tools, as a lead with no script.

**How it showed.** The command was cut off between two dispatchers' folders. `renew` then handed out both, and dispatchers with different keys do not honour each other's tickets.

**Cause.** The key was written before it was ordered. The register names no ticket key until the first replacement, so until then any key passed the check.

**Fix.** The order comes first. A command that fails before it writes nothing, and after it the register shows which folders are outdated. A repeat makes another key.

**Tried and wrong guesses.** The pool's key must be on disk before it is named, which is probably why this one was. But nothing is sealed to a ticket key, so one that is named and lost costs only the repeat.

**Test.** `a_first_replacement_of_the_ticket_key_that_is_cut_off_hands_out_no_mix_of_keys` in [handouts.rs](../../crates/cli/tests/end_to_end/key_changes/handouts.rs).

**Cost.** None.
