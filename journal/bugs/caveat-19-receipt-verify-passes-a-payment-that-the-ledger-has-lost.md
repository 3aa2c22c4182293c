# caveat-19: `receipt verify` called a lost payment valid

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** It printed "Valid" for 700 that the ledger had lost. The bindings' `verify_receipt` returned the same payment.

**Cause.** The command asked the ledger only with `--live`, and the bindings never did.

**Fix.** Both ask unless they are told to stay offline, through one function, `confirm`. The command then says that it did not ask. The first fix left the bindings out.

**Test.** `wallets::unread::a_lost_payment_is_not_verified_and_a_lost_holds_cursor_is_refused`, and the bindings' `test_a_receipt_is_held_against_the_ledger_unless_it_is_checked_offline`.

**Cost.** A few round trips. A script or an app with no network needs `--offline` or `offline=True`.
