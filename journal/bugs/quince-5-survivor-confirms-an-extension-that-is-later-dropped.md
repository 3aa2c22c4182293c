# quince-5: a pair drops an expiry that only the survivor had confirmed

**Found by** a model that tested the fixes of wallets and shops. It is open, and is what the fix of [pair-2](pair-2-leader-on-a-backup-drops-a-confirmed-expiry.md) left.

**How it showed.** The leader was killed in an extension that the follower had saved. The survivor answered the repeat with the later expiry. It then lost its file too, and led on a backup past the first expiry. When the two met, the request read `expired` for good. It showed in 27 of 40 rounds that aimed at it.

**Cause (read).** The follower hands out a later expiry as soon as it has it. The leader died before it had saved that expiry as agreed, and its file is the only one left that has it.

**Options, none built.** The survivor could hand out only an expiry that it knows the leader to have ended. It learns that one exchange late, so it would deny some that were confirmed. It takes the loss of one file while the other server is down, and there was no time for a third exchange.

**Test.** Its script in `tests/known-issues` is expected to fail.
