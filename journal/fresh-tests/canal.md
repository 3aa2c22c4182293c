# canal: the operator's tools, on 9177c209

A model that had written none of the code tested the operator's tools.

The scripts need `TALLY`, and `PYTHONPATH=tests/known-issues`. Each find repeated, and its `--control` passes. Causes are read, not patched.

## Finds

| Find | Rank | 0.5.0 | What happens |
|---|---|---|---|
| canal-4 | 1 | Has no such guard (not run) | With a separate notary, a plain resume beside an unmounted or former store loses payments that a stored backup holds. With empty disks it starts from genesis. Likely a small fix |
| canal-1 | 1 | Has no such option | After `--give-up-old-blocks`, an account with a transaction in the hole can neither pay nor restore. The manual says "Balances stay" |
| canal-3 | 2 | Has it | After a forced resume with the store down, wallets last online in a block that is only in the store cannot pay |
| canal-2 | 3 | Has no `adopt-store` | After a store with the only copy of old blocks is replaced, no backup is made again. It is another way into caveat-25's state |

## The upgrade from 0.5.0 held

`canal-upgrade-under-load.py` (also needs `TALLY_PREVIOUS`; its last run is the `.log`) takes the changelog's steps on 3 replicas, a mirror, and 2 each of gateways, dispatchers and provers, on 3 cores of a busy machine.
Wallets of 0.5.0 pay throughout: plain, proving on the device, ruled by a policy, ruled by a tier with fees, a till, two approvers, and holds. 0.5.0's `tally bench` adds the load. It has no scaler. I did not run its `--control`.

| Run | Load | Bench's payments | Wait p50 / p99 / max | Longest stall | Wallets' calls |
|---|---|---|---|---|---|
| Folder store, `--rate 600 --seconds 100` | 1,092 tx/s | 60,413, none unpaid | 92 / 195 / 509 ms | 383 ms | 2,000, none failed, all under 1 s |
| `--s3 --back --rate 100 --seconds 170` (there, back and there again) | 185 tx/s | 16,974, none unpaid | Not valid: the generator was late | | 1,366, none failed |

In the first, the steps took 46 s, with a 3 s pause after each node. In both, every payment with a memo reached its payee once, balances and fees add up to what was minted, the audit is clean, and `policy upgrade` works afterwards.

## What else ran and held (rough drivers are in canal-tools/)

- `matrix.py`: old, updated and new wallets at each stage of the upgrade, with refunds, reclaims, captures, mandates, approvals, certificates, lists, rotations, joins, restores, recoveries and vetoes. `recover finish` said `too_soon` after 3 s in both releases, so it is untested.
- `heavy.py`: MinIO holding the only copy of old blocks, at 700 to 1,200 payments a second offered. Restores of one, two and all replicas, emptied ones, forced resumes, a paused store, a drill, new keys, and two moves of the store. One run was checked in full: 311,803 transactions, 801 recorded calls, 29 lost and all after a restored backup, none paid twice, a clean audit. In two others my own driver was at fault: one has a clean audit and balances, and one stopped early.
- `down.py`: with MinIO killed or paused, rolling restarts, payments, freezes and revocations work. A forced resume took 9 s and 50 s.
- `saved.py`: a saved backup brings back a lost store's blocks, with all disks lost or on one replica.
- `mend.py`: an older backup on one replica fills a survivor's hole, as the resume's refusal advises.

## Leads

- `resume --force` passes over an unreadable store without `--give-up-backups` (read).
- The resume's guard compares heights, so a rolled-back history that was served past the backup's height passes it (read).
- The guard takes a saved backup's account root from its checkpoint, and looks only at the newest name, so a saved backup in the replicas' store can hide others (read).
- With a separate notary, `adopt-store` has nothing to tell one replica's bare mount point from a lost store (read).
- A backup with a missing piece, once, just after `adopt-store` (in canal-2).
- `balance` and `claim` outlast `--timeout` while a wallet checks a block that cannot be read (in canal-1).
- `blocks_missing` counts only blocks that have been found missing, so it read 1 after a store with many was lost.
- Not tried: a scaler or five replicas in the upgrade, changes of the replicas under load, and mirrors beside given-up blocks.
