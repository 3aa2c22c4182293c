# birchwood-1: a late copy of a committed transaction was called stale

**Found by** a record of every call under random faults, twice in 42,858 calls. Rank 3. It came with [watches](../watches.md), so no release has it.

**How it showed.** A `Submit` with an old reference was refused as `STALE_REFERENCE`, with a tip 8 or 133 blocks above the block that held its intent. A copy is owed [its first receipt](../../docs/gateway.md#a-transactions-way), and that cause says that the intent is still alive.
No money was at risk: a wallet then sends the intent to the pool, and gets its receipt there.

**Cause.** While a gateway's rows are late, its jobs go on blind. A blind job met the check of its reference before anything had shown whether its nonce was taken. A gateway that is far from every replica always counts its rows as late.

**Fix.** Such a job waits for its row, as it would have had to before it was sent. It then gets the receipt, or the refusal.
Asking a replica at once would answer a truly stale proof with `pending`, and cost its phone another round.

**Test.** `an_old_proof_is_called_stale_only_once_its_row_shows_that_it_has_not_committed`, in the gateway's `watches.rs`.
