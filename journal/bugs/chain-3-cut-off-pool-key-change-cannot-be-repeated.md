# chain-3: a cut-off `credential replace pool` can never be finished

**Found by** a model that tested the fixes to the chain's history and the operator's commands.

**How it showed.** The command got Ctrl-C after it had written the operator's copy of the new key. After any number of repeats, `--finish` said that the provers still ran on their old keys.

**Cause.** A repeat shared only the next key. The provers' folders lacked one number, and a prover reads no key after a gap.

**Fix.** Each run gives the provers' folders all of the operator's later pool keys. That also mends a folder that has a gap already.

**Test.** `a_replacement_of_the_pool_key_that_reached_no_prover_can_be_repeated`, which failed before the fix.

**Cost.** One more small write in each prover's folder for each earlier replacement.
