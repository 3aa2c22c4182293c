# Rot in a growing segment was uploaded over the store's good copy

## Found by

A model that tested backups and restores on real processes.

## How it showed

One flipped bit in a replica's open segment spoilt the backups that it had already made, while the alarm said that both copies were kept.

## Cause

The last piece of a growing segment was uploaded whole each time, unchecked, and the shorter copy deleted.

## Fix

Copying, comparing and mending are now [one routine](../../crates/ledger/history/src/segments.rs), with one rule: a byte that the store holds is replaced only by one that passes its checksum. Where the two differ it reads [the whole segment](../../crates/ledger/history/src/original.rs),
lays its sound records over the copy, and appends what is new. Before each backup the replica also reads the blocks that are new in it, so one that rotted before it was ever copied is fetched from a peer first.
It then compares what it has copied since the last backup once more, and checks the catalog's slots in the bytes that it uploads.
A segment leaves the disk only if the bytes that are read back from the store [pass all their checksums](../../crates/ledger/files/src/bodies.rs).

## Tried and wrong guesses

- Marking the segment as disputed and copying no more of it keeps the old backups, but leaves all later blocks of that segment out of the new ones. Closing it would mean reaching into the log's writer. Appending to the store's bytes needs neither.
- The old check gave the length of the sound *start* of a segment, and read the file afresh to find it. One bad record then hid all later ones, and the bytes that were checked were not those that were uploaded.
- A run of zeros parses as many empty records, which have no checksum to fail. They do not count as sound.
- Reading a piece twice before it is stored was not enough. In one run of the search a disk garbled both reads alike, then recovered, and the next backups named the garbled copy. Hence the later comparison.
- Comparing the copy with the disk before dropping was not enough either. A disk that misread the same bytes at both times agreed with its garbled copy, and the only sound one was deleted. Hence the checksums.
- Excusing a segment whose last record only runs past its end would let a torn tail go. But a misread length looks the same, and hides every record behind it.
- Checking each record as it is uploaded cannot tell rot from the torn tail that a power cut leaves, and would raise a false alarm after one.

## Test

`rot_in_a_growing_segment_never_replaces_the_stores_good_copy` in [damage.rs](../../crates/cli/tests/end_to_end/replicas/store/damage.rs) fails on 71001ba.
`a_segment_that_is_misread_as_it_was_when_it_was_copied_stays_until_it_reads_well` in [disk.rs](../../crates/cli/tests/end_to_end/replicas/store/disk.rs) fails without the checksums.

## Cost

For each piece that is written, the store is also asked for its mark and for the piece's old copy, and the piece is read twice. Before its first backup each block is read once more from the disk, and once more from the store. The first backup after a start compares the newest 1 GiB. All of that is on the keeper's thread. A difference holds one segment in memory, up to 256 MiB.
A segment with a torn tail, as a power cut can leave, or with rot from before it was copied, stays on the disk. It counts towards `local_bytes`, so a later one leaves in its place. Each backup has one such segment compared again.
