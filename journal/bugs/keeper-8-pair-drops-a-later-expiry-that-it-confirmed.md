# keeper-8: a pair confirms a later expiry as its link fails, and then drops it

**Found by** a model that tested wallets and shops. The fix of books-3 caused the dropping, and no release had it.

**How it showed.** A request was repeated for 900 s, 0.3 s after the pair's link was cut. That was answered with 200. Once the servers met, it read `expired`, and then `paid`.

**Cause.** The server asked its partner first only if it already knew itself to be alone. And a change counts as shared when the partner is known to be behind.

**Fix.** Every repeat that extends a request makes a round trip before the change and after it. If the first fails it keeps its expiry, and if the second fails it answers 503.

**Found beside it.** More seeds of the random test showed two faults with a server that closes a period before it has met its partner. Its closing overruled the partner's `expired`, by a later expiry that nobody had been told. And the payments that it had moved out no longer counted among those that it had judged. A closing now passes the same check as any other change.

**Test.** `a_later_expiry_is_not_confirmed_just_after_the_partner_has_fallen_silent`, and the random test's seeds 280 and 567.

**Cost.** Two more round trips to the partner for each repeat that extends.
