# cellar-1: a silent store stopped reads that needed no store

A model that tested the ledger's files and mirrors found it, in 0.5.0.

**How it showed.** With the store silent and 600 wallets asking for old notes, a wallet with one new note could not pay, and most reads of an empty mailbox were refused after 8 s.

**Cause.** All of a gateway's paged reads shared one window. A read that waited for the store kept its place for 10 s or more, and was then repeated on the next replica.

**Fix.** A gateway first sends every read with `skips_store`. A replica that would need its store says `needs_store` at once, and the gateway moves the read to a line
with a window of its own. There it ends as `UNAVAILABLE` once it is 8 s old.

Two other ways were rejected on paper. To stop counting a read after a second lifts the bound just when crush-2 needs it. A bound on each connection's reads of the store
would refuse bursts that a healthy store can serve, and one such read would still fill a window that crush-2's fix has narrowed.

**Test.** `a_silent_store_holds_up_only_the_reads_that_need_it`.

**Cost.** One more round trip to a replica for a read that needs the store. Replicas of 0.5.0 ignore the field, so the bug lasts until they are upgraded.
