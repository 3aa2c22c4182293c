# teller-3: one pause during a proof made a running wallet stop proving on the device

**Found by** a model that tested the clients and connectors.

**How it showed.** After a pause of 20 s during one proof, `serve --on-device` said that it needs 20 s for a proof, and gave every later payment to the pool.

**Cause.** A proof that came too late set the device's speed to the time since it began, sleep included. It then began no other, and so never measured again. A pause during a read did the same through the round trip.

**Fix.** While a proof is under way the wallet runs each second, so it notices a pause. A proof that spans one says nothing of speed, and is made again on the device. A read that takes over 5 s is no sample of the round trip.

**Other options.** A thread's CPU time would call a device fast that is too busy to finish any proof in time. Letting the measure decay would show the pool some witnesses after each pause, and never recover with the pool down.

**Test.** `proving::a_pause_during_a_proof_is_not_taken_for_a_slow_proof`.

**Cost.** One wake-up a second during a proof.
