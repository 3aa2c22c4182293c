# birch-4: a stall across the network's midnight refused holds as `forbidden`

**Found by** a model that tested the clients and connectors.

**How it showed.** The replicas were paused for 6 s across the end of a day. An account of version 2 got 400 for its holds, with a message about provers of 0.4.0. Version 2, which this round added, caused it.

**Cause.** The wallet's guess of the clock entered the new day before any block did, so provers refused the witness. Two refusals in a row were taken for provers that are too old.

**Fix.** No transaction of version 2 is blamed on old provers, since that version comes only once they are shut out. It is built again until a block has the new day, as payments were.

**Weighed.** Naming a day only once a header has reached it would cost an idle wallet a read before its first payment of each day.

**Test.** `no_refusal_of_version_2_is_blamed_on_old_provers`, in [versions.rs](../../crates/wallet/machine/tests/machine/versions.rs).
