# books-19: a restored partner is not sent closed requests, so a paid one reads unsettled and a new order reads `paid` for nothing

**Found by** a model that tested a merchant's work.

**How it showed.** A restored partner read a closed request as `made_elsewhere`, and gave its id to a new order.

**Cause.** Only open requests were sent.

**Fix.** A pass sends the closed ones first, each with the payment that settled it.

**Wrong guesses, and what is left.** The random test found two faults in the first form. A restored file that closed a period alone made the leader's withdrawn request `closed`. And a file with no terms skipped the closed row because a second, stamped payment made it look settled.

**Test.** `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`, the random test of two files.

**Cost.** Each start sends all closed ids.
