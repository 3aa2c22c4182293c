# cellar-6: at about 131,000 registered keys every dispatcher went deaf

A model that tested the ledger's files and mirrors found it, in 0.5.0.

**How it showed.** With 131,000 device keys payments worked. After 100 more, no proof of the pool committed again.
Dispatchers were ready and had no alarm, and after a restart they waited for a block for good.

**Cause.** A feed's first summary, and that of each block with an amendment, carries every registered key. The
dispatcher's client had tonic's default limit of 4 MiB, which is 131,072 keys. Each caller chose its own limit, or
forgot to: the replicas' `BlocksClient` had the default too, and the operator's read of the newest summary had 8 MiB.
The failure was logged at debug level.

**Fix.** `tally_node::client!` makes the clients that carry summaries, blocks or batches, with one limit of 512 MiB.
Dispatchers and gateways decode a large set of keys on a blocking thread. A dispatcher that for 10 s can use nothing
that the replicas send raises an alarm with the cause. A replica that is merely down raises none, since its own status says so.

**Three million keys** were tried once, in a debug build on an overloaded machine, in 40 amendments of 75,000. The last
ones took 7 s each. Payments committed then, and after one more amendment. After every gateway and dispatcher was
killed, the network was ready and had paid again in 21 s.

**Not done.** Leaving device keys out of a dispatcher's feed would change `Requirements`, which is plain borsh that
0.5.0 reads. So each amendment still sends 32 bytes for every key to each gateway and mirror, and to each dispatcher
once for every replica.

**Tests.** `the_pool_proves_with_300_000_registered_keys` hangs without the fix. The alarm has
`only_answers_that_stay_unusable_raise_the_alarm`.

**Cost.** A dispatcher takes its lock once more for each header.
