# cobalt: notary, resumes and the operator's commands at eb5e6ec3

A model that had written none of the code tested the fixes to resumes and the operator's commands.

Real processes of the unchanged release build, on 2 cores, for 25 minutes. Each find repeated, and its control passes. Causes were read, not confirmed by a patch. The scripts use only `labs/` and pass ruff.

| Find | Rank | What happens | 0.5.0 |
|---|---|---|---|
| cobalt-1 | 1 | Witnesses never call added replicas, so a resume undoes a freeze and a revocation, and a late witness's freeze is not reinstated | has no witnesses |
| cobalt-2 | 1 | A rollback in the middle of a move of the store is served for a moment: a wallet read a spent balance | refuses; new |
| cobalt-3 | 3 | A witnessed freeze of an officer who was revoked since is dropped with no alarm | has no witnesses |

After cobalt-1's last run I changed only what its script reports (alarms instead of status), and did not rerun it.

## What held (once each, with no load)

- A 0.5.0 network that had issued and revoked a gateway, a prover and a device, frozen an account, replaced a dispatcher, a replica, a prover and the TLS authority, and added and removed replicas. The new status passed after each step, from the operator's and a monitor's folder, and throughout the rolling upgrade.
- 0.4.0 to 0.5.0 to this build, with a revoked gateway and a key revoked by `--issued-elsewhere` and imported later: status passed.
- After an upgrade, with `local_bytes = 65536` and the notary down: a freeze, and revocations of a dispatcher, a gateway and an officer. Then a rollback and two resumes at once, from copies that knew none of it. Both ended well, the orders held, and status passed in three copies.

One longer run from 0.4.0 timed out with no verdict: its monitor's folder still listed revoked nodes, before any upgrade.

## Leads (read only)

1. `check_revocations_are_whole` tests `has_retired(name, 0)`. After an earlier `replace dispatcher-N`, a `revoke dispatcher-N` that is cut off should pass status while its certificate counts.
2. 0.5.0 ignores `retired-`, so a snapshot that holds that program believes a retired notary.
3. A replica that is restored or emptied forgets its former notary. A move made only in that way retires nothing.
4. The record holds one former place: A to B to C while A cannot be retired leaves B live.
5. Replicas that have yet to move raise an alarm after a fixed time (`LONGEST_MOVE`), which a large copy outlasts.
6. A resume compares only a stored backup's checkpoint with the disks, not its later blocks.

Not tried: S3 and its dates, c17f08e2, `--give-up-old-blocks`, restores by root, hosts off loopback, and load under random faults.
