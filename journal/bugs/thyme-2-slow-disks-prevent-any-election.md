# thyme-2: slow disks prevented any election

**Found by** a model that tried other systems' public bug reports. When every sync took 1.2 s, payments went on until the leader restarted, and then no leader was elected.

**Cause.** An election takes four writes in a row, and its timers allowed for none that was slow. A candidate shows itself only once its vote is saved, so all stood in the same term. A vote's call ended after 1 s.

**Fix.** Each replica measures its own writes, and takes the others' disks to be alike. Turns are two slow writes further apart, and an election that is under way gets four more. A follower whose disk is slow suspects no leader early, since the next heartbeat waits for its own answer. A vote's call waits as long as an append's.

The measure is the quickest of the last three writes, or the age of one that is unfinished, less a hiccup. So it is zero on quick disks, even just after one stall, and failovers there keep their timing.

| In the simulation, with syncs of 500 ms | Syncs until a commit | Terms that were led |
|---|---|---|
| Turns and votes only (one seed) | 18 | 3 |
| No early suspicion too (one seed) | 18 | 3 |
| A restarted replica goes by its first write, and not by three zeros (20 runs) | 8 | 1 |

The second step was a guess that gained nothing in that run, and its effect by itself is not measured. A trace then showed the restarted leader standing at once, with no measure yet. With syncs of 1.2 and 2 s it takes 6 syncs and one term.

**What is left.** A replica that has not written since its start may still stand too early once. The test's helper for commits gives up after a second, so this test has its own.

**Test.** `replicas_whose_disks_are_all_slow_replace_their_leader_in_a_few_syncs`, with three and five replicas.
