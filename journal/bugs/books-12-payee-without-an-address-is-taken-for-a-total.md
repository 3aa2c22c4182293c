# books-12: a payroll silently leaves out a payee with no address, if a name or memo looks like a total

**Found by** a model that tested a merchant's work.

**How it showed.** `Ben Day,,50000,Lump sum` was taken for a total, and the payout exited with 0.

**Cause.** Any cell that began or ended with one of 30 words made a row a total.

**Fix.** The label must stand in the address's place, or be the row's first text that no payment has in that column. One that could be a name must be the only text, must not repeat the payment above, and must not be followed by payments alone.

**Wrong guesses, and what is left.** Refusing only below a single payment would have missed a third payee who gets twice the bonus. A last row that held only "Total Fitness" and the exact sum of several rows still passed, so [market-2](market-2-payroll-still-drops-a-payee-called-total-fitness.md) replaced these rules.

**Test.** `a_payee_with_no_address_is_refused_though_a_name_or_memo_holds_a_word_for_a_total`.

**Cost.** `Sales total` below a group of one is refused, with the way out.
