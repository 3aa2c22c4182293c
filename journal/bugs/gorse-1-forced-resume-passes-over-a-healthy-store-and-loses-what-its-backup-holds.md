# gorse-1: a forced resume passes over a healthy store, and loses what its backup holds

**Found by** a model that tested the fixes to resumes and the operator's commands. Its report comes first.

**Rank 1** (loses a confirmed payment). On 0774a283. **New in ee5730a0:** 9177c209 refuses and names the backup in the same steps.

**Promise.** recovery.md: "A resume refuses, and names the backup, while one in the replicas' stores holds payments that the disks lack". `--force` may pass over only a store that "is empty or cannot be read".

**Steps.** The notary has a place of its own. Ann is paid 500, a backup holds that, and every machine is rolled back. The notary is down, so the operator runs `backup resume --force`. The store is mounted and well, and every replica names it. But the operator's folder names another, because
- it is a copy from before a finished move (the default), or
- `set-store` has been run and no replica has moved yet (`--begun`).

**Seen.** The resume passes with no word about the store, and Ann has 0 (2 runs of the first form, 1 of the second). 9177c209 refuses in both forms, and so does the control on 0774a283.

**With the notary up** (`--notary-up`, rank 3, also new): after the backup is restored, a resume from the older copy is refused with "give each replica its newest node.toml, or add --give-up-backups". The replicas already have the newest. It is the operator's copy that is outdated, which neither the message nor recovery.md's table says. 9177c209 resumes, and Ann has her 500.

**Cause** (read). `get_backups` fails before it reads anything if the locations differ, and `Backups::of` excuses every kind of error once the resume is forced and the notary is down.

**Fix.** Always list the replica's own store, and give the mismatch beside the list. Never excuse a mismatch for `--force`. Have the message say that the operator's copy may be the outdated one, and name both places.

**Added: it needs no failed notary** (`--advice`, 3 of 3 runs of these steps). The notary is in the store, `set-store` has been run, no replica has moved, and every machine is rolled back. The resume says "give each replica its newest node.toml". That points the replicas at the new, empty store, so the next resume says "Bring the notary back, or give --force". `--force` passes, and the payment is lost, though the old store is well. No message ever names the backup. 9177c209's first refusal names it, and so does the control's.

## The fix

A replica always lists its own store, and says which that is. The resume names a backup there first, and then refuses for the other store, with or without `--force`. `a_resume_names_the_backup_in_the_replicas_own_store_though_the_folder_names_another` tests it. The script then found the product right, also with `--advice`.
