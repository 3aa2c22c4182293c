# teller-8: a row that is cancelled under a key that was cancelled before is paid once it moves

**Found by** a model that tested wallets and their commands.

**How it showed.** Two rows were cancelled in turn under the key `may:2`. The second was paid once it had moved.

**Cause.** The second try had been dropped, and a dropped order was passed over if its key was void. So its cancel had no mark.

**Fix.** A cancel takes its mark from the dropped try, which is always newer than the last void.

**Test.** `a_row_that_is_cancelled_under_a_void_key_stays_unpaid_when_it_moves`.

**Cost.** None.
