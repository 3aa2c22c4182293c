# tansy-1: provers refused an honest `tier add` of a wallet of 0.5.0

**Found by** a model that checked the promises under faults.

**Cause.** The kernel tried the way of 0.5.0 only if its own gave another new state. When a waiting payment's fee reaches a sweep, both ways leave nothing owed, and differ only in whom they pay.

**Fix.** It compares the whole intent. That allows nothing new to a cheat, since the second way was already open to any transaction whose state differs.

**Test.** `a_new_certificate_sweeps_all_to_its_own_collector_as_release_5_builds_it`.
