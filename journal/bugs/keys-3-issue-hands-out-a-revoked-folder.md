# keys-3: a repeated `credential issue` hands out a revoked key

**Found by** a model that tested the fixes to keys and controls. The [fix of admin-8](admin-8-cut-off-issue-cannot-be-repeated.md) caused it.

**How it showed.** An issue was cut off, and the operator revoked the half-made prover. The next issue for that host exited 0 with the same, revoked key.

**Cause.** The record of the unfinished issue outlived the revocation.

**Fix.** A revoked node is not gone on with. A repeat also rewrites the folder's settings, which the tester saw could differ.

**Test.** `an_issue_does_not_go_on_with_a_cut_off_one_that_was_revoked` fails without it.

**Cost.** None.
