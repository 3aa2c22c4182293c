# ember-11: `set-store` fails in a copy that lacks an added replica's folder

**Found by** a model that tested the fixes to the operator's tools, as a lead with no script.

**How it showed.** One copy added a replica. In another, `set-store` failed on that replica's missing `node.toml`, though the refusal of a renewal had asked for just that command.

**Cause.** It took every replica of the charter to have a folder beside the operator's.

**Fix.** It changes the folders that are there, and names the others. It still refuses if there is none, or if one is damaged.

**Tried and wrong guesses.** Asking whether the folder exists is not enough, since a renewal makes one with only a certificate.

**Test.** `a_store_is_set_in_a_copy_that_lacks_an_added_replicas_folder` in [handouts.rs](../../crates/cli/tests/end_to_end/key_changes/handouts.rs).

**Cost.** None.
