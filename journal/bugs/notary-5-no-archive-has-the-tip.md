# notary-5: nobody was served once no archive had the notary's tip

**What happened.** The test that deletes every replica's `archive/` failed now and then. The replicas made blocks for three minutes, and said only that they were catching up.

**The cause.** A replica served only once its own block at the tip's height had the tip's hash. It could read that hash from its archive, or from its checkpoint if that was the very block.
The tip is up to a second old, and the test makes a checkpoint every ten blocks. Whenever the checkpoints were newer than the tip, no replica had the hash, and the driver told the machine nothing.
The simulation missed it since its disks could always give any block's hash.

| Option | Verdict |
|---|---|
| Use the last 60 hashes, which the ledger keeps for references | Exact, and kept since it also saves a read. It is not enough, since a notary that was down has a tip of any age |
| Make no checkpoint past the notary's tip | A notary that is down would then fill the disks with log |
| Serve if the log ends after the tip | That serves a history that was given up, which [the simulation shows](../notary.md#the-decisions) |
| Compare the ids of terms | Chosen. The tip already names its term, each disk's record has its last 256, and a resume compares disks by the same rule |

A term's id is its first block's hash, and one leader closes one block at each height. So two histories that have a height in the same term have the same block there.
A hash still decides wherever there is one. The ids cannot tell apart two copies of one running process, as a snapshot of memory makes, but such a copy never passes a start anyway.

A replica that has neither the block nor the term's id still serves nobody. Its alarm now says why, and names a forced resume.

**Tests.** [Two on real processes](../../crates/cli/tests/end_to_end/replicas/store/notary.rs) delete every archive beside a tip that is 120 blocks old. The replicas serve if it is of their history, and do not if it is of another, with their records or without.
On the unmended program the first fails just as the older test did. That test then passed 30 times of 30, six at once on three busy cores. The simulation now deletes archives too.
