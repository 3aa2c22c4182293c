# revive-2: after a rollback to busy snapshots, the resume refuses a newer backup

**Found by** a model that tested the fixes to restoring and histories.

**How it showed.** All replicas were put back to snapshots that were taken under load, and were held. A newer backup was restored on one, and `tally backup resume` refused, in 7 runs of 20: "no sound disk of the newest chain holds every payment that the others do". In the one run that checked, emptying the other two and resuming lost no payment.

**Cause.** A snapshot that falls between a batch and its close has that batch in its log. The rolled-back leader closes it in a block of its own, which has the real block's payments under another hash. The resume compares the last block with a payment by its hash. So the forks are not always empty, as [backup-10](backup-10-restored-backup-loses-to-held-disks.md) assumed.

**Fix.** The open batch goes into the first block after the snapshot in both histories, so the two blocks have one parent. Where a disk's last block with a payment differs from another's at that height, the resume asks for the transaction ids of those blocks and of the 60 after them.
It gives a block up only for a disk that has its parent and all of its transactions. Any other difference is refused as before.

**Tried and wrong guesses.** These were weighed, and none was built:

- Taking a held disk's last blocks for unserved is unsound. Rolled-back replicas serve until a witness reaches them.
- Comparing the accounts' root at that height passes only if the real block took no further batch, which is rare on a busy network.
- Comparing nonces is unsound, since two histories can spend one nonce on different payments.
- Having held replicas close no block comes too late, since they may close it before a witness is heard.
- A search for the fork's start was expected to be needed. The common parent makes it needless.
- Comparing the root of the real block's first transactions sends no ids, but fails if some of the batch were past their deadlines in the fork.

**Tests.** `a_resume_takes_a_backup_that_is_newer_than_snapshots_with_an_open_block` fails without the fix. `a_block_is_given_up_only_for_a_sibling_that_has_all_its_transactions` guards the refusals.

**Cost.** One more question to each replica, and one more replay of its log, when the disks differ so.
