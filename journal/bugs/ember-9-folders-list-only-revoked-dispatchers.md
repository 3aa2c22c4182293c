# ember-9: the operator's folders go on listing revoked dispatchers

**Found by** a model that tested the fixes to the operator's tools, as a lead with no script.

**How it showed.** Once every dispatcher of `tally init` had been revoked, `tally up` never got provers. On several machines the operator had to edit each `node.toml`, and the next renewal handed out the old list again, so the next restart found no dispatcher.

**Cause.** A node finds the dispatchers through those that it lists, and nothing wrote that list after the folder was made. A prover's gateways had the same fault, and `tally up` never gave a prover of 0.5.0 any.

**Fix.** One function in `node_settings.rs` makes a list of the present nodes once it names a revoked one. `revoke dispatcher-N`, `renew`, `replace`, `upgrade` and `up` call it.

**Tried and wrong guesses.** Writing the whole list at every renewal would undo the address of a proxy that an operator has put there. So a list with no revoked node is left alone, and a dispatcher that stays keeps the address that is listed.

**Test.** `nodes_whose_only_dispatcher_is_revoked_start_again_from_the_folders_of_any_copy`, `a_renewed_prover_lists_no_revoked_gateway` and `up_names_the_gateways_to_its_provers` in [handouts.rs](../../crates/cli/tests/end_to_end/key_changes/handouts.rs).

**Cost.** A file that is rewritten loses its comments. A running node's file is still the operator's to copy.
