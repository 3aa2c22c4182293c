# operator-8: `replace prover-N --finish` shuts out a pool that runs 447d41e

**Found by** a model that tested the operator's tools.

**How it showed.** With every node upgraded but the prover, both steps exited 0, and the pool had no provers.

**Cause.** 447d41e never reloads its files. These two steps, `renew`, `replace ticket` and the first step of `replace pool` did not check for it, and the other guard took a status with no key for the new key.

**Fix.** All five refuse while a node that answers runs an older program.

**Tried and wrong guesses.** The report suggested `check_upgraded`, which also wants every replica to have been seen. `renew` must work when the certificates have expired and nothing answers, so it gets only the first half of that check.

**Unlisted provers.** That fix asked none of them. Since [tools-2](tools-2-old-unlisted-provers-fail-accepted-payments.md) the dispatchers name those that run an older program, and every `--finish` refuses.
The other commands still do not ask, but end no key or certificate that a prover holds. What remains is in that file.

**Test.** `no_key_is_replaced_while_a_prover_runs_an_older_program` fails on 71001ba.

**Cost.** These commands ask every node for its status, which takes up to a second.
