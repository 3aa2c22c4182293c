# served-2: a drill's gateway gives production's gateways and wallets the drill's charter

**Found by** a model that tested the last fixes to restoring. 71001ba has it too. **It is open.**

**How it showed.** A drill rehearsed `credential replace` of two replicas. One of its gateways then ran for 3 s at a gateway's address in production, which the manual forbids. Production's gateways kept the drill's charter and refused every header. No restart mended that.

**Cause.** A server sends its charter in the TLS handshake, and whoever dials it [follows that](../../crates/net/client/src/trust.rs). A drill signs with production's authority, and a charter names no chain.

**No fix was built.** These were weighed:

- Gateways could follow only the charters that replicas send. But wallets must follow a gateway's, to connect after a change of TLS authority, so each that called the stray would still be lost.
- A charter could name its chain. That changes a signed format that released wallets read, and a drill's chain is later than production's, exactly like that of a real resume.

The manual now says to change no keys in a drill.

**The way out**, tried once: stop all gateways at the same time, delete their `charter.json`, and start them. `tally status` then passed, and a new wallet read the ledger. A wallet that had taken the charter still refused every header.

**Test.** `test_a_drills_stray_gateway_changes_no_keys_of_production` in [test_losses.py](../../tests/known-issues/test_losses.py) is expected to fail.
