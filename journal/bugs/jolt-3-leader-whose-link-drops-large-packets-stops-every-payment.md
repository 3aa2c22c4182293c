# jolt-3: a leader whose link dropped large packets kept the lead

A model that tested the whole cluster under faults found it, in 0.5.0.

**How it showed.** When the path of one replica in five dropped packets over 1,300 bytes, and that one led, nobody was paid for as long as the fault lasted. The status blamed the gateways.

**Cause.** Heartbeats and probes are small and have connections of their own, so they passed while appends or batches did not.

**Fix.** Each replica sends each peer a probe of 9 KiB once a second, which comes back as large, on a connection for nothing else. Its round trip to a majority is a fifth delay
among those by which replicas are compared. So a leader with such a link hands over, stands last in elections and is named in the status, and nobody is slow when all links are narrow.
Time in which small probes were held up too does not count, or a replica would look slow just after its peers had returned.

Three other ways were rejected on paper. Padding the ordinary probes would cut such a leader off from the reports by which it picks a successor, and would fill the narrowest links.
The age of the oldest uncommitted entry misses a leader that cannot receive, whose empty blocks go on. Replacing a leader that brings no block turns an overload into crush-3's elections.

**Test.** `a_leader_whose_link_drops_large_packets_hands_over_and_is_named`.

**Cost.** One more connection to each peer, and about 18 KB a second each way on it, or less on a slow link. A replica of 0.5.0 answers with a small packet, so a fault on the way in shows only once a majority is upgraded.
