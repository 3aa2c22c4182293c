# rollout-2: `tally upgrade` revokes a live prover

**Found by** a model that tested upgrades and credentials.

**How it showed.** Under 0.4.0, two copies of the operator's folder each issued `prover-1`, and the first revoked its own. After the upgrade of both, the second's key was revoked too, and payments stopped.

**Cause.** The import turned the revocation of one key into a dismissal of its name, and the register revokes any later key of a dismissed name.

**Fix.** An import dismisses nobody. A node leaves the list when all its keys are revoked, which each command works out from the register.
A name may still be dismissed already, by `revoke` or by an import under 0.5.0. The import then leaves that key out, and `upgrade` and `publish` fail with its name until the operator revokes it.

The same mistake was in three more places. `replace prover-N --finish` now revokes only keys that were replaced, a certificate names the key in the prover's folder, and a gateway's name is retired only once all its keys are revoked.

**Tried and wrong guesses.** Following `replaces` inside the register would change the replay of stored blocks. Refusing only while the key serves a dispatcher would revoke a prover that is restarting. Failing the import itself would stop a resume, which imports too.

**Test.** `an_import_revokes_no_key_and_brings_back_no_node`, and `every_copy_is_imported_and_a_name_then_covers_the_keys_of_all` for the refusal. The three other places have no test of their own.

**Cost.** One more command for a copy that is imported after its key's name was revoked.
