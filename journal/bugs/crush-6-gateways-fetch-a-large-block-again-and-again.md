# crush-6: gateways fetched a large block again and again

A model that tested overload found it, in 0.5.0.

**How it showed.** On links of 5 MB/s, four payrolls that landed together stopped most receipts for 16 s.

**Cause.** A gateway left its feed once a replica had been ahead for 1 s with no whole block, or 3 s after a failure.
The next stream sent the block from its start, which slowed every other gateway's too.

**Fix.** The server tells the machine while a feed's bytes arrive, so only silence ends a feed. HTTP/2 passes a body on
in whole frames, so a feed's connection asks for frames of 64 KiB in place of 1 MiB. The longer patience after a failure
stays, for a server that is slow to begin. More patience alone had cured one run, but would slow the flight from a dead feed.

**The bug stays open.** One run of the first case with this fix, in a debug build on shared cores, still had 81% of the
taps late, and its control none. From second 18 the gateways were level with the replicas, but the leader's link stayed
full and transactions were being rejected. That looks like crush-1, in which gateways send unstored batches again, and
which is not mended. A feed also still moves, and begins its block anew, when probes show a better replica.

**Test.** `a_block_that_takes_long_to_arrive_is_fetched_once`. Without word of the bytes, a block of 5 s is begun three times.

**Cost.** Up to five more inputs a second for a gateway's machine, and 16 times the frames for a large block.
