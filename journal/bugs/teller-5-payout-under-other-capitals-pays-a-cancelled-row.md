# teller-5: a payout whose name differs only in capitals pays a cancelled row

**Found by** a model that tested wallets and their commands.

**How it showed.** A row of `july` was cancelled before any was paid, and the payout `July` paid it.

**Cause.** The search for other spellings read only committed keys.

**Fix.** It reads voided ones too. A file with no name is refused if another payout has cancelled one of its payments.

**Test.** `a_payout_that_has_only_a_cancelled_row_is_found_from_another_name`.

**Cost.** A new payout reads the voided keys once.
