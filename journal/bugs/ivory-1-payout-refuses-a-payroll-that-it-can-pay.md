# ivory-1: `payout` refuses a payroll that it used to pay (open)

**Found by** a model that tested the fixes to the wallet's file and to payrolls. Its report comes first.

**Rank 3** (it stops a payroll, but each row can be paid by hand). On 0774a283. **New with ec9def54: 9177c209 pays it.** 0.5.0 stopped at row 2, for a cause that I did not trace.

**Promise.** TI2, and tiers.md: "The account can always pay".

**Steps.** Balance cap 1,000. A shop has unclaimed notes of 5,000, 3,000 and 3,000. `payout` of 2,500 and 3,000 exits 1, `overdraft`: "the unpaid rows come to 5500, and the wallet has 5000". `pay` of the two rows, in order, then succeeds. The same with notes of 10,000, 6,000, 6,000 and rows of 5,500, 6,000.

**Control.** Without the note of 5,000, so with less money, the payroll is paid.

**Cause (read).** `Allowance::over_the_cap` takes the largest notes first against the whole sum, as for one payment. `payout` places a separate order for each row, for which 5,000 does not fit and 3,000 does. So this is not the journal's "luckier choice of notes": the planner does find them. The check is right for `pay-list`, which 9177c209 also refuses.

**Fix to try.** For `payout`, run the rows through the planner's own choice, transaction by transaction. That would mend ivory-2 too.

## What became of it

There was no time for a fix. The change that caused it stays, since a refusal is better than a payroll that stops half-way. [The known issues](../../docs/known-issues.md) lead to its test.
