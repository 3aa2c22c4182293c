# cedar-3: a replica that cannot fetch the reserved jobs gives no reason

**Found by** a model that wrote none of it, with `unwritable` and `only_the_dead` of [once.py](../testing-reservations/once.py). Rank 3, and open.

**How it showed.** A replica that starts and cannot write its folder of jobs stays at `fetching jobs`, with no alarm. So does one whose jobs only a dead peer has. It votes and serves meanwhile.
It became ready when the reservations had ended, or the peer was back, and no accepted payment was lost.
With two such replicas of three, `tally status` said "the chain has stalled" while payments committed.

**Cause.** The error of a fetch is logged only at the level `debug`. And `tally status` counts a replica that is not ready as one that does not vote.

**Harm.** A rolling restart waits for as long as reservations stand, and the operator is not told why.

**A fix** would raise an alarm with the last error after some seconds, and count such a replica as a voter.
