# harbor-5: a payroll leaves out a payee with no address whose memo is `Total due`

**Found by** a model that tested the fixes to a shop's books.

**How it showed.** The rows `,500,Total due,Cy Smith` and `1002,,500,Total due` were taken for totals, as were payees called `Total 24` and `Soma Gross`. 0.5.0 has it too.

**Cause.** The fix of market-2 called a label plain by its own cell alone, and passed over digits.

**Fix.** Outside the address's place, a label is plain only if it is the row's first cell of its own, and no other text follows. Digits count as a word, and a word that is also a name makes no label plain.

**Test.** `a_payee_with_no_address_is_refused_though_a_name_or_memo_holds_a_word_for_a_total`.
