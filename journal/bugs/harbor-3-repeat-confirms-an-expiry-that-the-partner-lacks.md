# harbor-3: the repeat after a 503 confirms a later expiry that the pair then drops

**Found by** a model that tested the fixes to a shop's books. No release had those fixes.

**How it showed.** The link failed during an extension, which answered 503. Its repeat answered 200, and the request later went from `expired` to `paid`.

**Cause.** The fix of keeper-8 left the extension saved, and the repeat took it for the first expiry.

**Fix.** Before an extension, the file saves the expiry that the partner has, and keeps it until the partner has answered. Undoing the extension would not do, since the partner may have it. Keeping that in memory would have missed a restart.

**Test.** `a_later_expiry_that_the_partner_may_lack_is_not_confirmed_by_a_repeat`, which begins with the file that such a failure leaves.
