# charge-9: a hold that was made as an outage ended was shorter by the whole outage, and could commit expired

**Found by** a model that tested holds and mandates.

**How it showed.** A hold of 30 s, given 35 s into an outage, committed a second later and had already expired.

**Cause.** A hold counts from the wallet's guess of the chain clock, which takes the newest header as new. In an outage that is the last one before it.

**Fix.** A hold's first attempt gets the short deadline of a reclaimable payment's, 5 s on the same guess. If the guess is further behind, the attempt expires and is built again on a new header. No attempt outlasts the hold's first period.

**Other options.** A read that is known to be current would add a round trip to every hold, and would not help with an outage that begins just after it.

**Test.** `holds::ends::a_hold_that_is_built_on_the_last_block_before_an_outage_keeps_its_life`.

**Cost.** A hold that must queue is built a second time. One that is shorter than the pool's queue gives up.

**With an outside signer** a short deadline would ask a person twice. There the wallet first sees a block being made: a second, higher header within 5 s of the first. That costs such a hold up to a block and a round trip.
A read that is known to be current would not do, since as an outage ends the old header is the current one. The test is `signers::a_signers_hold_that_is_given_as_an_outage_ends_keeps_its_life`.
