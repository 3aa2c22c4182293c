# lantern-2: two moves at once shut out most replicas

**Found by** a model that tested the operator's tools.

**How it showed.** Two copies each moved a replica of three. Both moves landed, and payments stopped until a resume.

**Cause.** A command checked once that the ledger could spare the replica. When it lost the race for the charter, it drafted again with no check.

**Fix.** Adding, removing, moving and replacing keys share one check, which runs for every draft, against the charter that it is made from.

**Test.** `two_changes_at_once_do_not_shut_out_most_replicas`.

**Cost.** None.
