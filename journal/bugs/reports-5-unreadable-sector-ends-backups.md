# One unreadable sector ended a replica's backups, and its disk filled

## Found by

A model that tried other systems' public bug reports on real processes.

## How it showed

With EIO in one sector of an old segment, or of the store's copy, the replica dropped nothing more and made no more backups.

## Cause

The error ended each look at the same segment, before the later ones and before the backup. In a folder store it never counted as damage.

## Fix

[A piece is read](../../crates/ledger/history/src/pieces.rs) around its unreadable sectors. Such a segment stays on the disk, and is tried again with each backup. A folder's unreadable object is damage once its mark has answered, so it is written again or its blocks come from a peer.
Any other failure of one segment is an alarm, and the look goes on. An unreadable or damaged part of the catalog makes gaps of its blocks.

## Tried and wrong guesses

- Going on after every error would make a store that is down cost 10 s for each of 800 segments. The look goes on only if the mark still answers.
- Zeros that stand for a sector equal the zeros that were uploaded for it, so the comparison before dropping would pass. A piece with holes never counts as matched.

## Test

`an_unreadable_sector_in_an_old_segment_stops_neither_backups_nor_dropping` in [disk.rs](../../crates/cli/tests/end_to_end/replicas/store/disk.rs) and its twin for the store fail on 71001ba.

## Cost

A segment that stays unreadable keeps its room, and is read again about once a minute.
