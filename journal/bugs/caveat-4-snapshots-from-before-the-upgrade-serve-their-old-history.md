# caveat-4: snapshots from before the upgrade serve their old history, and go on when the notary is back

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** Snapshots of 0.4.0 served their old history beside an empty notary, and went on when the real one was back.

**Cause.** A disk that had never seen a tip believed an empty notary.

**Fix.** A disk with blocks never does. For a real upgrade, `status --wait`, `upgrade`, `resume` and `tally up` found the notary, but only from an operator's folder that has seen no upgrade, and only if no disk has known one.

**Test.** `a_rollback_that_a_stale_notary_hid_stops_being_served_once_the_real_one_is_back`, and `disks_that_never_knew_the_notary_do_not_serve_beside_an_empty_one`.

**Cost.** After a full stop, disks of 0.4.0 wait for one of those commands.
