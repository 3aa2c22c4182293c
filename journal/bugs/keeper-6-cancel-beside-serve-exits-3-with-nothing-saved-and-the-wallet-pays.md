# keeper-6: `cancel` beside `serve` exited with 3 though nothing was saved, and the wallet then paid

**Found by** a model that tested the fixes to wallets and to a shop's books.

**How it showed.** The server was paused during a cancel, and killed. The command had exited with 3, which promises that the wallet goes on cancelling.

**Cause.** The command took the server's silence, or a follower's word that its leader was silent, for `unknown`.

**Fix.** It then exits with 3 only if the wallet's file has the cancel, and otherwise with 1 and the advice to repeat it.

**Test.** `wallets::ways_in::a_cancel_through_a_silent_server_is_unknown_only_if_the_file_has_it`.

**Cost.** Beside a follower, or with a passphrase, a cancel that the server has saved but not answered exits with 1 too.
