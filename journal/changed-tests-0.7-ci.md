# Tests changed after a trial of CI for 0.7

A trial of the whole CI ran on a machine with 400 to 700 runnable threads for 32 cores. Each failed test was
read, and run again to tell a wrong test or a bug from the load. No limit, timing, workload or seed was changed.

| Test | Why it failed | What changed |
|---|---|---|
| `nodes_whose_only_dispatcher_is_revoked_start_again_from_the_folders_of_any_copy` | It deleted `data/` from its copy of a gateway's folder. Gateways no longer keep a journal, so there is none. | That step of the setup is gone. The checks are the same. |
| `of_two_transactions_racing_for_an_account_exactly_one_commits`, and the same for a note | They require that a loser reaches the ledger, and left that to the timing of 20 races. A gateway that hears of the winner in time rightly drops the loser, and once that happened in all 20. | The first race puts both rivals into the log directly, so the ledger always judges one. Both are then asked of the two gateways as before. The other 19 races and every check are the same. |
| `a_stream_through_any_replica_keeps_its_order_and_ends_when_the_leader_changes` | It required credit in a stream's first grant. A stream that opens while three blocks await their proofs gets none until the next close, on purpose: else reconnecting would be a way to more credit. | If the first grant has no credit, it waits for one that has, and checks that grant too. |

## Failed, and left as they are

Each of these passed in every repeat: two or more of the trial's own binary, and three of the code that followed it.
They also passed in a second trial, with all 166 timed tests. The load is the likely cause, but the repeats do not prove it.

| Test | What the trial showed |
|---|---|
| Four of `bench::` | They ran side by side. The one that printed its report was invalid by its own measure, with up to 96% of taps begun late. In two, a payment failed unpaid. The fourth's audit found a violation, of a kind that the log does not name. |
| `accepted_payments_outlive_the_loss_of_every_gateway_and_its_disk`, `new_tiers_wait_for_the_accepted_payments_that_they_would_refuse` | In the setup, a payment got its receipt without hearing "accepted" first, as it may while a gateway cannot promise. |
| `timed_a_prover_leaves_a_thief_who_holds_its_links_to_all_of_several_dispatchers` | A prover missed its 15 s in a run of 94 s. The repeats took 11 to 15 s in all. |

## A second reader

A model that made none of these changes read them. The first is as strict. The other two are right, and each shows a little less:

- The races still require one winner and the loser's reason. That a loser reached the ledger is now true by their set-up, so it no longer shows that two gateways really raced.
- The stream's test would now pass if no first grant ever had credit. No other test looks at a first grant's credit.

The audit's violation in the fourth benchmark is still unexplained.
