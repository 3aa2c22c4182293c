# quarry-2: a damaged era is not mended from sound peers that keep more eras in memory

**Found by** a model that tested the core.

**How it showed.** One bit flipped in an era's pages on a replica with `resident_eras = 1`, beside peers with 2. In 30 s it fetched 30 sound checkpoints, and refused each.

**Cause.** A running ledger cannot take an era back into memory, so it refused a whole checkpoint that kept in memory any era which it had on disk.

**Fix.** `Checkpoints::install_to_adopt` first writes such eras as pages, among the fetched files, and gives those a new manifest. The install is as before, so a crash leaves the old checkpoint or the new.

**Tried and wrong guesses.** Taking only the damaged era's files was not built. They are of another height, and the peer may have that very era in memory.

**Test.** `a_damaged_era_is_mended_from_a_peer_that_keeps_it_in_memory` in [checkpoints.rs](../../crates/ledger/state/tests/ledger/checkpoints.rs).

**Cost.** While it mends, the replica loads one such era at a time, which takes up to 1.6 GB.
