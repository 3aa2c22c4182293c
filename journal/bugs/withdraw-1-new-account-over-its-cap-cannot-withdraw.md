# withdraw-1: a new account whose only note is over its cap cannot withdraw a request

**Found by** a model that tested the fixes to a shop's books.

**How it shows.** `withdraw-request` fails after 30 s, and the request rightly reads `open`. The message begins "the network does not answer", as it does for a frozen account, before it gives the real cause.

**Cause** (read). An account with a note counts as one that can make a transaction, so the withdrawal waits for a void. But only a note opens an account, and the cap forbids that one.

**Fix.** Such an account withdraws in its file, like one with no money. An account that is not open first reads the rulebook, and makes a void only if one of its notes fits under the cap. A pair asks the same before it decides whether its partner must be there.

**What was not a bug.** After an unfreeze, `claim` and `request-status` exit without waiting for a saved withdrawal. The request then reads `open`, which is true, and the repeat that the message asks for withdraws it.

**Test.** `a_new_account_whose_only_note_is_over_its_cap_withdraws_in_its_file`.

**Cost.** A withdrawal reads the rulebook and syncs once more, while the account has a note and is not open.
