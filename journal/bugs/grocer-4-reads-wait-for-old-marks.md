# grocer-4: after the update, reads wait for an old cancel's mark while the provers are down

It is a cost of the fix of [phone-4](phone-4-other-device-pays-a-cancelled-row.md), which is kept.

**Found by** a model that tested the latest fixes to wallets, on real processes.

**How it showed.** 71001ba had cancelled `order:17`. With the provers stopped, each `balance` and `history` took 30 s, gave the right answer, and said on standard error that the outcome under a key `cancelled row ...` is unknown. With the pool up, the file of a payout of 3,000 rows that 71001ba was withdrawing made the first `pay` take 30.6 s.

**Cause.** Before it ends, a command waits for the voids that the ledger lacks, and those now include the marks of old cancels.

**Why it stays.** A device that only runs short commands makes its marks in that wait and nowhere else. Without them another device pays a cancelled row that has moved, which is worse. The wait ends at `--timeout`, `--offline` has none, and there is no more of it once the marks are made. The changelog says so. No change to the code was tried.

**Test.** `test_a_balance_needs_no_prover_after_a_cancel_of_71001ba` in [test_wallets.py](../../tests/known-issues/test_wallets.py) is expected to fail. It needs that release's program, and is skipped without it. `the_mark_of_a_row_that_an_earlier_release_cancelled_is_owed` holds that the marks are owed.
