# promise-3: an uneven loss of provers expired accepted payments

**Seen.** `tally pool-sim workloads/surge.toml --scale 0.1`, with a third of the provers killed and seed 1, broke 1,011 promises. The earlier runs all had seed 3, and broke none.
That simulation moves no prover between dispatchers, so it only gave the hint, and it still shows this at that size. With the real balancing, the loss of 7 of one dispatcher's 15 provers and 3 of the other's expired 190.

**Cause.** A line keeps its promises while it has three fifths of its slots, and each dispatcher has its own. One took no prover from a long queue until its own was twice as long.
An even loss was safe, and so was a very uneven one. Those between were not.

**Fix.** A dispatcher takes provers from a long queue for as long as its own would still be the longer, and never beyond its share. That also limits what a returning dispatcher can take to what its own queue needs.

**Test.** `promises_outlast_the_loss_of_a_third_of_the_provers_however_it_falls_on_the_dispatchers` in [returns.rs](../../crates/pool/prover/tests/limping/returns.rs) failed before the fix.
