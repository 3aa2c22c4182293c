# thyme-1: a payout paid the rows that a column marked as owing

**Found by** a model that tried other systems' public bug reports.

**How it showed.** Six exports gave every amount as a positive number, and its sign in a column such as `Soll/Haben` or `CdtDbtInd`. All six were paid in full.

**Cause.** Other columns were passed over, as the manual says. A minus sign was refused only in the amount's own cell.

**Fix.** A file is refused, with the column and two rows, if its rows differ in a sign that stands elsewhere. That is a column whose header names a sign or both marks of a pair, one that holds both marks of a pair, a `Debit` column beside a `Credit` one, a kind of entry such as "credit note", or the row's amount again with a minus sign.

| Considered | Why not |
|---|---|
| Paying only the debits | Which mark means "pay" depends on whose books the file is from |
| Refusing any column that the wallet does not know | Every file with a name or a date in it, which the manual allows, would stop working |
| Refusing a column of marks that are all the same | It is one list in one direction, and was paid before |
| Letting `--total` overrule the refusal | A spreadsheet's sum of the column has no signs either, so it would agree |

**What is left.** The marks are a list, in a dozen languages. A header of free text or of grades is not looked at, so `C` and `D` under `Grade` are paid, and under `Type` they are refused.

**Test.** `a_payroll_whose_rows_differ_in_a_column_of_signs_is_refused` has 19 files that are refused, and 10 lookalikes that must still be paid.
