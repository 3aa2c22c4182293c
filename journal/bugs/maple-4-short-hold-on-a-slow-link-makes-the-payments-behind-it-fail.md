# maple-4: a hold that is shorter than the way to a block makes the payments behind it fail (open)

**Found by** a model that tested the wallet's fixes for 0.6.0. [The known issues](../../docs/known-issues.md) lead to its test.

**How it shows.** On a link with a round trip of 0.9 s, a hold of 1 s and the two payments after it all give up.

**Cause.** Since the fix of charge-9, no attempt outlasts a hold in it. Each one expires, and is built again with the same hold in front and the same payments aboard.

**What was tried.** A hold whose length had set the deadline of a failed attempt went behind all waiting orders, and joined no transaction of theirs. The payments then committed in 3 s, and the state machine's tests passed. But seed 0 of the simulation `upgraded_accounts` ended with "no progress: notes are unclaimed; device 2 has the order None and the refusal Some(NoPower)". Whether the change caused that, or only led the run to another bug, is not known, so it was left out.

**Other options.** Failing the hold at its first expiry would also fail one of 30 s in a pool's restart. A transaction of its own at the front is not enough, since the payments would be built on it. Undoing the fix of charge-9 was not tried.
