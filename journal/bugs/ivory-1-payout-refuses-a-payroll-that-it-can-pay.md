# ivory-1: `payout` refuses a payroll that it used to pay

**Found by** a model that tested the fixes to the wallet's file and to payrolls. Its report comes first.

**Rank 3** (it stops a payroll, but each row can be paid by hand). On 0774a283. **New with ec9def54: 9177c209 pays it.** 0.5.0 stopped at row 2, for a cause that I did not trace.

**Promise.** TI2, and tiers.md: "The account can always pay".

**Steps.** Balance cap 1,000. A shop has unclaimed notes of 5,000, 3,000 and 3,000. `payout` of 2,500 and 3,000 exits 1, `overdraft`: "the unpaid rows come to 5500, and the wallet has 5000". `pay` of the two rows, in order, then succeeds. The same with notes of 10,000, 6,000, 6,000 and rows of 5,500, 6,000.

**Control.** Without the note of 5,000, so with less money, the payroll is paid.

**Cause (read).** `Allowance::over_the_cap` takes the largest notes first against the whole sum, as for one payment. `payout` places a separate order for each row, for which 5,000 does not fit and 3,000 does. So this is not the journal's "luckier choice of notes": the planner does find them. The check is right for `pay-list`, which 9177c209 also refuses.

**Fix to try.** For `payout`, run the rows through the planner's own choice, transaction by transaction. That would mend ivory-2 too.

## The fix

The check goes through the rows as the planner would, a transaction at a time. One that lacks money for its first row takes the largest notes that fit: for all of its up to 1,024 rows if it can, and else for the first. A list is the same check with one row.
The planner may also take small notes along, and may build before all the rows are placed. The check leaves both out, so it can still be wrong about a payroll that only just fits.

`under_a_balance_cap_a_payroll_is_checked_transaction_by_transaction` has this case and [ivory-2](ivory-2-long-payroll-passes-the-check-and-stops-at-the-cap.md)'s.

**Cost.** Under a cap, the check sorts the waiting notes once, and looks at up to 1,024 rows and notes for each transaction.
