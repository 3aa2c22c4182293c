# keeper-4: a returning partner closes a request whose payment was lost

**Found by** a model that tested wallets and shops. The fix of books-19 caused it, and no release had it.

**How it showed.** A sale of a closed period was lost with its block. Once the partner was back, its request read `closed` again, and the customer's real payment was posted as a duplicate of the lost one.

**Cause.** A server sends its closed requests as it starts, before it has found the loss, and the receiver believed them.

**Fix.** A file that has seen a loss catches up, and takes a closed request only if it has that payment. A file that has not yet seen it checks them all when it does. It then also asks its partner for every request, so that it gets back the terms of those that it had closed.

**Wrong guess.** Comparing the two files' `restored_ms` looked simpler. But a wallet can save that a moment before it finds the loss.

**Test.** `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`. Both of its servers used to read the new chain at once, which is why it missed this.

**Cost.** On a network that has been restored, each call that carries closed requests waits for a sync.
