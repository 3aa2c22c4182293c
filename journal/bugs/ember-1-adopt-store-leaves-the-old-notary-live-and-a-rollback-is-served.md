# ember-1: adopt-store leaves the old notary live, and a rollback is served

**Found by** a model that tested the fixes to the notary.

**How it showed.** An empty place was named and adopted, while the old notary stayed reachable. That was never retired, and a rollback to before the move was served.

**Cause.** `adopt-store` was also the operator's word that the former place was deleted, so it made replicas forget that place without a try.

**Fix.** It retires the former place, and fails with the reason if it cannot. That word is now an option of its own, `--former-is-gone`.

**Test.** `adopting_an_empty_place_retires_the_former_even_while_the_first_replica_is_down`.

**Cost.** None.
