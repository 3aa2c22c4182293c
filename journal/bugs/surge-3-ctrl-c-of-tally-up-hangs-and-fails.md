# surge-3: Ctrl-C of `tally up` in a backlog takes 30 s and fails

**Found by** a model that tested the fixes to gateways and the pool. The fix of [history-2](history-2-rolling-restart-drops-accepted.md) caused it.

**How it showed.** With 56 accepted payments queued, `tally up` killed its gateways after 30 s and exited with 1.

**Cause.** A stopping gateway now finishes its accepted jobs, and `tally up` stopped the provers first.

**Fix.** It stops them last. A backlog of over 30 s is still cut off, with an error that says so.

**Test.** `up_keeps_its_provers_until_its_gateways_have_stopped`.

**Cost.** None.
