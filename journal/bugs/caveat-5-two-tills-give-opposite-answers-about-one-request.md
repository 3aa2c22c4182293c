# caveat-5: two tills give opposite answers about one payment, and `expired` turns into `paid`

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** One till called the payment of a withdrawn request late, and another did not. Two tills that gave one id different terms disagreed on whether it was underpaid, and an `expired` request turned `paid`.

**Cause.** Requests and withdrawals lived in one file, and every file judges.

**Fix.** It is mended for withdrawals, which are now [on the ledger](../withdrawals-on-the-ledger.md). Different terms for one id are still open.

**Wrong guesses.** The first attempt built nothing, because voiding a key "hides a fact in a key, and a second void moves its date". The date is simply kept from the first void. And a void is the one thing in a record that wallets of 0.4.0 and 0.5.0 pass over and yet store.

**What is left, and why no fix exists.** A request is made with no network, so two tills that are no pair share nothing but the ledger. Take till F with a link that expires at 3 s, and till S, which gives the same id 900 s. That link is paid at 10 s.
Up to then, F sees just what it would see if S did not exist, and S what it would see without F. Alone, F must say `expired` at 6 s, and S must say `paid`. So together, either F's answer changes or they disagree.
Amounts go the same way. F asks 900 and S asks 100, and a payment of 100 with no stamp looks alike whichever link it came from. Alone, F must call it underpaid, and S must not.
So does a withdrawal by an account that has never had money, which [cannot write to the ledger](../withdrawals-on-the-ledger.md#what-it-cannot-do).

The argument fails only if a till writes to the ledger before it answers, or the payment names its link. Neither can be had:

| Way out | Why not |
|---|---|
| Put each request on the ledger | No request could be made with no network, and each sale would take a second proof |
| Void a request before saying `expired` | A read, also with the read-only token, would wait for the pool. A view key, a frozen account and a new one could never answer. And it would end the documented way to reopen an expired request by repeating it |
| Say `conflict` | The answer still changes |
| Let the claim record the terms | `arrivals` answers before any claim |
| Stamp every payment | Wallets of 0.4.0 send no stamp, and links of 0.5.0 may leave no room for one |

None of these was built. What the random test of two files had shown was [something else](pair-1-old-file-drops-a-confirmed-expiry-or-misses-a-closing.md).

**Test.** `a_withdrawal_holds_on_every_device`, `a_device_that_only_listens_reads_the_withdrawals_before_it_lists_an_arrival` and `a_payment_that_commits_before_the_withdrawal_settles_the_request`. The rest has a case among the known issues.

**Cost.** See the design.
