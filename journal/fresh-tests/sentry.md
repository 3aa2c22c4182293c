# sentry's report

A model that had written none of the code tested the fixes to the notary, to "accepted" and to the operator's folders.

No release build with these changes appeared in my time. I ran copies of the developers' own debug builds: the history branch's of 16:58 UTC (that branch landed as 993425d2, and the build may lack its last commits) and the accepted branch's of 17:01. The causes were read in the history branch at ec6c8e73. Run the four scripts again on a release build.

## Finds

Each showed twice, and passed with `--control`.

1. Rank 1. An old store that is unmounted in a move counts as retired, with no alarm. A rollback of every machine is then served, and money is paid twice.
2. Rank 2, and new. One start of one replica with its old node.toml retires the live notary. The sound network stays down after its next full restart.
3. Rank 3. After a gateway that starts late shows a rollback, the later disks need a resume.
4. Rank 3. `adopt-store` does nothing while replica-0 is down.

## What held, in one run each

Issue 53:
- A gateway and dispatcher that were restarted, but not rolled back, stopped a rollback that the notary missed.
- An old store that stayed reachable was retired, and the rollback was refused.
- Later disks went on with no loss when the gateway was running all the time.
- A freeze that was repeated after a forced resume beat an older lost unfreeze, also after `publish`.
- A freeze, thaw and freeze, and three ceilings, came back right through two forced resumes from old copies. A payment and a mint were stopped. I undid no freeze.
- A resumed network of 0.5.0 took a rolling upgrade and a full restart.

Issue 56: two load runs, with 32 faults and about 121,000 calls, lost no accepted payment. That is thin evidence, since only 183 and 29 payments were accepted and left. The second run had a short pool and overlapping faults, most of them aimed at gateways. It flagged L22 once: one gateway's datagrams went unanswered for 5.2 s. The first flagged two late listeners. Those were debug builds on two crowded cores, and I followed up neither.

## Not tried

Issue 58 was only read in part, and its build was never run. Nor did I try a slow or full notary, S3's 409, lost charters, officers, rulebooks or drills. I read the design of "accepted", but not its code. The load never ran on a build with the notary's changes.

## Leads

- A move to another S3 endpoint, a new volume at the same path, and `adopt-store` each seem to leave the old notary unretired (see find 1).
- A mirror shows no last header, so it is no witness of a rollback, though issue 53 says "any running node".
- Replicas seem to serve before their first comparison of orders, so a frozen account might pay just before its freeze is reinstated.
- A sighted block that is only in the store counts as found while the replica serves.
- A follower that lags, with a sighting pending, diverges for good if any excluded peer shares its term.
