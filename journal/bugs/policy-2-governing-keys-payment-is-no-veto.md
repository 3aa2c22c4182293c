# policy-2: The governing key's payment is no veto

**Found by** a model that tested policies and tiers.

**How it showed.** The owner's key was in a paying role and in the governing one. She paid and claimed during a recovery, and the heir still took the account.

**Cause.** The kernel ended a recovery if the acting role governed, where the manual speaks of the key.

**Fix.** The kernel asks whether the signer is in any governing role. No format changes, and every release reads the result, since the record holds the counters.

**Weighed.** Trying governing roles first in the wallet misses a board member who can pay alone only as a clerk. A veto that the wallet sends first leaves older wallets with the bug.
A kernel that refuses such a transaction needs that extra veto too, and does the same to older wallets as this fix.

**Test.** `a_governing_key_vetoes_in_whichever_role_it_pays_and_the_heir_is_told_so` in [succession.rs](../../crates/wallet/machine/tests/machine/succession.rs).

**Cost.** While a recovery is pending, a wallet and a prover of different releases build different bytes for such a key's lesser role. The prover refuses the transaction, where it once committed and vetoed nothing. `recover veto` has the same bytes in both, and we took it for a prompt way out.
That was wrong: it waits behind the refused payment until that gives up, which is assay-1. We kept the fix, since that wait is loud and ends, while the old bug lost the account in silence.
