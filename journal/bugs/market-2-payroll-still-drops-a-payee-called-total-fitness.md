# market-2: A payroll still silently leaves out a payee whose name looks like a total

**Found by** a model that tested the fixes to wallets and shops. It is what the fix of books-12 left.

**How it showed.** A last row `Total Fitness,,1000,May` below two payments of 500 was taken for a total, and the payout exited with 0. So was `Soma` in the address's place.

**Cause.** A label that could be a name was judged by where it stood and by whether it repeated the amount above. No such guess can be right: a payee can stand anywhere, and be owed any sum.

**Fix.** Such a row counts only on evidence. `--total`, or a later plain row of totals, must equal the sum of all payments without it. The guesses are deleted.

**Failed attempt.** books-12 tried three of those guesses together.

**Test.** `a_payee_with_no_address_is_refused_though_a_name_or_memo_holds_a_word_for_a_total` and `a_label_that_could_be_a_name_counts_if_another_total_agrees`.

**Cost.** A file whose only total is labelled `Total May`, `Sum` or `Soma` needs `--total`, or the label `Total`. The refusal says so.
