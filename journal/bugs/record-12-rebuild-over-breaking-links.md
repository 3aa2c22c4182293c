# record-12: a rebuild over links that break never ends, and two false alarms

**Found by** a model that read the record.

**How it showed.** With each connection broken after 1 MB, an emptied replica never served. One that fetched old blocks at 12 kB/s said that it made no progress. After a power cut, `tally status` failed until a restart.

**Cause.** A checkpoint's file that broke off was deleted. Fetched blocks were stored only by the megabyte. Every cut of the log's end raised the alarm for damage.

**Fix.**
- The start of a file is kept. The sender goes on from there if its BLAKE3 hash matches, and the live checkpoint's files are never added to. An earlier release sends the whole file.
- Fetched blocks are also stored once they have waited a second.
- A log file that only lacks the end of its last write is repaired with a line in the log, and no alarm.

**A hole.** A power cut can also leave zeros, and so can a disk that loses a sector. The bytes cannot tell which, so the replica [notes the last close that it served](../../crates/ledger/consensus/src/disk/served.rs).
A hole after that raises no alarm. Other wrong bytes still do, and so does any hole if there is no note. The note is not synced, so after a power cut a zeroed sector among the last seconds' blocks is only logged. It is repaired all the same.
Noting what was *synced* was weighed and dropped: it adds a write to the path of payments, and must be taken back before each truncation.
`a_hole_that_a_power_cut_leaves_in_the_log_raises_no_alarm` was the known issue's case, and fails when every hole counts as damage again. `a_hole_is_no_damage_if_all_that_was_served_is_kept` covers both kinds of file.

**Test.** `a_file_arrives_though_every_transfer_breaks_after_one_part_of_it` fails when the sender begins each file anew. The known issue's case failed before it, and passed afterwards.
`a_power_cut_that_spares_a_location_but_not_its_payload_drops_that_entry` now demands no alarm. So does `a_power_cut_while_the_index_rotates_loses_only_the_unsynced_tail` of a short file, where it demanded one.
`the_gap_shrinks_while_a_slow_fetch_is_under_way` in [backfill.rs](../../crates/ledger/replica/src/backfill.rs) fails when blocks are stored only by the megabyte. The alarm goes by that gap.
The whole slow rebuild takes three minutes to stage, and is not in CI. In one run of each program the earlier one raised the alarm and fetched 29 blocks in a minute, and this one raised none and fetched 112.

**Cost.** Both ends hash the kept part at each try.
