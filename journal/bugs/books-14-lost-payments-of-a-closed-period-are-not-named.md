# books-14: after a loss of blocks, the wallet says that 0 payments were lost if their period was closed

**Found by** a model that tested a merchant's work.

**How it showed.** Three closed sales were lost with their blocks, and the wallet said that 0 payments were.

**Cause.** The closing had deleted the notes, and reading the chain again dropped all record of the closing.

**Fix.** The closed periods stay closed as far as the chain still has them, and `statements_void_after` gives the height after which the saved rows are void. The file also counts the payments that it moves out. Those that do not come back when it reads the chain again are added to `lost_payments`.

**Wrong guesses.** The first fix gave only the height, and `lost_payments` stayed 0, so no alert on it would have fired. Counting claimed payments, and not notes, would have called a payment lost when only its claim was. The first count took any note that was not set aside for one that had come back. But reading a claim again ends that note's setting aside, so it counted too few, as the random test showed at one seed in about 50.

**What no design can do.** Neither the chain nor the file has those payments, so only the saved statement can name them. Keeping 50 bytes for each would make the file grow for ever, which a closing is there to prevent. A file of 0.5.0 did not count what it moved out.

**Test.** `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`, the random test of two files, now holds their counts to that of a file that never closes.

**Cost.** One more setting in each write of a closing.
