# sentry-3: After a gateway shows a rollback, the later disks do not go on (open)

**Found by** a model that tested the fixes to the notary, to "accepted" and to the operator's folders. This is its report, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank 3.** The promise is new: 0.5.0 served this rollback (caveat-3), and the script was not run on it. Seen once in each of two modes, on a debug build of the history branch.

**Promise.** recovery.md, of a rollback that the notary, a gateway or a dispatcher shows: "If the later disks still exist, put them back. The replicas then go on with no loss."

**Steps.** Make blocks that the notary misses. Start the replicas from older snapshots, and the gateway and pool 2 s after they serve. They stop, rightly. Put the later disks back. Nobody is served, and the alarm speaks of "restored, old or empty disks". A resume works and keeps the payment, but records a loss.

**Cause (read, not confirmed).** Before the witness calls, the old disks elect a leader, who writes tips of a new term to the notary. Those contradict the true disks, which end as `Diverged`.

**Suggested fix.** The stop is safe, since the short history could have held payments. Say in recovery.md that a resume is then needed, and let the alarm name this cause. A full fix would have to show that the other history holds no payment.

**Looked at, and left.** The manual now says that a resume is needed, and that resume keeps every payment. To go on without one, the later disks would have to see that the other history holds no payment, and a tip has no account root to show that.
