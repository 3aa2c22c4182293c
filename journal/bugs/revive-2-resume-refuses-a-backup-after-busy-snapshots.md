# revive-2: after a rollback to busy snapshots, the resume refuses a newer backup (open)

**Found by** a model that tested the fixes to restoring and histories.

**How it showed.** All replicas were put back to snapshots that were taken under load, and were held. A newer backup was restored on one, and `tally backup resume` refused, in 7 runs of 20: "no sound disk of the newest chain holds every payment that the others do". In the one run that checked, emptying the other two and resuming lost no payment.

**Cause.** A snapshot that falls between a batch and its close has that batch in its log. The rolled-back leader closes it in a block of its own, which has the real block's payments under another hash. The resume compares the last block with a payment by its hash. So the forks are not always empty, as [backup-10](backup-10-restored-backup-loses-to-held-disks.md) assumed.

**Not fixed.** A wrong rule here drops a payment, while the refusal loses nothing and names a step that works. These were weighed, and none was built:

- Taking a held disk's last blocks for unserved is unsound. Rolled-back replicas serve until a witness reaches them.
- Comparing the accounts' root at that height passes only if the real block took no further batch, which is rare on a busy network.
- Comparing nonces is unsound, since two histories can spend one nonce on different payments.
- Having held replicas close no block comes too late, since they may close it before a witness is heard.
- Looking up each of the fork's transactions in the other disk's blocks is sound. It needs the fork's start, a new call between the operator and the replicas, and the transactions of blocks that are only in a log. That is the fix to try.

The refusal and the manual now say that this can happen.

**Test.** `test_a_resume_takes_a_backup_that_is_newer_than_busy_snapshots` in [test_losses.py](../../tests/known-issues/test_losses.py) is expected to fail. Blocks of 2 s let it take the snapshots inside one.
