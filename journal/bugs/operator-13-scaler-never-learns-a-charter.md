# operator-13: a running scaler never learns a new charter

**Found by** a model that tested the operator's tools.

**How it showed.** A replaced monitor key still read the scaler's metrics. In a replacement of the TLS authority, the scaler refused the operator's new certificate, and `--finish` took it for stopped and shut it out.

**Cause.** The scaler got charters only in TLS handshakes, and its connections stay open. `--finish` passed over every node that gave no status.

**Fix.** A dispatcher's figures carry the newest charter, and whoever reads them adopts it. `--finish` counts a failure of TLS as a node that is still on its old keys.

**Test.** `whoever_reads_the_pools_figures_learns_each_charter` fails on 71001ba.
`a_node_that_fails_in_tls_is_called_behind_and_not_silent` fails without the change to `--finish`. Nodes on loopback give their status without TLS, so it lists one as `127.1`.
Since [seal-7](seal-7-finish-passes-over-a-silent-node.md) a silent node is refused too, but with the advice to leave it out.

**Cost.** `Figures` gains a field, of about a kilobyte.
