# cellar-7: a wallet with many old notes could not claim them from a healthy store

A model that tested the ledger's files and mirrors found it, in 0.5.0.

**How it showed.** With 1,000 notes in as many stored blocks, and a store that answered in 50 ms, `tally wallet claim` gave up after 150 s.

**Cause.** A replica read a page's blocks one after another, with about three calls to the store for each. No page ended for time.

**Fix.** A read of notes that needs the store is split among up to 64 threads, of which all reads together have 256. A read of paths cannot end early, so a shorter page would not have helped it.
A page of history is a chain of links and cannot be split, so it ends after 2 s, as it does when it is full.

The first case then claimed its 1,000 notes at the first try, in 15 s on a crowded machine.

**Test.** `every_item_is_done_once_in_order_and_a_large_read_waits_for_many_at_once` covers the split, and the end-to-end tests of the store cover its answers.

**Cost.** Up to 256 more calls to the store at once from a replica.

**Left.** The time still grows with the store's: at 300 ms for each answer, the largest read would take about 15 s.
