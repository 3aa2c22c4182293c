# vault-3: damage in `data/store-segments` ends a replica's backups

**Found by** a model that tested the fixes to backups and damage.

**How it showed.** With one bit flipped, every `backup save` of that replica failed, with no alarm. With an unreadable sector it made no backups.

**Cause.** The list has no checksum, and was trusted. Its only use is to spare a copy the other replicas' segments.

**Fix.** [A list](../../crates/ledger/history/src/segment_list.rs) that is unreadable or malformed counts as none, as in a folder from before there was one, and the replica drops it.
An id that the store lacks also stands for any within two digits of it. If the read-back still meets an unlisted segment, the save drops the list and copies again.

**Tried and wrong guesses.** A checksum would not cover the lists and backups that 71001ba wrote. Rebuilding the list from a listing of the store would turn one short listing into a lasting loss.

**Test.** `a_damaged_mark_or_list_of_segments_stops_no_start_and_no_backup`, which fails on the program before the fix, and `no_flipped_bit_hides_a_segment`. The known issue's case passed before it was deleted.

**Cost.** A replica without a list saves every segment in a shared store, the other replicas' too, until it is rebuilt. Each save and check lists the store's segments once.
