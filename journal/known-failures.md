# Failures that similar systems have had

Public reports on similar systems were read for ways to fail. Each kind got a test.

| The failure | The test that rules it out |
|---|---|
| A double spend halts the chain | ledger: `of_two_spends_of_one_note_the_first_wins_and_blocks_go_on` |
| A stored block is rolled back after a time-out | cli: `nothing_is_answered_before_a_majority_has_it_and_a_late_majority_reverts_nothing`; consensus: `slow_disks_and_distant_zones_cause_no_election` |
| Part of a transaction is outside its proof | proof: `changing_any_bit_of_an_intent_or_its_proof_fails_the_proof` |
| Two equal notes share a nullifier | kernel: `two_equal_notes_are_both_spendable_and_one_note_only_once` |
| A restart fails on a root mismatch | cli: `killing_every_replica_at_any_step_of_a_commit_or_checkpoint_loses_no_receipt`, `a_wiped_replica_that_is_killed_at_any_step_of_its_install_ends_with_every_block` |
| Paging skips part of a large block | cli: `each_note_of_a_large_block_arrives_exactly_once_at_any_page_size` |
| A retry after a lost reply pays twice | wallet: `a_lost_reply_makes_one_payment`, `a_wallet_that_is_killed_at_any_step_makes_one_payment` |
| Another transaction's proof is accepted | prover: `a_prover_is_barred_for_a_bad_proof_but_not_on_a_gateways_word_alone`; wallet: `another_transactions_receipt_is_not_taken` |
| Two provers hold one job | cli: `a_prover_that_wakes_after_its_lease_causes_no_second_commit` |
| A scaler takes a busy pool to zero | scaler: `a_busy_pool_with_no_queue_keeps_its_size` |
| A lagging replica rewinds a wallet | cli: `moving_to_an_older_replica_never_shows_an_older_state` |
| A flood of status checks stops payments | cli: `payments_commit_through_a_flood_of_status_checks` |
