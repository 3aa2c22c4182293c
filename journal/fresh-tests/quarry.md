# The core: what was tried, what held, and the leads

A model that had written none of the code tested the core.

## Finds

- quarry-1 (rank 3): as a stall ends, a gateway says `accepted` for a payment that is 5 s past its deadline.
- quarry-2 (rank 3): a damaged era is not mended from sound peers with a larger `resident_eras`.

Each showed in 2 of 2 runs, and its control passed once.

## What ran, and what held

**Random faults.** One run of 170 s used the earlier load script and checker unchanged, with a new seed. I wrote no checker of my own. It had five replicas, small checkpoints and eras, and 46 faults, two at a time. They were kills, power losses, pauses, cuts, lossy and slow links, wrong dates, and emptied and rolled-back disks.
The record has 44,593 calls, 970 calls through the binding, 9,439 transactions in 1,312 blocks, and 87 payments that were left alone after `accepted`. The checker found no lost receipt and no wrong answer, and the audit passed.
It flagged five listeners that heard up to 7.1 s late beside faults, and two `accepted` answers at a tip 3.5 s old, which is jolt's lead 5. The chain clock left out 9.3 s, at a leap after every replica had lost power.
This checker covers only the promises that leads/jolt.md lists. So the record was not checked against every promise. Controls, keys, resumes, overload, holds, policies and the merchant's calls were not exercised.

**Packed trees and early checkpoints.** One run had 5.5 million accounts, eras of 40,000 notes, and about 6,700 transactions a second for 100 s. Each of three replicas was killed once, within 0.1 s of a checkpoint's unfinished file appearing, and all three were killed at the end.
Eight checkpoints were seen, and by their heights most were early ones. All 351,004 payments committed, among them 1,514 that had heard `accepted`. Both audits of the 675,735 transactions were clean, and no replica exited or had an alarm. The generator was late, so the run's timings mean nothing.
That size is just past where accounts begin to be packed, and I did not confirm that packs were made. The nullifier trees were too small for packs.

**Read, with no fault found:** the rejoin gate, inferred commits, the log and its repairs, elections, the adapters to openraft, the judge, checkpoints' runs, attestations, freshness, the replicas' chain clock, and the gateway's listeners, journal and standby.

**Not done.** Interruptions took much of the hour. I did not read openraft's own source, or the pool's code, and aimed no case at the pool.

## Leads

1. A gateway that gets the last blocks before an outage late, after a pause or a cut, should have quarry-1's wrong clock for the whole outage. Read only.
2. `Log::truncate_after` refuses to cut below an inferred commit, of which Raft knows nothing. If openraft cuts back to its own commit when it installs a checkpoint over a conflicting log, the replica would halt. I did not check that against openraft.
3. A running replica takes 1 ms off its reckoning of the chain clock for each block. One that catches up on an hour of blocks in an outage, and then leads, should count that outage up to 29 s short. Read only.
4. While it cannot mend, the replica of quarry-2 asks both peers for a checkpoint at each of its own. The cost was not measured on a large ledger.
5. `tally init --slots 3000` succeeds, and the prover then exits with "a prover has 1 to 1024 slots". It was seen twice, and has no script.
