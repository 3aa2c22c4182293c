# tools-2: `replace pool --finish` passes over unlisted provers of 447d41e

**Found by** a model that tested the operator's tools, on 71001ba.

**How it showed.** One prover that shared a folder, as a scaler's do, stayed on 447d41e through the upgrade. After `--finish` it called every witness bad, and 18 of 19 accepted payments never committed.

**Cause.** The guards asked only the nodes in the operator's list. A newer prover stops serving if it lacks the pool's key, but one of 447d41e ignores the charter.

**Fix.** A prover's hello says that it follows keys. Each dispatcher's status names a connected prover that does not, and every `--finish` refuses while there is one.

**Tried and wrong guesses.** The report also suggested that dispatchers turn such provers away once the pool's key has changed. The hello of 71001ba is the same as that of 447d41e, and provers come last in a rolling upgrade, so that would stop a sound pool.
For the same reason `--finish` refuses provers of 71001ba too.

**What remains.** A prover of 447d41e that is started only after `--finish` is not stopped. No fix was built. Turning away every older prover from then on would also stop a pool that went back to 71001ba, and so has the new key.
`a_prover_of_447d41e_is_turned_away_once_the_pools_key_has_changed` is expected to fail.

**Test.** `the_pools_old_key_is_not_ended_while_an_unlisted_prover_runs_an_older_program` fails on 71001ba.

**Cost.** One field in the hello.
