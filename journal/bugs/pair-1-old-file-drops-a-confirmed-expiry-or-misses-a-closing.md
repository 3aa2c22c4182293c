# pair-1: a pair's old file drops a confirmed expiry, or misses a closing

**Found by** the random test of two files, in 5 of 3,001 seeds. We had first put seeds 791 and 832 down to caveat-5. Traces showed three other faults.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 791 | Both servers stopped, and one started on a backup. A request that had been renewed since read `expired`, though its customer held a good link | The leader refuses a returning server's later expiry once its own has passed, since that may never have been confirmed. It could not tell that its own file was the old one | A server saves how far its partner has taken its requests. Such a change is taken even then, unless it would make a late payment timely |
| 832 | A closed request read `conflict` on the returning server | That one had saved the id with another amount, and never answered. It kept its own form, because the same payment settled it | A form under which the request is in conflict does not count as paid |
| 1516 | A paid and closed request read `withdrawn` on the returning server | That one had saved a withdrawal, and never answered. The survivor had closed the request, so it had no form to refuse it with. And it sends no closing of a request that its partner already has | The answer names the closing |

**Wrong guesses.** For 791, the list of extensions under way seemed to tell the confirmed ones. But a first request that was never answered is not in it, and would have reopened an expired one. For 1516, a whole new pass at each meeting would have done, at the price of sending every request again.

**What is left.** How far the partner has come is saved once a second, so an expiry that was confirmed in the last second before both servers stopped counted as unconfirmed, until a later fix ([pair-2](pair-2-leader-on-a-backup-drops-a-confirmed-expiry.md)). And a server that leads on a backup may say `expired` before its partner is back, as [any separate device](caveat-5-two-tills-give-opposite-answers-about-one-request.md) may.
Of 4,000 seeds, 1404 and 2882 still fail. In both the test's leader renews a request while its partner is away, which a real server refuses, and they pass once the test refuses that too. CI keeps the harsher workload.
Traces bore that out. In each, the request that reads `expired` was renewed and answered while the two were parted, and the file that had the renewal then met an old one. Both seeds are now in the run that renews as a server does.

**Test.** Those seeds, in `no_final_answer_of_a_pair_changes_and_each_row_is_in_one_statement`.

**Cost.** At most one more write a second on each server, which no call waits for.
