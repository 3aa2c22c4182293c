# sentry-1: An old notary that is unmounted counts as retired, with no alarm, and a rollback is served (open)

**Found by** a model that tested the fixes to the notary, to "accepted" and to the operator's folders. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank 1.** 0.5.0 has it too, as rescue-8 (this script was not run on it). The fix leaves it. Seen on a debug build of the history branch, which landed as 993425d2.

**Promise.** B3, and issue 53, points 1 and 2. backups.md: "Keep the old store reachable until then. If you cannot, an alarm asks you to delete its objects."

**Steps.** Move a folder store as the manual says, and unmount the old one on each machine before its replica starts again. No alarm comes, `status` passes, and the old notary has no `retired-` object. Pay. Roll every machine back to its snapshot from before its move, which mounts the old store again. The network serves, the same 500 are paid twice, and the audit lists no loss. A gateway or dispatcher that is not rolled back does stop it.

**Cause.** `Notary::retire` returns `Ok(())` if `claims()` is `None`. So a bare mount point passes for a retired notary, and `handle_retired` forgets the place.

From reading, three more ways skip the retirement silently:
- A place is known only by its `location` string. So a new volume at the same path (`--same-path` reached no verdict: an "unshared" alarm in mid-move failed its `status`), or the same bucket name at a new `--endpoint`, is no move.
- `NotaryStore::former` uses the new endpoint and keys.
- `adopt-store` calls `handle_retired` with no try at retiring. Beside an empty new place no visit gets that far, so the alarm has never come.

**Suggested fix.** Let `retire` fail on an empty place, so that the alarm lasts until `adopt-store`. Let `adopt-store` try to retire first. Make the endpoint part of the place. For a new volume at the same path, tell the operator to delete the old notary's objects.
