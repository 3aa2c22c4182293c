# caveat-5: two tills give opposite answers about one payment, and `expired` turns into `paid`

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** One till called the payment of a withdrawn request late, and another did not. Two tills that gave one id different terms disagreed on whether it was underpaid, and an `expired` request turned `paid`.

**Cause.** Requests and withdrawals lived in one file, and every file judges.

**Fix.** It is mended for withdrawals, which are now [on the ledger](../withdrawals-on-the-ledger.md). Different terms for one id are still open.

**Wrong guesses.** The first attempt built nothing, because voiding a key "hides a fact in a key, and a second void moves its date". The date is simply kept from the first void. And a void is the one thing in a record that wallets of 0.4.0 and 0.5.0 pass over and yet store.

**What is left.** A request can be made with no network, so no device can know that another has given its id other terms.
To make `expired` final anyway, the look-up would have to void the request before it answers. That turns a read, also one with the read-only token, into a transaction, and ends the documented way to reopen an expired request by repeating it.
Calling the outcome `conflict` would still change the answer, and would turn some `paid` requests of stored files into `conflict`. For a payment with no stamp, the claiming device could record its terms, but `arrivals` answers before any claim. None of these was built.
The random test of two files meets the same in 2 of 1,201 seeds, 791 and 832. The first reopens an expired request after two starts on old files, and the second gives `conflict`. We did not trace them further.

**Test.** `a_withdrawal_holds_on_every_device`, `a_device_that_only_listens_reads_the_withdrawals_before_it_lists_an_arrival` and `a_payment_that_commits_before_the_withdrawal_settles_the_request`. The rest has a case among the known issues.

**Cost.** See the design.
