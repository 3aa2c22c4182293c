# operator-7: `revoke` misses the key that a begun `replace` set aside

**Found by** a model that tested the operator's tools.

**How it showed.** After `credential replace prover-0`, `credential revoke prover-0` reported success, and the stolen key went on proving.

**Cause.** `replace` renames the register's line to `prover-0.old`, and `revoke` took the one line with the exact name.

**Fix.** A name covers every key that has gone by it (`Issued::goes_by`), and each is revoked and printed. A public key still names only itself.

**Found on the way.** `replace` renamed the old line and added the new one in two writes. After a kill between them the register had no `prover-0`, so the next `issue prover` would have taken a name that was in use. It is one write now.

**Test.** `revoking_a_prover_ends_every_key_that_it_has_had` kills `replace` at each step, and then revokes. It fails on 71001ba.

**Cost.** None.
