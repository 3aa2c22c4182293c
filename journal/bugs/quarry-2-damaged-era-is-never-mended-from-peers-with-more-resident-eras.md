# quarry-2: A damaged era is not mended from sound peers that keep more eras in memory (open)

**Found by** a model that tested the core. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 3. **Takes** one flipped bit, and replicas whose documented setting `resident_eras` differs. It is lead 5 of leads/cellar.md, which had only been read.

**Promise.** docs/storage.md (Damage): at its next checkpoint "the replica takes a sound peer's instead". Only "an era on disk that no replica has sound needs a restore".

**Steps.** Give replica-0 `resident_eras = 1` and the others 2, with eras of 100 notes. Pay and claim until there are many eras. Stop replica-0, flip a bit in its `era0-*.pages`, and start it.

**Got.** It finds the damage and raises its alarm. In the next 30 s it fetches and checks 30 sound checkpoints, and refuses each with "it keeps an old era in memory". The file stays damaged, and the alarm still says that the next checkpoint replaces it, or else to restore a backup. By the manual, it meanwhile neither sends nor backs up a checkpoint. It showed in 2 of 2 runs. With equal settings (`--control`) the file is replaced.

**Cause** (the log confirms it). `take_a_peers` (crates/ledger/replica/src/checkpoint/mend.rs) demands `theirs.has_on_disk_all_eras_of(own)`. The peer has the second newest era in memory, so its whole checkpoint is refused, though the damage is in era 0.

**Wrong guesses.** None.

**Fix.** Take the peer's checkpoint all the same, and write as pages those of its resident eras that this replica has on disk. Or take only the damaged era's files.
