# Roles in certificates

**Problem.** A stranger must not take a job or speak Raft, and a prover must not pass as a gateway. Nodes
also have to be movable, and the benchmark has to put a proxy on every link.

**Options.** We compared these on paper and built the third.

| Option | Why not, or why |
|---|---|
| Host names in certificates, and a list of allowed hosts on each server | A proxy or a replaced machine needs a new certificate, and 1,000 provers come and go |
| One authority for each role | Six roots to ship, and no replica index to bind a Raft message to |
| One authority, with the role and index as DNS names (`replica-2.tally.internal`) | The client's check is ordinary name verification, so there is no custom verifier, and Prometheus needs only `server_name` |

We accept connections ourselves instead of using tonic's TLS acceptor. The certificate is then parsed
once a connection rather than once a call, a wrong role is dropped at the handshake, and the number of
connections has a limit. `InternalServer::service` takes the admitted roles as an argument, so a service
cannot be mounted without them.

**What we got wrong.** At first, revocation reached only the ledger. Writing the table of stolen keys
showed that a revoked gateway kept a valid certificate. It could no longer commit anything, but could
still fill the log with batches. Worse, dispatchers learned of revocations from gateways, so it could
have told them that every honest prover was revoked.

A certificate revocation list would have been a second channel to keep in step with the ledger. Instead
a gateway's or prover's certificate now names its signing key, and a server closes and refuses any
connection whose key the ledger has revoked. Dispatchers read revocations from the replicas.

**Still open.** Wallets do not check whether a gateway is revoked. The certificates of replicas,
dispatchers, the scaler and monitors cannot be revoked, and none expires.

**Metrics ports.** Plain HTTP would have been the one internal port open to strangers, and mutual TLS
everywhere makes `curl` on a laptop awkward. The port is plain only when bound to loopback.
