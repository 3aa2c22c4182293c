# dune-2: `join` on an unfinished file succeeded for another account

**Found by** a model that tested the fixes to wallets. It came with the last fix of [caveat-17](caveat-17-junk-notes-hide-a-payment-to-a-lost-rotation-for-good.md), and no release had it.

**How it showed.** A member's `join` was killed in its search. A `join` of another account under the same file name then exited with 0, and the file paid from the first account.

**Cause.** An unfinished file was taken up if the phrase fitted it, and one phrase can act for several accounts.

**Fix.** The file must have been set up for the same account, by the same key of the phrase. Any other gives "exists already".

**Test.** `unread::junk_does_not_hide_a_payment_to_an_address_that_only_the_phrase_reaches` now also joins a shop with the unfinished file's phrase.

**Cost.** None.
