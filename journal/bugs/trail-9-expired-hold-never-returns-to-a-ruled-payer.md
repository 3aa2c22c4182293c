# trail-9: a hold whose record was not believed never returned to its payer

**Found by** a model that tested the other testers' leads.

**How it showed.** Under a key that begins with U+FDD0, 100 was lost to every device.

**Cause.** As for policy-11. A wallet knows its holds only from the annex.

**Fix.** A reader now believes that annex. A file that has kept only the sum reads the transaction again as it opens, and then locates its notes. On a live network, a file that 0.5.0 had left with 900 had 1,000 again.

**Test.** `a_hold_that_was_not_believed_is_taken_up_once`, on that file.

**Cost.** One look-up as a wallet opens. A transaction of a closed period needs a `restore`.
