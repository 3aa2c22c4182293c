# ivory-4: two commands that start together play a crashed file's journal into the backup

**Found by** a model that tested the fixes to the wallet's file and to payrolls. Its report comes first.

**Rank 3**, as pocket-2 and maple-1, with the same result. On 0774a283. **9177c209 has it too.**

**Promise.** W15 (an old copy catches up); wallet.md: "An old backup: use it".

**Steps.** Back up, pay, make 60 requests, kill a `request` at its fourth sync, and put the backup in place. Start two commands at once. From then on `balance` says "the wallet file is damaged: restore it from the recovery phrase". The backup itself is overwritten.
With no delay injected, three `address` at once ruined it in 3 of 975 rounds. On 9177c209 they changed the backup in 13 of 574. The script delays the first one's `flock`, and showed it in each run.

**Control.** The commands run in turn.

**Cause (read).** `drop_foreign_journal` takes `InUse` to mean that the holder has already judged the journal. The holder may be in the middle of that same check, so the other process goes on, and SQLite plays the journal.

**Fix to try.** Give the check a lock of its own that others wait for. That would not cover a process that holds `-lock` for a long time, but such a one has already passed the check.

## The fix

The check first locks the journal itself, and waits for that. So a process that then finds the wallet's lock taken knows that its holder has been through the check. It needs no new file.

`readers_that_start_together_after_a_crash_all_open_the_file_and_spare_a_backup`, in the store's `damage.rs`, starts four readers together 200 times. Without the fix it changed the backup in round 84.

**Cost.** One `flock` at an opening that finds a journal.
