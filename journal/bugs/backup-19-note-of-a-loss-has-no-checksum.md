# backup-19: damage to `data/loss` changes a resume, ends a hold or stops every start

**Found by** a model that read the code. It is a sibling of [vault-1](vault-1-unreadable-chain-label-crash-loop.md).

**How it showed.** Only in a unit test. A flipped bit gave another loss, or failed the start, and an empty file read as no loss.

**Cause.** The file was a bare message.

**Fix.** It has a tag and a checksum, and the bare form of 71001ba is still read. A damaged one holds the replica until the next resume, and stops no `backup save`.

**Test.** `no_damage_to_the_note_of_a_loss_changes_it_or_ends_the_hold` flips each bit and cuts the file at each byte. It fails without the fix.

**Cost.** A resume that meets such damage must be run again.
