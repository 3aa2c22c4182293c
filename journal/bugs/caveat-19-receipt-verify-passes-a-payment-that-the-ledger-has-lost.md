# caveat-19: `receipt verify` called a lost payment valid

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** It printed "Valid" for 700 that the ledger had lost.

**Cause.** It asked the ledger only with `--live`.

**Fix.** It asks unless it is given `--offline`, and then says that it did not.

**Test.** `wallets::unread::a_lost_payment_is_not_verified_and_a_lost_holds_cursor_is_refused`.

**Cost.** A few round trips. A script with no network needs `--offline`.
