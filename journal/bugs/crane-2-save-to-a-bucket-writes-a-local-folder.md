# crane-2: `backup save --store s3://...` writes a local folder

**Found by** a model that tested the operator's tools. 71001ba has it too.

**How it showed.** The command said "Saved", and the backup was in a folder named `s3:` on the replica's own disk.

**Cause.** Any text passed for a path.

**Fix.** A save refuses a path with `://`, and its help says so. `check` and `restore` still read such a folder.

**Test.** `a_save_takes_no_buckets_address_for_a_folder` in [saved.rs](../../crates/cli/tests/end_to_end/replicas/store/saved.rs) fails without the fix.

**Cost.** A script that gives such a path now fails.
