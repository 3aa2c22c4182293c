# maple-6: a look-up gave the link of a later expiry that the pair then dropped

**Found by** a model that tested the fixes to a shop's books.

**How it showed.** The pair's link failed during an extension, which answered 503. `GET /v1/requests` then gave the later expiry and its link. The pair dropped the extension, and a payment of that link turned `expired` into `paid`.

**Cause.** Only a repeat of the request read the mark that the fix of harbor-3 leaves.

**Fix.** While a request has that mark and the partner is away, a look-up gives the expiry that the partner has, and the link for it. Its status still goes by the later expiry until the pair meets, since the partner may have that.

**Test.** `a_later_expiry_that_the_partner_may_lack_is_not_confirmed_by_a_repeat`.

**Cost.** One more read of the file for a look-up in a pair.
