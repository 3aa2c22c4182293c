# A gateway that was upgraded before the replicas gave no reason

It was never released. It came with [watches](../watches.md).

**How it showed.** In a network of 0.6.0, one gateway was given the new program first. It gave no wrong answer, and the other gateways carried its payments.
But `tally status` showed it as `starting` with no remark, for the 39 s until a replica was upgraded. Its log blamed only the dispatchers, whose idle links kept reconnecting.
An operator who restarts nodes in any order, as the manual allowed, would have had to guess.

**The cause.** A replica of 0.6.0 answers probes, so it looks well, and refuses `Watch` as unimplemented. The gateway logged that at the debug level, like any stream that ends, and tried the next replica.

**The mend.** That refusal raises an alarm, which names the replica and says to upgrade the replicas first. The next slice clears it.
It is shown only while the gateway does not serve, since one new replica is enough, and an alarm would stop the rolling restart.
The test in `crates/cli/tests/end_to_end/gateways.rs` puts servers with no `Watch` in the replicas' places, and fails without the mend. Beside real replicas of 0.6.0 the alarm was there within 5 s.

**Turned down.** `tally status` could have compared the nodes' releases. But the gateway's own log and status would still have said nothing, and not every release needs an order.
