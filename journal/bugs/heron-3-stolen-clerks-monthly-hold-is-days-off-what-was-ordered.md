# heron-3: a stolen `pay` key's monthly hold passes for the owner's order though it is days off (open)

**Found by** a model that tested the fixes to ruled accounts' records. Its report comes first.

**Rank 3.** 9177c209 has it too. It is a remainder of birch-8 (c963e23f).

**Promise.** policies (Limits): such a hold "can be up to two hours shorter than ordered, or a day longer". HM6.

**Steps.** A hand-made witness with a clerk's key makes the owner's coming hold of `2months` under its key. The annex has the true clock, but dates it 1 July 2001. The owner's `hold` says `committed`, `repeat`, and the hold lasts 72 h longer than ordered. In another season the script picks a date that shortens it. `--control` (true date) is right.

**Cause.** `dates_its_holds_truly` bounds `start.clock_ms`, but takes any `start.time_ms` that the calendar has, and that fixes the months' lengths. By the code a monthly mandate's periods move likewise.

**Fix, suggested.** A bound by the block's date could take an honest record for a lie after a wrong date (L7), and then a key pays twice. So it is probably safer to correct the manual: up to three days more, either way, for months.

## What became of it

There was no time for a fix. It shares birch-8's row and case. [The known issues](../../docs/known-issues.md) lead to its test.
