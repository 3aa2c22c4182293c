# books-3: a paid request turns `withdrawn`, and its payment `late`, when a killed leader returns

**Found by** a model that tested a merchant's work.

**How it showed.** A leader was killed between saving a withdrawal and sharing it. The survivor said `paid`, and then `withdrawn` once it returned.

**Cause.** A copied withdrawal was applied with its old date and no check.

**Fix.** A follower's change passes the checks of a local one, and the follower undoes what is refused. See [merging a pair's requests](../shop-merging.md).

**Test.** `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`, the random test of two files. Also `a_withdrawal_that_a_killed_leader_never_shared_leaves_a_paid_request_paid`.

**Cost.** A pair's write that brings a new note also saves one setting.
