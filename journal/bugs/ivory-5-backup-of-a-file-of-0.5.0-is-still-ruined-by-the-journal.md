# ivory-5: maple-1 remains for a file of 0.5.0 that the new release has only made requests with

**Found by** a model that tested the fixes to the wallet's file and to payrolls. Its report comes first.

**Rank 3**, as maple-1. On 0774a283. **9177c209 has it too.**

**Promise.** W15; wallet.md: "An old backup: use it". maple-1's entry excepts only "a journal of 0.5.0", and this journal is the new release's.

**Steps.** Back up a wallet of 0.5.0. With the new release make 60 requests, and kill the next at its third or fourth sync. Put the backup in place. `balance` says that the file is damaged.

**Control.** One `balance` with the new release before the requests.

**Cause.** `request` leaves the file at version 8 (seen in its header, which did carry nonces). `is_foreign` gives `None` below `MARKED_SINCE`, and the stamps do not count requests. The window ends at the first command that raises the version.

**Fix to try.** Raise the version at the first write of any kind, or count that write. Otherwise name the case in maple-1's entry.

## The fix

In a file that an earlier release can write, the journal is also foreign if the file's count of changes, which SQLite keeps in its header, is below the one that the journal has saved. The journal's own file has that count or the next.
This holds for a journal of 0.5.0 too. For a copy of such a file that is no older, the `-lock` file still decides.

Raising the version at a request was not tried: it would lock out a server of 0.5.0 that has the file open. Trusting the nonces would drop the journal of a crash of 0.5.0, which leaves none.

`a_backup_of_0_5_0_is_not_ruined_by_the_journal_of_a_request`, in the store's `damage.rs`, failed without the fix. It costs no read or write.
