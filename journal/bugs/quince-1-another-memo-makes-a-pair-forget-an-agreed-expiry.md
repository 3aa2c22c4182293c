# quince-1: a repeat with another memo made a pair forget that an expiry was agreed

**Found by** a model that tested the fixes of wallets and shops. It is what the fix of [pair-2](pair-2-leader-on-a-backup-drops-a-confirmed-expiry.md) left.

**How it showed.** A pair had confirmed a later expiry. While one server was away, the shop repeated the request with another memo. The other then led on a backup, past the first expiry, and both dropped the later one. The request read `expired`, and then `paid`.

**Cause.** Any change of the link moves its row past the last one that is known to be agreed. Only an extension remembered the agreed expiry.

**Fix.** A request that gets another link keeps the expiry that was agreed.

**Not chosen.** Doing so for every move of a row would rewrite a growing list at each withdrawal while the partner is away.

**Test.** `a_repeat_with_another_memo_does_not_undo_a_pairs_later_expiry`, which failed before the fix.

**Cost.** Two small reads for each request that is made.
