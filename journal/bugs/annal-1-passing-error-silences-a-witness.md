# annal-1: a passing read error on `high-water` or `last-block` lets a rollback be served

**Found by** a model that tested the replicas' disks and stores. 71001ba has it too, for `high-water`.

**How it showed.** Every replica's `data/` and store went back, and `high-water` stayed. Its first `open` at the start failed once with `ESTALE`. All three served the old state with no alarm, and then wrote over the file.

**Cause.** Every error in reading these files counted as no file.

**Fix.** They are read by [the one definition of damage](../../crates/ledger/files/src/damage.rs): a file that is missing or damaged counts as none, and any other error stops the start and names the file.
`chain-clock` had the same mistake, and so had the looks for `charter.json` and for the mark of an unfinished restore.
A later search found three more looks that took an error for absence: for a ledger that was set aside, for later pool keys, and for the block that ends a folder's leave to begin.

**Test.** `a_passing_error_on_a_note_of_the_chain_stops_the_start` in [faults.rs](../../crates/cli/tests/end_to_end/replicas/faults.rs) fails without the fix, for each of the three files.
In [disk.rs](../../crates/cli/tests/end_to_end/replicas/store/disk.rs), `a_passing_error_in_looking_for_a_file_that_may_be_absent_stops_the_start` and
`an_error_in_looking_for_a_file_hides_no_pool_key_and_gives_no_leave_to_begin` cover the five looks. Each was seen to fail with its fix taken out.

**Cost.** A node exits on such an error, and must be started again. One that may not read such a file no longer starts.
