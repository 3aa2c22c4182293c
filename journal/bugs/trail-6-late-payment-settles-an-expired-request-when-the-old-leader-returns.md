# trail-6: an expired request turns `open` or `paid` when a killed leader returns

**Found by** a model that tested the other testers' leads.

**How it showed.** A killed leader brought back an unanswered later expiry. An `expired` request turned `open`, and a late payment settled another.

**Cause.** A copied request was saved with no check.

**Fix.** A follower's later expiry is refused once the request has expired. See [merging a pair's requests](../shop-merging.md).

**Test.** `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`, the random test of two files.

**Cost.** None.
