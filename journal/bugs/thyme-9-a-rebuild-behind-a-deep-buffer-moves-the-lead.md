# thyme-9: a rebuild behind a deep buffer moved the lead

**How it showed.** While a follower fetched a checkpoint through a router with a deep buffer, the leader's probes came late, it handed over, and payments waited for seconds.

**Cause.** Checkpoints left as fast as TCP took them, and TCP fills whatever buffer there is.

**Wrong guess.** Our first drill showed nothing. It had the queue on the sender's own host, where the kernel limits each socket's share, and its TCP was BBR. It needs a queue past the host, and a TCP that goes by loss.

**Fix.** [The replica paces what can wait](../replica-paces.md), which has the numbers.

**Test.** `a_checkpoint_takes_most_of_any_link_and_leaves_no_standing_queue`, and `lab/replica-drills rebuild` on real processes.

**Cost.** A transfer takes 2 s to reach 125 MB/s, and leaves about a seventh of the link unused.
