# pocket-9: a cancel on a full disk exited with 3, and the wallet then paid

**Found by** a model that tested phone wallets and their links.

**How it showed.** With `ENOSPC` on the journal, `cancel` answered as a saved one does. The next `balance` sent the payment.

**Cause.** After a failed write, every caller with a key got `unknown`, which for a cancel promises that it is saved.

**Fix.** A cancel waits for its own write, and gives `storage` if that fails. It is also written ahead to the `-lock` file, which usually needs no new room, so the next run still finds it.

**Other options.** The first fix waited by giving the wallet a second job. A `close` could come between the two, and a test caught that. The wallet now writes a cancel before it closes.

**Test.** `wallets::ways_in::a_cancel_that_a_full_disk_keeps_from_being_saved_says_so`.

**Cost.** One more sync for each cancel.
