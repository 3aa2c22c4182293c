# crush-6: gateways fetched a large block again and again

A model that tested overload found it, in 0.5.0.

**How it showed.** On links of 5 MB/s, four payrolls that landed together stopped most receipts for 16 s.

**Cause.** A gateway left its feed once a replica had been ahead for 1 s with no whole block, or 3 s after a failure.
The next stream sent the block from its start, which slowed every other gateway's too.

**Fix.** The server tells the machine while a feed's bytes arrive, so only silence ends a feed. HTTP/2 passes a body on
in whole frames, so a feed's connection asks for frames of 64 KiB in place of 1 MiB. The longer patience after a failure
stays, for a server that is slow to begin. More patience alone had cured one run, but would slow the flight from a dead feed.

That alone was not enough: one run still had 81% of the taps late, with the gateways level and the leader's link full of rejected copies. That was
[crush-1](crush-1-backlog-makes-gateways-fill-the-log-with-copies.md). With it mended, one run had none late and the replicas sent 112 MB, against 15% and 161 MB without, both on a crowded machine.

A feed also moved whenever probes showed a better replica, and a large block makes its own sender's probes late. Now a block that has begun to arrive moves once, which gets it away from a sick replica, and then stays while its server serves.
So a feed that trickles after that move is kept until its block is whole.

**Test.** `a_block_that_takes_long_to_arrive_is_fetched_once`. Without word of the bytes, a block of 5 s is begun three times. Also `a_large_block_that_slows_whoever_sends_it_is_begun_only_twice`.

**Cost.** Up to five more inputs a second for a gateway's machine, and 16 times the frames for a large block.
