# steward-1: a prover whose new key is revoked keeps taking jobs

**Found by** a model that tested keys and the operator's folder. 71001ba has it.

**How it showed.** A running prover took up a new key, which was then revoked by its value. It stayed connected and answered each job with a revoked proof, and payments starved beside a sound prover.

**Cause.** A dispatcher knows a prover by the key of its hello. The prover changed its key and said no new hello.

**Fix.** A prover ends each link within a second of a change of its key, and dials again.
Checking as each message arrives was ruled out: a job would then bounce off every idle prover that shares the folder.

**Test.** `a_prover_is_dropped_when_the_key_that_it_took_up_while_it_ran_is_revoked` fails without it.

**Cost.** A timer for each link, once a second. The jobs that a prover holds as it takes up a key are proved again, as they were at `--finish`.
