# osier-2: one follower's fast date let a lost thaw outrank a later freeze

**Found by** a model that tested the fixes of resumes, recoveries and slow reads. The fix of stamp-1 caused it.

**How it showed.** A follower's date was 55 s fast. After a rollback that nothing showed, a new freeze was undone by an earlier, lost thaw.

**Cause.** The rule for a block's date prefers the replica's own clock while that is within a minute of the others. It was meant for the leader, and stamps now took it from whichever replica answered.

**Fix.** A stamp's date is the median of the clocks, with each peer's reading brought up to the present. A replica that has heard no majority goes by the old rule.

**Test.** `a_clock_that_is_off_within_the_tolerance_dates_no_amendment`. It calls the new function, so only the tester's script was seen to fail.

**Cost.** None.
