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

**Notes in the charter** (`notes.rs`). The first fix missed a prover's new key before the other copy's `--finish`, and every dispatcher, since the ledger showed neither.
Released wallets read one form of charter, but its list of retired names takes any string, and an entry with serial 0 retires nothing.
- `replace prover-N` notes the new key there before any prover has it. Another copy's `revoke` or `replace` then fails and names that key. `nor_if_the_prover_is_silent_and_its_old_key_still_holds` fails without it.
- `issue dispatcher` notes every dispatcher's place, and other copies add those to their lists. Skipping the taken name was ruled out: it leaves a gap that a prover would take for a known dispatcher. `nor_two_dispatchers` fails without it.

Only the last 64 new keys are noted, and none that 71001ba made. Those show only by the old key's revocation, or on the prover's status port. Nothing else ever left that copy, so no command can know of them. `nor_if_71001ba_gave_it_the_key` is expected to fail.

**What remains of seal-5.** While the ledger is down nothing passes between two copies, so both take the next name, as do two that issue at the same moment.
Refusing to issue then would break what 71001ba documents, which `credential publish` exists for. A name is also a place in lists of at most 64 dispatchers, so it cannot be random. `nor_while_the_ledger_is_down` is expected to fail.

**Cost.** `replace prover-N` needs the ledger, and it and `issue dispatcher` each order a charter, which grows by about 170 bytes a key and 110 a dispatcher and shows the dispatchers' addresses to wallets. `issue` asks the network first, which takes a few seconds if a node hangs. Revoking a prover by name from a second copy fails after the first has revoked it, and says to give the key.
