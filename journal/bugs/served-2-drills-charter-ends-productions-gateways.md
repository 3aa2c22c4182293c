# served-2: a drill's gateway gives production's gateways and wallets the drill's charter

**Found by** a model that tested the last fixes to restoring. 71001ba has it too.

**How it showed.** A drill rehearsed `credential replace` of two replicas. One of its gateways then ran for 3 s at a gateway's address in production, which the manual forbids. Production's gateways kept the drill's charter and refused every header. No restart mended that.

**Cause.** A server sent whichever charter its folder held, and whoever dials it [follows that](../../crates/net/client/src/trust.rs). A drill signs with production's authority, and a charter names no chain.

**Fix.** A gateway or dispatcher still judges by the charter in its folder, but [passes on](../../crates/core/protocol/src/genesis.rs) only the newest that has reached it from the replicas since its start. That goes for the handshake, the serial in each reply, `GetGenesis`, and what provers and the scaler are told.
Its hello names that one too, so its first handshake with a replica settles it. This also protects wallets of 71001ba.
A resume must still find [a lost charter that only gateways hold](admin-5-two-charters-share-a-serial.md), so the operator's hello asks for the unconfirmed one.

**The operator's folder** at first took that unconfirmed charter at every change of keys, and kept it. A model that read the code suspected so, and a test showed it. The folder could then order no charter, and advised a resume.
Now only a resume takes it. Any other change [refuses while that gateway runs](../../crates/ops/cluster/src/loss/lost_charters.rs), and saves nothing. `a_change_of_keys_takes_no_charter_from_a_drills_gateway` fails without that.
Asking only for confirmed charters would not refuse, but would miss a lost one on a gateway that was down during the resume.

**A resume** still took it. A model that tested the keys suspected so, and on real processes production's folder took up a drill's retirement of a certificate.
The first change after a resume has that resume's date for its serial. So a resume now takes a gateway's charter only if its serial is at most 256 above the newest charter, or above a resume that a disk or the folder knows of. Otherwise it refuses before it stops anything.
`a_resume_takes_no_charter_from_a_drills_gateway` fails without that. The cost is the same refusal for a real lost charter from after a resume that nobody remembers, until that gateway is rebuilt.
Ignoring such a charter would need no refusal, but would silently bring back the keys that a real one had ended.

**The way back for a wallet** needed no new code. After `backup resume --unnoticed`, the next charter's serial leaps to that resume's date, which is past the drill's. So `credential publish` then replaces the drill's charter in every wallet that calls. The price is a recorded loss in which no block was lost.

**Weighed, and not built.**

- Gateways could ignore each other's charters. Each wallet that called the stray would still be lost.
- A charter could name its chain. That changes a signed format that released wallets read, and a drill's chain is later than production's, exactly like that of a real resume.
- `wallet network` could drop the wallet's charter. An app that sets its bundled file at each start would then give stolen keys their power back.
- `credential publish` could always leap. A leap would undo a change that another copy of the folder had just ordered, unless both leap to one serial, as they do after a resume.

**What remains.** A drill's replica is believed, and so is a node that has heard from one. Production after a real resume shows a sleeping node the very same things, so no rule of the caller's can refuse only the drill.
A resume also still takes a drill's charter whose serial made no leap, as under 71001ba or in the drill's own resume, or leapt to within those 256 of a known one. A lost block of production could hold the very same bytes.
`a_resume_takes_no_charter_from_a_gateway_of_an_earlier_releases_drill` is expected to fail.

**Tests.** In [drills.rs](../../crates/cli/tests/end_to_end/wallets/drills.rs), the gateway's and the dispatcher's test fail without the fix. The third takes a wallet's file the way back.
`a_resume_orders_again_a_charter_that_only_restarted_gateways_hold` keeps the resume's exception. `test_a_drills_stray_replica_changes_no_keys_of_production` in `test_losses.py` is expected to fail.

**Cost.** The first handshakes of a restarted gateway or dispatcher carry a charter. Until it has reached a replica, a wallet that has missed a change of TLS authority cannot connect to it.
