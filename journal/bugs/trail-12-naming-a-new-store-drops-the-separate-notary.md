# trail-12: naming a new store silently drops the separate notary, so a later rollback is served

**Found by** a model that tested the other testers' leads.

**How it showed.** `set-store NEW` moved a separate notary into the store without a word, and a later rollback took it along.

**Cause.** The command removed each setting that it was not given.

**Fix.** It keeps them, and prints the notary and the endpoint. `--notary in-store` and `--endpoint amazon` bring the defaults back.

**Test.** `the_place_that_a_notary_has_moved_from_hides_no_rollback` repeats the command without `--notary`.

**Cost.** A script that dropped a setting by leaving it out must now say so.
