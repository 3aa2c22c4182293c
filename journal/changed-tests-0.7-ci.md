# Tests changed after a trial of CI for 0.7

A trial of the whole CI ran on a machine with 400 to 700 runnable threads for 32 cores. Each failed test was
read, and run again to tell a wrong test or a bug from the load. No limit, timing, workload or seed was changed.

| Test | Why it failed | What changed |
|---|---|---|
| `nodes_whose_only_dispatcher_is_revoked_start_again_from_the_folders_of_any_copy` | It deleted `data/` from its copy of a gateway's folder. Gateways no longer keep a journal, so there is none. | That step of the setup is gone. The checks are the same. |
| `of_two_transactions_racing_for_an_account_exactly_one_commits`, and the same for a note | They require that a loser reaches the ledger, and left that to the timing of 20 races. A gateway that hears of the winner in time rightly drops the loser, and once that happened in all 20. | The first race puts both rivals into the log directly, so the ledger always judges one. Both are then asked of the two gateways as before. The other 19 races and every check are the same. |
| `a_stream_through_any_replica_keeps_its_order_and_ends_when_the_leader_changes` | It required credit in a stream's first grant. A stream that opens while three blocks await their proofs gets none until the next close, on purpose: else reconnecting would be a way to more credit. | If the first grant has no credit, it waits for one that has, and checks that grant too. |
