# moss-2: the repeat of a `recover start` that was cut off said `forbidden`

**Found by** a model that tested the clients and ruled accounts.

**How it showed.** The command was killed while its transaction waited for a proof. Its repeat said "a recovery is pending already", as it would for a rival's, though that recovery was the heir's own.

**Cause.** The reopened file took up its saved order, and the call gave a second. The call then reported the second's refusal.

**Fix.** The call first sees the saved order through. It gives a new one only if the account then holds no recovery of this heir's.

**Failed attempt.** Looking at the account again after the refusal did not pass the test. The second order is refused as it is built on the first, before that has committed.

**Test.** `the_repeat_of_a_start_that_was_cut_off_finds_its_own_recovery`, which failed with that message before the fix.

**Cost.** None.
