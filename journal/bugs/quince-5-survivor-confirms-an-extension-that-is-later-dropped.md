# quince-5: a pair drops an expiry that only the survivor had confirmed

**Found by** a model that tested the fixes of wallets and shops. It is what the fix of [pair-2](pair-2-leader-on-a-backup-drops-a-confirmed-expiry.md) left.

**How it showed.** The leader was killed in an extension that the follower had saved. The survivor answered the repeat with the later expiry. It then lost its file too, and led on a backup past the first expiry. When the two met, the request read `expired` for good. It showed in 27 of 40 rounds that aimed at it.

**Cause (read).** The follower hands out a later expiry as soon as it has it. The leader died before it had saved that expiry as agreed, and its file is the only one left that has it.

**Fix.** One rule now holds for both servers: a later expiry is given out only once the other file has saved that both had it. The follower keeps the same list of open extensions as the leader. The leader ends its own and sends the request again, which ends the follower's, and only then answers its caller.

| Considered | Why not |
|---|---|
| The survivor gives out only what it has heard to be ended, with no further exchange | It would deny expiries that the leader had confirmed |
| A returning leader prevails on an open extension if the other's file is an old one | A backup from just before the extension cannot be told from a file that never got it |
| Opening the follower's extension for any sender | A leader of 0.6.0 never sends the end, so the follower would hold back confirmed expiries all through the upgrade. A new field says that the end will come |

**Cost.** One more exchange and one more write for each extension. A new request costs nothing more. Beside a server of 0.6.0 the bug remains.

**Test.** `the_expiry_that_a_survivor_gives_out_stands_though_it_then_leads_on_a_backup` kills the leader after each step of an extension.
