# What shows each promise of reservations

## The surge

This is `workloads/surge.toml --offline-when-accepted --scale 0.03 --scale-time 0.25 --set wallets=90000`, with four wipes of a gateway for 6 s, 13 s apart. Both gateways were hit. Each run had four cores and 29,992 taps.
0.6.0 is a release build, and the others have the tests' profile. Every run was valid, and every audit clean.

| | Told `accepted` | Lost | Taps unpaid | Proofs wasted |
|---|---|---|---|---|
| 0.6.0 | 1,163 | 0 | 0.010% | 0.24% |
| Reservations | 11,004 | 0 | 0.073% | 0.83% |
| The same with [the window for narrow links](narrow-links.md) | 10,792 | 0 | 0.070% | 0.91% |
| And with the gate's window of jobs, at a68e62fb | 10,775 | 0 | 0.073% | 0.94% |

## Wasted proofs

We guessed that adoption proved jobs twice. The waste by second says otherwise:

| | Until 135 s, with the surge and every wipe | Afterwards, as the offline phones return | The latter, for each accepted payment |
|---|---|---|---|
| 0.6.0 | 79 | 26 | 2.2% |
| Reservations | 71 and 121 | 256 and 243 | 2.3% |

So it grows with the number of phones that left, at the same rate as under 0.6.0. Which of a returning phone's proofs is wasted is not traced.

## The tests

| Promise | Tests |
|---|---|
| An accepted payment outlives every gateway, and a region | `accepted_payments_outlive_the_loss_of_every_gateway_and_its_disk`, `a_reservation_and_its_job_outlive_the_loss_of_every_disk_in_turn`, and the simulation's `no_accepted_payment_fails_when_its_phone_has_left_and_a_gateway_or_a_zone_is_lost` |
| Only its owner's cancel ends it | `a_void_waits_for_an_accepted_payment_unless_it_may_be_that_ones_cancel`, `only_a_later_cancel_or_veto_takes_the_nonce_…`. For beacon-2, `no_claim_takes_a_nonce_that_was_promised_by_gateways_which_have_all_gone` |
| No gateway's start or loss stops a promise, and jobs move in 5 s | `no_gateways_start_loss_or_absence_stops_a_promise_or_a_claim_at_another`, `jobs_move_again_each_time_that_their_keeper_fails` |
| A reservation changes nothing else, and no witness leaks | `orders_change_no_header`, `a_calm_payment_is_neither_stored_nor_reserved`, `a_witness_reaches_only_the_job_store_…` |
| A promised job goes first | `an_accepted_payment_passes_a_queue_for_the_log_that_forms_afterwards`, `accepted_payments_all_commit_over_a_link_that_narrows_…`. [larch-4 remains in part](narrow-links.md) |
| Other roles vouch for an outage | `a_reservation_outlives_a_restart_of_every_machine_but_the_dispatchers` and `…_but_a_mirrors`. juniper-4's script of 0.6.0 lost 0 of 28. [fjord-2 remains in part](bugs/fjord-2-one-dead-gateway-delays-receipts-10-s-after-a-power-cut.md) |
| Reservations do no harm, and are bounded | `a_forged_copy_or_rival_neither_reserves_…`, `a_stolen_key_cannot_keep_the_owner_out_with_an_endless_chain`, `a_gateway_that_ignores_its_credit_gets_no_more`, `an_account_has_only_so_many_for_only_so_long` |
| Replicas notice a difference, and the audit counts | `a_replica_whose_reservations_differ_shows_no_block_and_stops`, `mirrors_and_the_audit_follow_a_chain_in_which_a_rival_was_held_back` |
| Released wallets work, and so does the upgrade | [The scripts with a wallet of 0.6.0](whose-cancel.md#measured), and the machine's `inherited.rs`. No test in CI runs a released wallet's cancel |

larch-4's script of 0.6.0 has links that are narrow from the start. All 240 senders now hear that they must stay, so none is lost, and the script gives no verdict.

## The states of a job

`Jobs::accept` had about twenty named conditions. It now acts on one of four standings, which a ladder of early returns decides. The pool's three states, the author and what callers were told became enums.
That made `jobs/` clearer and about 70 lines longer. We looked for rules that reservations had made needless, and found none: the wait for unchecked rivals still lets an earlier cancel win, and the queue for the log still bars promises.
