# ivory-3: of two commands that start together after a crash, one fails with "No such file or directory"

**Found by** a model that tested the fixes to the wallet's file and to payrolls. Its report comes first.

**Rank 3.** No data is harmed, and a repeat works. On 0774a283. **New with fd1d3aff: 9177c209 passes.**

**Promise.** Several processes may use one file (M15), and a kill costs only time.

**Steps.** Kill `request` at its fourth sync. Start two commands at once. One exits 1, `storage`: "cannot use the wallet file: No such file or directory (os error 2)". With no delay injected: 1 of 717 commands in rounds of three, against 0 of 1,440 on 9177c209. The script delays the first one's `flock`, and showed it in each run.

**Control.** The commands run in turn.

**Cause (read).** `drop_foreign_journal` sees the journal, takes the lock, and now always opens the journal with `?`. The other process gets `InUse` or finishes first, plays the journal back and deletes it. Before, only a foreign journal was opened.

**Fix to try.** Take `NotFound` for no journal. See also ivory-4.

## The fix

A journal that is gone counts as none. The script then found the product right. No test can be sure to fail without that, since it needs a pause between two system calls.
[ivory-4](ivory-4-two-commands-at-once-play-the-journal-into-a-backup.md)'s test runs the race 100 times, and its fix opens the journal before it waits for any lock.
