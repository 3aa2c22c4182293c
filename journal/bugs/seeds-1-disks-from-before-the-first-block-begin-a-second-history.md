# seeds-1: disks from just before the first block began a second history beside an unmounted notary

A model that ran the recovery simulation on new seeds found it: 4098370 and 4125943 of `rollbacks_leave_one_history`, at ee61b4b1. It was not shown on real processes.

**How it showed.** A snapshot was taken after the replicas had begun the network, and before their first block. The network served payments. Then the disks went back to that snapshot while the notary's store was not mounted.
The replicas opened their logs, and made another block 1 of chain 0, with no alarm.

**Cause.** The machine's, not the simulation's. A place with no notary was believed by every disk that had no blocks and had seen no tip. But a disk that has begun the network has seen the notary founded, so it knows better.
The window is short if all replicas start together. It lasts for as long as one of them has yet to open its log, which is a natural time for a snapshot.

**Fix.** A kept disk takes a place with no claim for a lost notary, whether or not it has blocks, and waits.

**Not chosen.** The same rule for a disk that was admitted and has no entry yet. By reading, where each replica has a notary of its own, one that joins a first start has founded none, and the others' gates would wait for it for ever. A majority of those others are kept, and their waiting holds it back too.

**What no disk can tell.** A notary that keeps its claim and loses every tip, beside disks from before the first tip, is a rollback that took the notary along.

**Test.** `a_disk_from_just_before_the_first_block_waits_for_the_notary_that_it_founded`, which failed without the fix. Both seeds pass at ee61b4b1 with the fix. The simulation's draws have changed since, so on later commits they pass either way.

**Cost.** A replica that restarts between the founding and the first block needs the notary.
