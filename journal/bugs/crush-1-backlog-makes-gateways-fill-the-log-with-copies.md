# crush-1: after a backlog, gateways filled the log with copies of their batches

A model that tested overload found it, in 0.5.0.

**How it showed.** On links of 4.8 MB/s, a pause of the provers for 10 s left nearly every later tap with no receipt within 5 s. Gateways batched 49,000 transactions, and the log got 97,000 to 106,000.

**Cause.** A gateway left its stream after 2 s with nothing stored, or after 0.2 s if the leader's probes were late. A full link causes both. The new stream sent every unstored batch again,
the leader appended the copies, and those kept the link full.

**Fix.** A grant says how many entries the leader has taken. While it has taken the oldest unstored batch, no other route could store that sooner, so the gateway stays. It leaves when the lead moves,
or when the stream has been silent for 2 s, or for 0.5 s with its replica out of reach. The leader now answers a stream that keeps sending at least every 100 ms, since its grants used to stop just when closes waited.

Two other ways were rejected on paper. To stay while grants come would pin a gateway whose batches never arrive. A leader that recognised known bytes would swallow a job that is honestly sent again,
and numbering the batches would still leave the copies on the followers' links.

**Test.** `a_backlog_crosses_a_narrow_link_once`, on a link of a fixed rate in virtual time, and `a_batch_that_the_leader_has_taken_is_not_sent_again_while_its_probes_are_late`.

**Cost.** A gateway whose link to the leader alone is cut turns to a follower after about 0.5 s, where it took 0.2 s. A busy stream gets up to ten more grants a second. A leader or relaying follower of 0.5.0 reports nothing as taken.

**On real processes.** The first case reached no verdict in four runs with the fix, since its generator was late on a crowded machine. On six cores of its own it was right in three runs of three, with no tap late.
In two of them the log got what was batched, to within ten transactions, and in the other a tenth more. An election still has every unstored batch sent again.
