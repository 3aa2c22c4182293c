# served-3: no witness of a rollback is heard after every replica got new keys

**Found by** a model that tested the last fixes to restoring. It is a gap that [drill-7](drill-7-witness-is-deaf-across-a-change-of-keys.md) left. Its script showed the same after a finished change of TLS authority.

**How it showed.** Each replica got new keys, and then the replicas' and gateways' whole folders went back to before that. Nobody was held, and `tally status` said that payments work, which they did not. `backup resume` advised an empty disk.

**Cause.** The witnesses refuse the replicas' retired certificates, so they never show their blocks. The status reads the plain status ports, and took the witness's silence for no loss.

**Fix.** The operator's folder [compares the certificate that each replica reports](../../crates/ops/cluster/src/charters.rs) with those that it has retired, by name or with their authority.
If every replica that serves has such a one, the status fails and names the steps. A resume that cannot reach such a replica says to leave its data alone and give it its newest files. With those the replicas are held, and the resume works.

**The second fix.** We first held that a retired certificate must never get a call. But a witness needs no answer, and shows only what is public. So while no block comes, each gateway and dispatcher shows its last one every 2 s to the replicas that have had other keys, and does not check for retirement.
The replica judges by the usual rules, so one that merely lacks its new files declares no loss.

**What remains.** After a change of TLS authority, the rolled-back replicas refuse every witness's certificate. They would have to take a caller's charter, which may be [a drill's](served-2-drills-charter-ends-productions-gateways.md), or take calls from strangers. Neither was built.
The operator's folder still calls no retired replica: it keeps no signed header to show, so it would have to believe a tip that stolen keys could sign.
A monitor's folder does not know when the TLS authority changed, so it can see at most the first kind.

**Tests.** `replicas_that_all_serve_with_retired_certificates_are_an_outage` fails without the first fix. `a_dispatcher_shows_a_rollback_to_before_every_replica_got_keys` and the gateway's twin of it fail without the second.
`test_replicas_serve_nobody_after_a_rollback_to_an_old_tls_authority` in `test_losses.py` demands both messages of real processes, and then is expected to fail on what remains.

**Cost.** Each survey reads one more small file. In an outage, each gateway and dispatcher makes one more handshake every 2 s with each replica that has been moved or given new keys.
