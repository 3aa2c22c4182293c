# canal-2: after a lost store is replaced, no replica makes a backup again (open)

**Found by** a model that tested the fixes of 0.6.0.

**How it showed.** Old blocks had moved to the store, which was lost. After `adopt-store` the replicas raised the alarm "lacks 3 old blocks", and made no backup.

**Cause.** A replica makes no backup while it awaits a block, so that whole backups are not pushed out by broken ones. No peer has these.

**Why it is open.** `resume --force --give-up-old-blocks` now lets backups go on, but it gives up only the blocks that have been found missing so far, and each backup's scrub may find more. A fix needs `adopt-store` to read the whole chain, in a way that outlasts a restart, and there was no time. Giving the blocks up is also costly ([canal-1](canal-1-giving-up-old-blocks-freezes-every-account-that-used-them.md)), so it must not happen unasked. `backup save --allow-damage` is the way to keep the balances meanwhile.

**Test.** The known issue's case.
