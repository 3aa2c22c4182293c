# crush-3: busy replicas lost their leader again and again

**Partly open.** A model that tested overload found it, in 0.5.0.

**How it showed.** Three replicas shared a quarter of a core, and were overloaded for 18 s. They held 8 to 40 elections in 45 s. In the worst run, nothing committed for over half a minute.

**Cause.** A replica had as many threads for its links and its log as it had cores, so here it had one. That thread took batches, checked their signatures and answered heartbeats, and it got no more of the core than the thread that serves reads.
The leader's lease of 400 ms lapsed, and each election had every unstored batch sent again. We did not trace a single heartbeat, so this rests on the table.

**Fix.** A replica has four such threads on any number of cores, as it always had on four or more.

**What was tried.** Each figure is one run, on a machine whose other cores were overloaded.

| Version | Elections in 45 s | Taps late, 10 to 18 s after the fall |
|---|---|---|
| 9177c209 | 8; 8; 40 | 13%; 49%; 100% |
| A window of 32 KiB on reads | 15 | 31% |
| One read of each kind at a time | 7 | 49% |
| A yield after each batch | 10 | 31% |
| That, and four threads | 1 | 5% |
| Four threads | 2 | 35% |
| **Four threads, and [crush-4's changes](../refusals.md)** | 1; 1 | 15%; 28% |

**Wrong guess.** The bug is named for reads, and we meant to pace them in the replica. With almost none let through, the elections went on.

**Test.** `a_replica_on_one_core_has_the_threads_of_one_on_many` checks only the number. The elections show only in the case, which needs a real-time loop.

**Cost.** Up to three more threads on a small machine, and the time to wake them. That was not measured.

**What is left.** The leader now stays, but while the shed payments and claims drain, gateways still shed some new payments, and tell them to wait up to 10 s. The case allows 5%, and stays as an expected failure.
A machine that is slow enough can still outlast the lease, which is fixed.
