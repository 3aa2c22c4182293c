# Catching up from a peer's checkpoint spoilt the trees of spent notes

## Found by

A model that recorded clients under load and random faults, 140 s into a run on five replicas.

## How it showed

No file was touched. One replica restarted, and two others were paused in turn and caught up from a checkpoint. A later claim of an old note made both exit with
"a page fails its checksum or its hash", naming a sound file, and the network stopped. `tally status` and `tally backup check` had passed.

## Cause

Each page ends in its own CRC-32, and the CRC-32 of `m ‖ crc32(m)` does not depend on `m`. So the checksum of a `.pages` file depends only on its pages' lengths.
Two replicas that saved the same change at one height wrote files with one name, length and checksum, whose pointers led into different older files.
A transfer compared just those three, and the receiver kept its own twin on top of the peer's older files.

## Fix

- A transfer compares files by BLAKE3, in new fields of the protocol. An earlier release ignores those, so between releases every file is sent.
- New files have their hash in their names, so names tell twins apart, also in backups and for an earlier release.
- `Checkpoint::verify` walks every page against its parent's hash. A receiver runs it before Raft hears of the checkpoint, and each replica in the background after a start.
- A replica that finds its checkpoint spoilt [mends it](../../crates/ledger/replica/src/checkpoint/mend.rs) while it serves: in place of writing its next checkpoint it takes a peer's,
  of a block that it has passed, and its ledger adopts that as it would its own. Its log and vote are untouched, so one sound replica can mend all the others at once.
- A file that an install replaces under an old name stays open for the views that read it, and no longer counts as the file of that name.

## Tried and wrong guesses

- Setting a spoilt `ledger/` aside, as for other damage, was the obvious repair. It makes the replica an empty disk, which only a minority may be, and this bug spreads to a majority.
  It would also fetch from the leader, which may be spoilt itself.
- Adding a hash to the old `FileDigest` is not enough: an earlier sender ignores it, and still says "keep" for a twin.
- Walking only the pages of forks would be cheaper, but a twin's wrong pointers can all lead to buckets.
- Making replicas take turns by height would only make twins rarer, so the cadence is unchanged.

## Test

`eras_that_are_spoilt_on_most_replicas_are_mended_before_a_claim_meets_them` in [disks.rs](../../crates/cli/tests/end_to_end/replicas/disks.rs), which fails on the earlier program.
`a_file_with_the_peers_name_length_and_checksum_but_other_bytes_is_sent` covers the transfer, and two tests in [checkpoints.rs](../../crates/ledger/state/tests/ledger/checkpoints.rs) make real twins.
On real processes, the earlier program spoilt two replicas of three by the steps above. After a rolling upgrade both mended themselves, and the claim committed.

## Cost

One thread reads the whole checkpoint after each start, and a replica that catches up reads every page once more before it serves. Neither was timed on a long history.
Writing a checkpoint also hashes it, off the path of payments. While releases are mixed, a transfer between them sends every file.
A spoilt replica stays exposed until its next checkpoint, a minute by default. The log is not purged while a checkpoint cannot be written for damage.
