# leap-4: a new network's clock jumped at its first change of leader

**What happened.** On a crowded machine, a test's first payment sometimes expired by block 3. The chain clock had leapt, though no machine had restarted.

A replica knows the time only from a close of its own, or from a peer that does. So after block 1 only the first leader knows it, and a crowded machine often moves the lead just then.
We put three replicas' machines through that in virtual time, and found three faults. Each has a [test](../../crates/ledger/replica/tests/rules/beginning.rs) that was seen to fail.

| Fault | Fix |
|---|---|
| The next leader took answers from before block 1 to mean that nobody could measure the time since it | Such an answer counts only from a peer that had the last block, or that is still starting after the election |
| A leader that lost the lead before it had applied its close forgot that the close was its own. Then nobody knew the time | It keeps the times of its closes until it is elected again |
| Each replica counted the clock from its own start, and kept the greater of that and a block's. One that was started an hour before the first leader added 3,599.999 s when it came to lead. That ends reclaim windows early | The first leader's count replaces a replica's own |

The leader waits one second for every peer. In a network's first 60 blocks it now waits four: a stall, and then an answer.
At first it always waited four, and for a replaying peer too. A reviewer saw that after a loss of all power some peer is usually still replaying, so the first block would have come four seconds late.

**Wrong guesses.** We first meant to let every replica know the time once it had caught up at block 0. But their counts begin at different moments, so one that was then cut off could leave out an outage.
Our first fix of the third fault dropped the count at block 1 whatever its source. An older test showed that this lost a measure that had come from a peer just before.

**What is left.** If the first leader dies or stalls for over four seconds before any peer has heard the time from it, the clock leaps. Nobody can measure that outage, so this is right.

**A test that changed.** With these fixes the storm's twelve seeds still kept every promise, but none of them stretched a block, which the test demands. It now runs those twelve, and then more until every case has come up. That took 15.
