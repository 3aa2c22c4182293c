# drill-6: `replicas move` is refused while the others wait for that replica (open)

**Found by** a model that tested restores and resumes.

**How it showed.** One machine of three was gone, and the other two restarted. They waited for it at the gate, and `tally replicas move` failed, though the manual named it for this wait.

**Cause.** A move is ordered through the ledger, which is what waits.

**Not fixed, and not tried** for lack of time. The charter would have to be signed without reading the ledger's, and go straight to the waiting replicas. Two copies of the operator's folder could then sign [two with one serial](admin-5-two-charters-share-a-serial.md).
The manual now names the step that works: start an empty replica at the old address, and move it afterwards.

**Test.** `test_a_replica_is_moved_while_the_others_wait_for_it` in [test_servers.py](../../tests/known-issues/test_servers.py) is expected to fail.
