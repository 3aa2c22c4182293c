# maple-3: unfinished refunds took memory and writes by the square of their number

**Found by** a model that tested the wallet's fixes for 0.6.0. No release had it.

**How it showed.** A server with 1,500 unfinished refunds took 6.6 s and 1.3 GB to start, and wrote 732 MB. 0.5.0 took 0.2 s and 54 MB.

**Cause.** The fix of teller-7 saved a copy of all evidence each time that one order was shown its own, also while loading.

**Fix.** Each order's evidence has a row of its own, and is written once. A sale is not saved, since the file can give it again, and loading saves nothing. A row goes when its order fails, or else with the next write of evidence. Saved evidence is now loaded after the sales, which had replaced a till's proof.

**Other options.** Saving the whole map once for each write would still grow by the square for a till, whose refunds come in separate writes.

**Test.** `versions::evidence_is_saved_once_and_a_sale_not_at_all`.

**Cost.** One more statement for each order that fails, and a pass over the names of the saved evidence in each write that adds some.
