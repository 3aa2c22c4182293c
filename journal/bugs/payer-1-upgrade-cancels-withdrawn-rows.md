# After the upgrade, a cut-off payout's rows were called cancelled

## Found by

A model that tested the last fixes to the wallet, on real processes.

## How it showed

71001ba was killed while it withdrew a payout's rows, to check them against another device's payment. This release then voided those rows and said that they were cancelled. Nothing was paid wrongly, and `--again` pays them.

## Cause

71001ba saves a withdrawal and a user's cancel as the same bytes, `Limit::Cancelled`.

## Why no fix is possible

The file does not say which was meant. Nor does the rival's transaction, which is saved with a withdrawal: a run in which the user had cancelled a row just before it leaves the same file, and needs the opposite answer.

Reading the unfinished payout's rows as withdrawn would pay a row that its user cancelled in an outage, which is merchant-17. Doing so only if every row is stopped still pays a small payout that was cancelled row by row, or a cancel that a withdrawal followed. Both were weighed and not built: a row that is left out is named and can be paid, and one that is paid cannot be taken back. The changelog says to finish a payout before the upgrade.

By the code, an order that 71001ba's guards for refunds and requests withdrew is read the same way. That was not tried.

## Test

`a_row_that_an_earlier_release_withdrew_is_still_to_be_paid` in [migration.rs](../../crates/wallet/store/tests/migration.rs) is expected to fail.
