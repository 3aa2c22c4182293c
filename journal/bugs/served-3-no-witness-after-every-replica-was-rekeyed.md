# served-3: no witness of a rollback is heard after every replica got new keys

**Found by** a model that tested the last fixes to restoring. It is a gap that [drill-7](drill-7-witness-is-deaf-across-a-change-of-keys.md) left. Its script showed the same after a finished change of TLS authority.

**How it showed.** Each replica got new keys, and then the replicas' and gateways' whole folders went back to before that. Nobody was held, and `tally status` said that payments work, which they did not. `backup resume` advised an empty disk.

**Cause.** The witnesses refuse the replicas' retired certificates, so they never show their blocks. The status reads the plain status ports, and took the witness's silence for no loss.

**Fix.** The operator's folder [compares the certificate that each replica reports](../../crates/ops/cluster/src/charters.rs) with those that it has retired, by name or with their authority.
If every replica that serves has such a one, the status fails and names the steps. A resume that cannot reach such a replica says to leave its data alone and give it its newest files. With those the replicas are held, and the resume works.

**What remains.** Until then they serve the old state to clients that have the old charter. Holding them would take a call to a server whose certificate is retired, which is what a stolen key must never get. That was not built.
A monitor's folder does not know when the TLS authority changed, so it can see at most the first kind.

**Tests.** `replicas_that_all_serve_with_retired_certificates_are_an_outage` fails without the fix.
`test_replicas_serve_nobody_after_a_rollback_to_before_all_got_keys` in [test_losses.py](../../tests/known-issues/test_losses.py) demands both messages of real processes, and then is expected to fail on what remains.

**Cost.** Each survey reads one more small file.
