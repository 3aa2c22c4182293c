# trail-7: one block with a wrong date makes every later closing repeat its rows

**Found by** a model that tested the other testers' leads.

**How it showed.** After one block that was dated two days ahead, every closing wrote the same rows again.

**Cause.** The file was written by date, and closed by nonce up to the first later date.

**Fix.** Both now end at the last transaction that is dated in the period. See [where a period ends](../shop-period-ends.md).

**Test.** `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`, the random test of two files.

**Cost.** A program must give `rows` to close such a period.
