# market-3: Rows of totals that 0.5.0 accepted are now refused, even with a matching `--total`

**Found by** a model that tested the fixes to wallets and shops. The fix of books-12 caused it, and no release had it.

**How it showed.** `All,Total,,1200`, `Total payroll,,1200,two employees` and `Sum of amount,,1200` were refused, even with a matching `--total`.

**Cause.** Only a row's first text could be its label, and one that could be a name had to be its only text.

**Fix.** That of [market-2](market-2-payroll-still-drops-a-payee-called-total-fitness.md). Since a doubtful label now needs evidence, any cell may hold one. Words such as `payroll` and `amount` make no name of a label.

**Test.** `a_label_that_could_be_a_name_counts_if_another_total_agrees`.

**Cost.** None.
