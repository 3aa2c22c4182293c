# rollout-11: `revoke device-0` revokes another account's device without asking

**Found by** a model that tested upgrades.

**How it showed.** Two copies of the folder had each issued a `device-0` under 0.4.0. Once one was revoked, the name revoked the other.

**Cause.** The check that a name is one account's left out revoked keys.

**Fix.** It counts them (`revoking.rs`), so that name always asks for the key.

**Tried and wrong guesses.** None.

**Test.** `every_copy_is_imported_and_a_name_then_covers_the_keys_of_all` in [upgrades.rs](../../crates/cli/tests/end_to_end/key_changes/upgrades.rs).

**Cost.** None.
