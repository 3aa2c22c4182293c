# lantern-5: a removal takes the only replicas that have the old blocks

**Found by** a model that tested the operator's tools.

**How it showed.** The first three replicas were removed while the two new ones lacked 17 old blocks. A committed payment could not be claimed.

**Cause.** The command asked only whether the others were ready, and a replica is ready before it has the old blocks.

**Fix.** A move or a removal needs most of the replicas that stay to have every block. If the one that goes is dead, one holder is enough. `--without` declares its data lost.

**Test.** `a_replica_stays_while_the_others_lack_its_old_blocks`.

**Cost.** A second change waits for the first one's old blocks, as the manual already asked.
