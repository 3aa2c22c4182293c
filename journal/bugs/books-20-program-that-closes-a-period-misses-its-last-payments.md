# books-20: a program that closes a period as the manual says can drop payments that are in no statement

**Found by** a model that tested a merchant's work.

**How it showed.** A job with a clock 0.5 s ahead saved a statement and closed the period. 16 of about 56 payments were in no statement.

**Cause.** The statement answered for an end that no block had passed.

**Fix.** A closing takes the number of rows that were saved. For programs that do not give it, a statement waits for an end that is under a minute away. See [where a period ends](../shop-period-ends.md).

**Wrong guesses, and what is left.** A program that gives no `rows` is still exposed if its clock is over a minute ahead, or if it uses the bindings, whose statement has no end date.

**Test.** `a_program_closes_no_row_that_it_has_not_saved`.

**Cost.** Such a call waits for up to a minute.
