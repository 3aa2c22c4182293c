# trail-26: after a closing, `arrivals` refuses the cursors that it gives out

**Found by** a model that tested the other testers' leads.

**How it showed.** After a closing, `arrivals` listed a payment that had stayed in the file, and refused its cursor.

**Cause.** The list began at position 0, and every cursor below the closed position was refused.

**Fix.** A new reader is not given payments of closed periods. One that was claimed later, or not at all, is listed and its cursor is taken.

**Test.** `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`, the random test of two files.

**Cost.** None.
