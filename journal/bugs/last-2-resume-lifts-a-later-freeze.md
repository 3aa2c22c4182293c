# last-2: a resume lifts a freeze that another folder ordered later

**Found by** a model that tested the last fixes to the operator's commands.

**How it showed.** One folder froze and unfroze an account, in blocks that were then lost. A second copy resumed, and froze it. After another restore the first folder resumed, and lifted the freeze that the backup held.

**Cause.** A loss takes the ledger's serial back. The second folder counted on from there, so its later freeze had a lower serial than the lost unfreeze.

**Fix** (`ControlRecord::draw_serial`). A serial is also above the date in milliseconds, times 2^20. A date that is behind falls back to counting on, and one past the year 2248 is not believed.

**Tried and wrong guesses.** Seconds would keep serials below 2^53. But a list of freezes takes several serials a second, and would run ahead of the other folder's date.

**Test.** `a_resume_keeps_the_freezes_of_two_folders_that_saw_different_histories`. The find's own case, on real processes, showed the bug before the fix and not after.

**Cost.** Serials are near 2^61. A program that reads JSON numbers as doubles rounds them.
