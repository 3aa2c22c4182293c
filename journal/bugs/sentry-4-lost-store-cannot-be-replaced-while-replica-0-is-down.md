# sentry-4: a lost store cannot be replaced while replica-0 is down

**Found by** a model that tested the fixes to the notary.

**How it showed.** With replica-0 down, `adopt-store` failed at once, and the two replicas that served stayed without a notary.

**Cause.** It asked the members in order, and returned at the first failure.

**Fix.** It asks those that run first, goes on past failures, and names them at the end. The first that succeeds founds the notary.

**Test.** `adopting_an_empty_place_retires_the_former_even_while_the_first_replica_is_down`.

**Cost.** None.
