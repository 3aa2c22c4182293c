# The tests of rollbacks, drills, the register and the clock

Four families of 675d7b9a's bugs were closed by new designs: (1) [the notary](notary.md), (2) [drills](drills.md), (3) [the register](register.md) and (4) [a clock that leaps](leaps.md). This table names each bug's test.

| | Bug | Passing tests |
|---|---|---|
| 1 | ledger-1 | [`test_replicas_serve_nobody_after_a_rollback_of_every_nodes_folder`](../tests/known-issues/test_rollbacks.py), [`no_rollback_of_every_data_volume_or_whole_folder_is_served`](../crates/cli/tests/end_to_end/replicas/store/notary.rs) |
| 1 | served-3 | [`test_replicas_serve_nobody_after_a_rollback_to_an_old_tls_authority`](../tests/known-issues/test_rollbacks.py), [`no_rollback_to_before_every_replica_got_keys_is_served`](../crates/cli/tests/end_to_end/membership/disks.rs) |
| 1 | operator-10 | [`test_an_old_copy_of_the_operators_folder_begins_no_second_chain`](../tests/known-issues/test_rollbacks.py) |
| 1 | backup-20 | [`a_resume_does_not_take_blocks_that_it_has_yet_to_fetch_for_another_disks`](../crates/cli/tests/end_to_end/replicas/store/logged.rs) |
| 2 | chain-6 | [`test_replicas_serve_nobody_after_a_rollback_to_before_a_resume`](../tests/known-issues/test_rollbacks.py) |
| 2 | served-2 | [`a_drill_names_no_node_of_a_network_whose_keys_and_nodes_have_changed`](../crates/cli/tests/end_to_end/wallets/drills.rs) |
| 2 | A drill's receipt verifies in production | [`nothing_that_a_drill_signs_counts_in_the_real_network`](../crates/cli/tests/end_to_end/wallets/drills.rs) |
| 2 | admin-2 | [`replaced_keys_prove_nothing_above_the_tip_while_a_resume_is_unfinished`](../crates/cli/tests/end_to_end/membership/disks.rs) |
| 3 | seal-3 | [`a_name_covers_the_key_that_another_copy_gave_a_silent_prover`](../crates/cli/tests/end_to_end/key_changes/register.rs), [`every_copy_is_imported_and_a_name_then_covers_the_keys_of_all`](../crates/cli/tests/end_to_end/key_changes/upgrades.rs) |
| 3 | seal-5 | [`two_copies_give_no_two_gateways_one_name`](../crates/cli/tests/end_to_end/key_changes/copies.rs), [`while_the_ledger_is_down_certificates_renew_and_no_name_is_given`](../crates/cli/tests/end_to_end/key_changes/register.rs) |
| 3 | steward-3 | [`a_copy_certifies_the_nodes_that_another_has_added`](../crates/cli/tests/end_to_end/key_changes/register.rs) |
| 3 | last-1 | [`a_lost_restriction_yields_to_another_folders_later_lifting`](../crates/cli/tests/end_to_end/replicas/store/chains.rs) |
| 3 | locks-2 | [`while_the_ledger_is_down_certificates_renew_and_no_name_is_given`](../crates/cli/tests/end_to_end/key_changes/register.rs), [`a_prover_that_a_resume_has_revoked_can_be_revoked_by_name`](../crates/cli/tests/end_to_end/key_changes/copies.rs) |
| 3 | warden-3 | [`a_stolen_server_holds_up_no_order_whatever_program_it_claims`](../crates/cli/tests/end_to_end/key_changes/blind.rs) |
| 3 | Two copies issue `prover-1` | [`two_copies_that_issue_at_once_give_two_names_and_either_revokes_both`](../crates/cli/tests/end_to_end/key_changes/register.rs) |
| 3 | A resume revives a key | [`a_resume_from_an_old_copy_revives_no_key_and_lifts_no_freeze`](../crates/cli/tests/end_to_end/key_changes/register.rs) |
| 4 | ledger-2, anvil-1 | [`on_new_machines_the_chain_clock_leaps_by_itself_and_counts_no_wrong_date`](../crates/cli/tests/end_to_end/replicas/faults.rs), [`after_every_machine_has_restarted_the_clock_leaps_and_counts_no_date`](../crates/ledger/replica/tests/rules/leading.rs) |
| 4 | ferry-2 | [`a_leap_ends_every_deadline_and_no_reclaim_window`](../crates/cli/tests/end_to_end/leaps.rs), [`one_machine_that_has_stayed_up_measures_an_outage_of_any_length`](../crates/ledger/replica/tests/rules/outages.rs) |
| 4 | The note of the clock is never synced | [`test_a_power_cut_that_loses_the_clocks_notes_extends_no_deadline`](../tests/known-issues/test_outages.py), [`a_note_from_long_before_the_last_block_is_not_used`](../crates/ledger/replica/tests/rules/outages.rs), [`an_uptime_from_another_boot_or_an_unnamed_one_measures_nothing`](../crates/ledger/replica/tests/rules/outages.rs) |

The tests whose names begin with `test_` take any program, and fail on 675d7b9a. The others link this release's crates, so they cannot be built against it.
There, each named bug was a listed known issue, most with a test that was expected to fail. The two unnamed ones of family 3 were [run on it by hand](register.md#the-problem).

What no design removes is in [the README's limits](../README.md#limits): a rollback that takes the notary along, a copy of the real folders, stolen keys of most replicas, and payments that expire in an outage.
