# seal-1, seal-2, seal-3 and seal-5: a copy of the operator's folder that missed a change of keys

**Found by** a model that tested the fixes to keys and controls. 71001ba has all four.

**Cause.** The commands went by their own folder's secrets and register. Few of them read the charter first, and none compared it with what the folder held.

**Fix** (`other_copies.rs`). Each command that writes a key or a certificate first reads the charter and the revocations, and refuses what the folder lacks the means for.

| Bug | How it showed | Now | Test, which fails without it |
|---|---|---|---|
| seal-1 | `replace pool` wrote another key over the one in force, and no payment committed | It refuses while a prover runs and the folder lacks the charter's key or a prover's newest. So do `--finish` and `issue prover` | `a_copy_that_lacks_the_pools_key_writes_no_other_over_it` |
| seal-2 | `renew` wrote certificates of an ended authority, and restarted nodes could not rejoin | Only a folder with the newest authority writes a certificate | `a_copy_that_lacks_the_newest_tls_authority_writes_no_certificate` |
| seal-3 | `revoke prover-0` said "Revoked" of a key that had been replaced, and the new one still proved | It revokes what it knows, and fails if the prover shows another key or if another copy had revoked this one. `replace` refuses then | `a_copy_that_missed_a_provers_new_key_does_not_call_the_prover_revoked` |
| seal-5 | Two gateways had one name, so revoking one shut out both | The next name also counts the charter's gateways | `two_copies_give_no_two_gateways_one_name` |

**Tried and wrong guesses.** These were ruled out by reasoning, and not built.
- Revoking whatever key the prover shows would let a thief name another's.
- Retiring the prover's certificates by name would leave its signing key good.
- A refusal of `replace pool` with no exception would leave no way to replace a key that is lost everywhere.

**What remains.** Each has a test that is expected to fail. Closing either needs a new record in the ledger.
- seal-3: before the other copy's `--finish`, only the prover itself shows its new key.
- seal-5: no charter lists the dispatchers, or a gateway that was issued while the ledger was down.

**Cost.** `issue` asks the network first, which takes a few seconds if a node hangs. Revoking a prover by name from a second copy fails after the first has revoked it, and says to give the key.
