# books-2: requests and withdrawals that a server makes on a backup never reach its partner

**Found by** a model that tested a merchant's work.

**How it showed.** A server made requests on a backup while its partner was away. They never reached the partner.

**Cause.** The partner's cursor into the old file passed the test for this file by chance, so the new rows before it were skipped.

**Fix.** A cursor names one pass of one process, so each start sends every request. See [merging a pair's requests](../shop-merging.md).

**Test.** `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`, the random test of two files.

**Cost.** A server that starts sends its whole table, and is not called paired until then.
