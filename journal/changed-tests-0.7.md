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

## Reservations, the gate and open blocks

Another model that wrote none of it read every test and checker that changed or went after 9c9b04e0, and then the answers to its findings. It built nothing, so each verdict is from reading, and a test is said to pass or fail on its author's word.
It matched the deleted tests of standbys, rivals and absences to their successors by name, and read the successors. It read the tests' model worlds less closely.

### The audit's excuse for a pause

The audit had not changed. A full-size run counted 129 outcomes late by the clock, and none with the excuses.

- **The excuse was within what is allowed.** Blocks came in every second, so no outage excused any. Wallets were refused 32,000 times in seconds 110 to 113, which is an overload, though a short one.
- **It hid a regression.** The run's one expired payment was told after 53 ms, so all 129 had committed, and their wallets then sat out a pause. A wallet used to ask meanwhile, and knew within 4 s. The test of that was turned around, to say that it learns as the pause ends.
  The likely way there is a first gateway that falls silent while a copy is refused. A phone now goes on listening to that gateway. [Another way](bugs/fir-3-flood-of-resends-keeps-receipts-from-payers.md) is still open.
- **It was wider than it had to be.** A refusal of any call, such as a mailbox read, excused all of a phone's open payments. So did a refusal that the client had made itself. Now only a gateway's refusal of a call about that payment counts.
  A refused `GetAccount` of an expired payer therefore excuses nothing, which is stricter than the promise.

### Looser

| Test | Change | Now |
|---|---|---|
| `tally audit`, and so the benchmark's | It believes a block that rejects a sound transaction, since no block shows a reservation | The benchmark flags that in a run with no promise, fault or drop. **In any other run, nothing does** |
| The independent check's `FIRST_WINS` | A sound rejection passed whenever another intent later took the nonce and had waited at any time. No doctored case covered it | The winner must have been sent before its sender saw the rejection, and a doctored case has a winner that never waited. **It still passes** any winner that a real wallet built, and a cancel that was wrongly held back |
| The simulation's oracle | Any two lost disks excused a lost promise, however far apart. A broken refill would have passed every storm | Only most disks at once do. In all else the oracle is stricter than before |
| The simulation's new count of late outcomes | It gave every tap 35 s, also below the limit | Only a tap that was given a pause gets that |
| Gate: a flood delays no payment | Payments took a tenth of the cores, and had taken six tenths. The flood was halved | Restored, and it passes. It asks that none is refused, and no longer that each is served at once |
| Gate: claims refuse no read or payment | The first 12 s were skipped | Restored, **and it fails**: gate-1 |
| Gate: callers who ignore every pause | 1.5 times the limit in place of twice, and no check that the cores stay full | Restored, **and it fails**: gate-1 |
| Lanes: a modest reader beside a flooding one | Not ported | Ported. Its second half, that the flooder gets in again once it is modest, **fails**: gate-1 |
| The questions of 2,000 who were shed | They could cost the replicas 100 reads, and then any number | 2,100. **Still looser**, and wallets of 0.6.0 do ask |
| After an outage, outcomes get 60% of a full gateway, and reads wait for their turn | Deleted. Outcomes now have 7% | **Not replaced.** See [what an overload leaves behind](bugs/fir-2-what-an-overload-leaves-behind-does-not-drain.md) |
| Claims keep an eighth of the jobs, and a shed datagram's pause is at most 3 s | A twenty-first, and 30 s | They follow the documented design |
| With no replica and no dispatcher in reach, payments wait where they are | Turned around: callers are sent away | A documented change, since gateways no longer hear each other |
| Two tests of quotes, and one of overload | The call that waited used to hear `accepted`. Now a later call does | A little looser. `accepted` waits for a block |

### Known issues whose rows or scripts went

| Bug | Verdict |
|---|---|
| beacon-2 | Gone. Both of its cases were expected to fail, and are now one ordinary test |
| thyme-5 | Gone with the standbys |
| juniper-4, sorrel-2 | Each script was right in one run. The first has a test on processes, and the second only one of the rule |
| larch-4 | **Only narrowed.** Its script was deleted because its scene no longer came about, and not because it ended well. The row is back |
| fjord-2 | **Only narrowed.** Its script had no accepted payment. With one the 10 s remain, and a dead dispatcher or mirror now causes them too. The row is back |

### As strict, or stricter

- The cases of standbys, stops, rivals and absences have successors in `keeping.rs`, `reserving.rs`, `rivals.rs` and `inherited.rs`, most under harder faults: every gateway is lost with its disk. Those about journals, holds, leases and rosters went with them.
- The tests of gateways on processes now wipe the disks too. That of a revoked gateway no longer has an outage of the replicas.
- The ledger's random test also judges entries early, true and false ones, with deadlines inside a block. Its model is unchanged.
- The simulation's seeds are unchanged, and its backlog has as many jobs.
- The client's tests of pauses follow the new behaviour, with exact counts. The test of unlisted addresses became a random one.
- The replicas' tests of outages changed only in their signatures. Tests that need a leap now restart the dispatchers too.
