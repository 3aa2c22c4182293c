# `tally up` on the data of an early release could wait for ever

**How it showed.** On a machine with seven times as many runnable threads as cores, `a_network_of_the_second_release_opens_pays_and_audits` hung. After 12 minutes every replica still said that its notary was empty.

**Cause.** Data from before there was a notary raises that alarm until the start has founded one. The alarm also names a resume. `tally up` raced the start against a watch for that word, and dropped the start if the watch won. Then nobody founded the notary.

**Fix.** The start goes on while the advice is shown. In that race the advice is still needless.

**Test.** None fails reliably without the fix, since the watch has to win a race inside one command. The test that hung is unchanged.
