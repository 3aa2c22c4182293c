# caveat-11: a test payment from a drill moves real money, long after its give-up time

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** A real phrase paid in a drill, with a give-up time of 20 s. The job was read from the drill's folder and sent to a real gateway, and it committed.

**Cause.** An intent names the network, which a drill shares, and the drill's clock had leapt 65 times. In production that deadline was 2,265 years away.

**Fix.** A drill leaps to a range that is kept for drills, 5,000 leaps on, and a gateway whose own clock is not there refuses a deadline in it. That covers rotations and policies too, and every client that reads the clock, released wallets included.

**Options.** A wallet that refuses to sign in a drill would protect only new wallets, and end the drill's best check. Refusing every deadline with more leaps than the clock would end those that mean "never". A rule in the ledger would also bind a stolen gateway, but changes verdicts, and so every checker of the protocol.

**What remains.** A stolen gateway with a drill's folder, a drill that release 0.5.0 made, and a client that signs "never" in a drill.

**Test.** `the_real_network_refuses_what_a_real_key_has_signed_in_a_drill`.

**Cost.** One comparison for each job.
