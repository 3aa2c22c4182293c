# fjord's report, on 0774a283

A model that had written none of the code tested the fixes to gateways and the chain clock.

About 15 minutes of testing, on three cores of a machine whose load was 70 to 115. Each cause was read, and not confirmed by a patch.

## Finds

| | Rank | What happens | 9177c209 |
|---|---|---|---|
| fjord-4 | 1, narrow | Before the first checkpoint, a replica's own opening amendment counts as the operator's order, and the clock leaps past accepted payments (4 of 5; control 0 of 3). juniper-4's own script failed 1 of 5 | Has juniper-4 (not rerun) |
| fjord-1 | 2 | A standby's hung disk keeps `credential revoke officer-N` and `tier base` waiting after every payment has committed (3 of 3, stopped at 40 s) | Right |
| fjord-3 | 2 | A read that needs 5 s on a slow link from the replicas is always refused (6 of 6) | Right |
| fjord-2 | 3 | After every machine restarts, one dead gateway delays receipts by 9 to 10 s, against P7's 5 s. Deliberate, but guarantees.md lacks it | Right |

## What ran and held

Three of juniper's storms, with 6 or 7 faults each. All 1,611 accepted payments committed, beside 587 later claims, and no node crashed.

| Network | Faults | Accepted, and committed |
|---|---|---|
| 3 gateways | Full disk, two killed, pause, power cut of all | 554 |
| Made by 0.5.0, with two gateways, two replicas and a dispatcher new | One, two and all killed, power cut of all, hung disk | 575 |
| 2 gateways | Pause, SIGTERM, isolation, a replica killed, an emptied disk, hung disk | 482 |

- With checkpoints, new boot ids and no gateway running, `credential revoke gateway-0`, `credential issue gateway` and `backup resume` each brought blocks back.
- Deep queues with 50 to 62 s to live lost nothing when the standby or both gateways were killed (6 runs with a verdict). Four more gave none, since my script kept a dead session.

## Not tried

b9438717, 9a5cbcb0 and bc25d804 were only read, and of 3558cc06 I read only the message. No overload, mirrors, zones, leap beside 0.5.0, hung replica disk, or accepted payment that relies on an officer's certificate.

## Leads

- After both gateways restart, each has every job. In 2 of 6 runs with two dispatchers the jobs were placed badly: once queues of 240 and 0, and once 240 and 121 for 253 jobs. The second lost nothing, and the first gave no verdict. Tighter deadlines might lose some. f6.py `2 2 --all`.
- fjord-1's stale `has_jobs` is also the roster's `has_promises`, which can stop every claim at a restarted gateway behind a cut.
- An operator's order given before the alarm ends the wait at 10 s, so a routine freeze could end accepted payments unwarned.
- A network that 0.5.0's `init` made, and whose first start had two new replicas, said "the chain has not begun ... run `tally backup resume`" to 0.5.0's `status --wait`. Seen once, and it may be meant.
