# books-14: after a loss of blocks, the wallet says that 0 payments were lost if their period was closed

**Found by** a model that tested a merchant's work.

**How it showed.** Three closed sales were lost with their blocks, and the wallet said that 0 payments were.

**Cause.** The closing had deleted the notes, and reading the chain again dropped all record of the closing.

**Fix.** The closed periods stay closed as far as the chain still has them. If their last transaction is gone, the wallet gives `statements_void_after`: the height after which the saved rows are void.

**Wrong guesses, and what is left.** Naming each payment would mean keeping it, which is what a closing is there to avoid. So `lost_payments` counts only open periods, and a closed request whose payment was lost reads `not_found`.

**Test.** `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`, the random test of two files.

**Cost.** None.
