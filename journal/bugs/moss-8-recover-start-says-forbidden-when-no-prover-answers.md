# moss-8: `recover start` said `forbidden` when no prover answered

**Found by** a model that tested the clients and ruled accounts.

**How it showed.** With all approvals and no prover, the command ended at its give-up time with "the account's policy gives this key no such power".

**Cause.** An order that gives up has its key voided. An heir may make no void, and that refusal took the place of the order's own cause.

**Fix.** The key is random and no other device knows it, so it is not voided, as with a rotation.

**Test.** `a_start_that_finds_no_prover_gives_up_and_its_approvals_stay_good`, which failed with that message before the fix.

**Cost.** None.
