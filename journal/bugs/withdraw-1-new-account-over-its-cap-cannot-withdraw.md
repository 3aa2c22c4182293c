# withdraw-1: a new account whose only note is over its cap cannot withdraw a request (open)

**Found by** a model that tested the fixes to a shop's books.

**How it shows.** `withdraw-request` fails after 30 s, and the request rightly reads `open`. The message begins "the network does not answer", as it does for a frozen account, before it gives the real cause.

**Cause** (read). An account with a note counts as one that can make a transaction, so the withdrawal waits for a void. But only a note opens an account, and the cap forbids that one.

**No fix was built, for lack of time.** Such an account should withdraw in its file, like one with no money. The wallet learns that the cap bars the note only after it has read the rulebook, so the choice must wait for that.

**What was not a bug.** After an unfreeze, `claim` and `request-status` exit without waiting for a saved withdrawal. The request then reads `open`, which is true, and the repeat that the message asks for withdraws it.

**Test.** A case among [the known issues](../../docs/known-issues.md).
