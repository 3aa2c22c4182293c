# The tests that changed after 0.6.0: which are looser

A model that had written none of the code read these changes. It covered the audit's two limits of time, and the tests of the pool, the wallet, recovery, the client, the gateway's machine, the simulation and `tests/`.
It ran only what is said to have been run. It read the helpers of those tests less closely than the tests.

## The audit's two limits of time

Two changes were allowed, and only in an overload. The 5 s until an outcome may count from the end of a gateway's pause of at most 30 s. The 60 s until `failed` may count from when the pool has room. The count by the clock must be reported too.

| Part | Verdict |
|---|---|
| The 5 s | As allowed. Only a refusal for overload counts, only if it came before the wallet was late, and for 30 s at most. Pauses do not add up. Only the last is kept, so a second that comes late takes away the excuse of the first, which is stricter |
| `late_by_the_clock` | It counts exactly what it did before |
| `docs/guarantees.md` | It states both |
| The 60 s | **Looser than allowed.** The clock stops in every second that ends with more jobs queued than slots, in any run |

That is a queue of one proof's time, about 200 ms, whereas a wallet is told that the pool is full only at 1 s. So the clock also stops in a busy pool that has room by the product's own measure, and while a backlog clears after an outage.
The queue includes voids, so they excuse their own delay. Each such second adds one second, and never starts the 60 s again.
A run with no overload of the pool should therefore not be passed on `unresolved_payments` alone: look at `failed_lag` too. A stricter audit would stop the clock only while wallets are told that the pool is full.

**The audit was then tightened to that:** the clock stops only in seconds that end with over five jobs queued for each slot, which is the gateways' own second. Voids still count, since a pool that is full of them has no room either.
The model that had found the gap read that change, and found it within what was allowed. One valid run of `rush.toml` was clean under it, with 108,022 outcomes late by the clock.

## Looser

| Test | Change | Verdict |
|---|---|---|
| Dispatcher: those in `promises.rs` that use `checked` | Every job now says that it has moved, so none is refused early | The assertions are the same, but none of those tests meets the early refusal, which ordinary jobs do. Run without the mark, 7 of the file's 25 tests fail, because their gateway promises jobs that were refused. With a gateway that does not, 23 pass, and two ask for the quote of a job that was refused. So no promise broke, but the suite should run both ways |
| Client: `a_ping_that_fell_due_during_suspend_goes_out_soon_after_it` | Split: one test of the sum that finds a suspension, and one under the old name, in which the machine pings at once after an hour's suspension, and on time without one | No test checks that the driver's timer looks at the wall clock every 5 s and tells the machine |
| Pool: `voids_are_proved_within_a_minute_in_a_pool_that_payments_fill` | Replaced: voids get no proof while the pool is full, and all are proved within 30 s of room | It follows the changed promise. It has a third of the voids |
| Pool: `a_void_on_which_a_payment_is_built_waits_as_that_payment` | Payments fill the pool, where voids did | Its limit is now the payment's own wait, and was three proofs. It also checks that another void still waits |
| Gateway: `batches_are_few_and_no_proof_misses_its_block_for_that` | A cold account may miss its block by 5 ms more | The price of fetching its row. A known account has the old limit |
| Gateway: `a_stopping_gateway_takes_nothing_new_and_finishes_what_it_has`, `after_an_outage_outcomes_get_most_of_a_full_gateway_and_no_lane_starves`, and the steps in `lanes.rs` | They wait 5 or 50 ms for rows first | The first no longer covers a payment that waits for its row as the gateway stops. The limits are the same |
| Gateway: `a_mirror_that_is_cut_off_stuck_or_slow_is_left_and_delays_no_receipt` | A stuck mirror must be left within 1.54 s, and was within 1 s | Looser in that, and stricter in the receipt: 340 ms, which was 1 s |
| Gateway: `reads_that_flee_from_the_mirrors_leave_the_log_its_room` | Its replicas now pace their answers, and refuse some reads | The limits are the same, and refused reads do not count. But the test's own model now leaves the log a sixth of the link, so it shows less of the gateway |
| The script of cobalt-5 | Deleted | Its case has a passing test. What is left of the bug has none, as the known issues say |

## As strict, or stricter

- The owner who takes 20 s to sign must now get through, and that test was expected to fail.
- The scripts of quince-5 and reed-4 gave way to passing tests, though that of quince-5 no longer runs processes. The script of caveat-2 shows the part that is left.
- The script of reed-1, the test of a replica of 0.4.0, and the notary's count of the replicas that have moved went with their mechanisms.
- The gateway's tests of its copy of the accounts and of a feed from mirrors were ported to rows and watches.
- The client's two lost replies have other numbers, since fewer datagrams are sent. The assertions are the same.
- The independent client now rotates on a new network of either release.
- The simulation's seeds and its oracle are unchanged. Everything else in these folders only adds tests or fields.
