# teller-2: after a change of rulebook, a device that proves for itself waited for the pool

**Found by** a model that tested the clients and connectors.

**How it showed.** After a `tier base` that bound nobody, `pay --on-device` said that its proof was refused. With the pool down it ended `unknown`, and with the pool up the witness went there for no need.

**Cause.** The refusal sent the attempt to the pool at once, while the wallet was still reading the rulebook that explained it.

**Fix.** A proof that is refused as bad is dropped, and nothing is built until the rulebook has been read. If that has changed, the device proves again. Only otherwise is the user told, and the pool asked.

**Wrong guess.** Clearing the mark of the refusal on a new rulebook was not enough: the witness had left by then.

**Test.** `proving::a_refused_proof_goes_to_the_pool_only_if_the_rulebook_is_unchanged`.

**Cost.** A proof that really is bad reaches the pool one round trip later.
