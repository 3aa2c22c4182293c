# alder-2: one hung disk stopped a gateway's mailbox reads

A model that tested the core found it, on 9177c209. 0.5.0 has it too.

**How it showed.** The disk of a mirror, or of one replica, hung under 6,000 reads of mailboxes a second. For as long as it hung, `claim` failed with "no replica has answered in time", beside well replicas.

**Cause.** A read that was with a server had no time limit, and the server still answered pings and probes from memory. The reads that it had got in its first moments filled the gateway's window, so no other server got any.

**Fix.** A gateway takes back a read that a server has sat on for 2 s, and new reads avoid that server for 10 s unless there is no other. A server whose late answers keep coming sits on none, since sending a long queue again is how
[crush-1](crush-1-backlog-makes-gateways-fill-the-log-with-copies.md) and [crush-6](crush-6-gateways-fetch-a-large-block-again-and-again.md) began. A second try stays until the read is 8 s old, and is then refused.
Each try has a name of its own, so the first server's late answer is dropped.

Two other ways were rejected on paper. Taking reads back only from a server that is behind would miss a disk that hangs only for reads. Counting a stuck read against the server's health would let one costly read move a gateway's batches off the leader.

**Tests.** The four in [disks.rs](../../crates/gateway/machine/tests/rules/disks.rs). The last guards the other side.

**Cost.** Each read is noted in one more queue. A lone read that takes over 2 s is begun twice, and refused if the second try ends after 8 s. While a disk hangs, some reads wait 2 s in every 12.
A read that waits for the store is taken back only after 64 s. The server itself still neither refuses such reads nor raises an alarm for them.
