# backup-22: a stop briefly raises an alarm about the store

**Found by** a model that tested another part, as a lead. We reproduced it only in a unit test.

**How it showed.** After SIGTERM, a replica's status said "cannot use the store" until it had ended.

**Cause.** A stop ends every call to the store. Those failures were kept out of the log, but not out of the alarm.

**Fix.** A closed store reports no failure.

**Test.** `a_call_that_a_stop_ends_raises_no_alarm` fails without the fix.

**Cost.** None.
