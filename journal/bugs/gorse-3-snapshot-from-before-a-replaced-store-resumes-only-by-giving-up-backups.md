# gorse-3: a snapshot from before a replaced store resumes only by giving up the backups (open)

**Found by** a model that tested the fixes to resumes and the operator's commands. Its report comes first.

**Rank 3** (wrong advice in a circle; the way out turns off the check of the backups). On 0774a283. **New in ee5730a0:** 9177c209 resumes (2 runs), and then raises an alarm that asks for `adopt-store`.

**Promise.** recovery.md: `--give-up-backups` is for a backup that is damaged or unwanted, or a store that "is empty or cannot be read".

**Steps.** The store is lost, and is replaced with `adopt-store`. Every machine is then rolled back to a snapshot from before that. The new store is mounted and well.

**Seen** (3 of 3 runs). `backup resume` refuses: "it is not the one that holds this replica's old blocks ... run `tally backup adopt-store`". In the run that went on, `adopt-store` refused with "it does not serve", and `resume --force` refused as before. Only `--give-up-backups` passed, which skips the comparison with the new store's backups. The control, with a snapshot from after the replacement, resumes.

**Cause** (read). `stored_backups` now demands the replica's own mark. `adopt` drew a new one, and the snapshot has the old.

**Fix.** For listing backups, a shared store that has any mark of this network is no bare mount point. Or let `adopt` write the old mark again as one that is replaced.

## What became of it

Commit 5615ae63 had `adopt-store` leave a mark `adopted`, and a resume then read such a store whatever mark a disk had. The steps above resumed.
A model that tested that fix showed a worse bug (reed-2): the mark never goes, so a folder that had been adopted once passed for the store when the real one was not mounted. The resume then gave up a backup's payments unasked. The fix was undone.

A whole one must order the adoption against the disk's mark, as by the chain and height at which it was made. That was not built. The change that caused this bug stays, since canal-4 lost payments.

**Test.** Its script in `tests/known-issues` is expected to fail.
