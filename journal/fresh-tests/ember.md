# ember: the operator's tools at 07ea9217

A model that had written none of the code tested the operator's tools.

Real processes of the unchanged release build, on 3 cores. Each find has a write-up, a script and a control that passes. Scripts 1 to 4 need `ember_moves.py` beside them. Causes were read, not confirmed by a patch.

| Find | Rank | What happens | 0.5.0 |
|---|---|---|---|
| ember-1 | 1 | Naming an empty notary and `adopt-store` leaves the old one live: a rollback is served, paid twice | hole in rescue-8's fix |
| ember-2 | 1 | Moving the store back leaves the wrong notary live: paid twice, or a restart serves nobody | the same; the outage is new |
| ember-3 | 1 | A move to another S3 endpoint retires nothing: paid twice | hole in rescue-8's fix |
| ember-6 | 1 | A `revoke` that is cut off reads `revoked`, status passes, and a resume makes the key valid | new |
| ember-4 | 2 | `renew` from an older copy hands out an old node.toml: the next restart serves nobody | the replica case too |
| ember-7 | 2 | `status` passes beside a dispatcher that is shut out, and the next restart stops payments | has it |
| ember-5 | 3 | A resume of 0.5.0 snapshots after `--finish` stops every replica, and hangs | new |
| ember-8 | 3 | After another copy's forced resume, `publish` fails in the copy that made the lost charter | not tried |

## What held

- The manual's upgrade with tiers, fees, a revoked officer and 0.5.0 wallets paying, 3 runs: 916 payments, none failed. Two went back to 0.5.0 and forward; two had kills and wiped replicas. On my busy cores one run stalled 13 to 21 s twice after all replicas (still 0.5.0) were killed.
- An earlier load script with nodes that restart at random as 0.5.0 or 0.6.0: 41 faults, 19,048 calls, no violation, a clean audit. One run, with no shared store.
- Random commands from two copies, 40% of them set to be killed and repeated, most runs with total losses and plain or forced resumes: 193 steps in four whole runs, with status, a payment, the freeze and the revocations right after each. Of four more runs, one found ember-4, one met the documented lone gateway, and two ended on a fault of my script.
- About 20 races of `replace` and `move` on two different replicas: never both, and payments went on.
- Once each: each role started with 0.5.0 after `--finish` is refused, and status fails; the new program's commands against 0.5.0 servers; `tally up` from 0.5.0; drills from a 0.5.0 backup and after `revoke dispatcher-0`; a lost store, `adopt-store`, and a total restore from it; `publish` after lost charters, from the copy that resumed.

## Leads

1. A copy that holds a lost charter may spread it through `renew`'s charter.json and stop payments (seen once; in ember-8).
2. A plain resume should also shut out rolled-back dispatchers and scalers in silence, as `publish` does (read; ember-7).
3. `revoke dispatcher-N` does not change the node.toml files in `net/`. Once all that they list are revoked, `tally up` never gets provers (seen once). The command warns of it.
4. `adopt-store` against 0.5.0 replicas says "replica-0 does not answer" (seen once).
5. maintenance.md's step 5 says that step 4 adds `gateways`; step 1 does, and only it prints the notice. `tally up` never adds the line (seen once).
6. Read only: `set-store` fails in a copy that lacks an added replica's folder. A first `replace ticket` that fails leaves a key which `renew` hands out.

Not tried: hosts off loopback, Helm, expired certificates, a store that holds the only copy of old blocks, heavy load.
