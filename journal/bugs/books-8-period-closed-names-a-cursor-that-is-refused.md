# books-8: `period_closed` gives readers of arrivals and of the statement a cursor that is refused

**Found by** a model that tested a merchant's work.

**How it showed.** `period_closed` gave readers of arrivals and of the statement a cursor that they then refused.

**Cause.** It always named that of `incoming`.

**Fix.** Each feed names its own, also in a `cursor` field.

**Test.** `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`, the random test of two files. Also `a_program_closes_no_row_that_it_has_not_saved`.

**Cost.** None.
