# maple-5: after a lost withdrawal, a pair's two servers judge a payment differently

**Found by** a model that tested the fixes to a shop's books. No release had those fixes.

**How it showed.** One server of a pair confirmed a withdrawal while the other was stopped, and that block was lost. The link was paid before either was back. The first called the payment late, and after a take-over the second called the request `paid`.

**Cause.** Since the fix of harbor-2, a file kept the clock of a lost void. That was a second kind of withdrawal in the file alone, beside the dated one, and a pair shares only the dated one.

**Fix.** A confirmed withdrawal also gets a date, which goes to the partner before the answer. A file that is about to read the chain again dates the withdrawals that it has only read, and forgets their clocks. So what outlasts a loss is a date, and the pair's usual merge applies: a server that has meanwhile called the request paid refuses it, and the other takes it back.
A returning follower may find the loss only after the two have met. Until its leader has answered for those dates, its verdicts do not count as the pair's, or they would prevail as the first. We found that race by reading, and never saw it.

**Wrong guesses.** We thought that the void's own date had to be saved with it, in a new column. Any date from the void up to the first payment after it gives the same verdicts, and every block after a restore is later than both. Sharing the clock alone would have needed a second merge, with its own refusals.

**What no fix reaches.** A device that never read the lost block and is no partner, such as a later `restore`, goes by the void that is made again. Nothing else of the withdrawal is left on the ledger.

**Test.** `a_lost_withdrawal_stands_on_both_servers_if_the_one_that_knew_it_leads` and `a_lost_withdrawal_is_taken_back_if_the_other_server_has_called_the_request_paid`.

**Cost.** One more write of the file for each withdrawal. After a loss of blocks, one look-up for each request in the file.
