# Tests that the fixes since 04ffbbc changed

Models that did not write the changes reviewed them. [The review before](changed-tests-2.md) ends at c42f4bd.

## The gateway and the simulation

This covers every edit to the gateway machine's tests and to the simulation up to 7d8b7ece.

Since [that fix](bugs/record-2-accepted-payments-miss-their-deadline.md), a job is promised only if its wait, a quarter more and 2 s fit in its time. Tests that needed a promise on less were given a pool that understates its wait.

| Test | What had changed | Verdict | Now |
|---|---|---|---|
| Four in `setbacks.rs` | The pool quoted 2 s for waits of 10 to 28 s | **Lost a case.** To expect `accepted` for a wait of 10 s on 5 s of patience, or 25 and 28 s on 30, was the bug itself. But the same job on a true quote was no longer run | Each runs on both quotes, with its first waits, patience and results. On the true one it must hear `is_queued` |
| The other two in `setbacks.rs` | They got that quote too | **As strict**, as 2 s is their true wait | As first written |
| `a_child_outlasts_a_parent_that_ended_here…` | 4 s of patience for 3, and a quote of 1 s for all three jobs | **Looser.** The children were left alone for a second less | 3 s again. Only the parent is underquoted, since no child of a parent that is known to be too late may be accepted |
| `a_copy_goes_when_its_nonce_is_decided_or_its_patience_ends` | 4 s of patience for 2, and a quote of 1 s | **As strict.** No job with 2 s is promised on any quote, so it would have no copy. The copy must still go within 300 ms of the end | Unchanged |
| `a_standby_keeps_a_job_that_it_has_called_accepted_itself` | Nothing | **It had stopped testing anything.** Its job was no longer promised, so the standby had nothing to take up or put back | The job is underquoted, and the test checks that it was taken up |
| The simulation's oracle | An `accepted` that arrives after its block is not counted as owed | **The old one was wrong, and this is stricter.** Only a commit clears that count, so a payment that had committed stayed in it as lost. The answer must now also carry a tip from before the block, and such payments no longer help to reach the 30 that must be owed | Unchanged |
| The storm | Up to 48 seeds to reach every rare event, for 12 | **Looser.** An event could become four times rarer unnoticed | As first written. Seeds 0 to 11 reach all 21 events |
| `a_gateway_of_71001ba_is_told_to_drop_claims…` | It expects one more message | **As strict.** A promised claim now holds its nonce, and the list is still exact | Unchanged |
| `a_hold_ends_when_its_job_is_lost_with_two_gateways` | No longer expected to fail | **Stricter** | Unchanged |

The other edits add tests or assertions, or follow a changed signature. The tests' gateways now call the roster, as real ones do.

### The storm's rarest event

Any change to a message deals every seed anew. Of seeds 0 to 47, five reach "blocks that promise a longer interval", and of the first twelve only seed 5 does.
So about one such change in four will fail this test with no fault in the product. Each other event is reached by at least 16 of the 48.
The cure is a storm that starves the pool more often, or a scenario for that event, and not more seeds.

## All other tests

This covers the rest, up to dce0a8ab. The reviewer wrote the mends in the last column, and [another checked those](#the-last-changes-up-to-f36c083a).

| Test | What had changed | Verdict | Now |
|---|---|---|---|
| record-11's case on real processes | Deleted for tests in virtual time, which allow 16 s where it allowed 5 | **Looser.** Its limit is met only by luck, so the bug stays | Back as it was, and expected to fail |
| till-4's case on real processes | Deleted in 921a36c7 for a test with 200 notes on a smooth link, where it had 300 on one that comes in bursts | **Looser.** It still failed in four runs of four | Back as it was, and expected to fail |
| The links' tests | They run on a stepped clock | **As strict.** See below | One still read the machine's clock, by which a busy machine could hide an early copy. It reads the stepped one |
| `a_passphrase_that_is_stopped_half_way…` | Nothing, but the rewrite moved to a connection that its fault did not reach | **The test was wrong.** The file is still rewritten before the keys are hidden | The fault is in the file, and the test checks that this fault stopped the rewrite |
| `a_power_cut_while_the_index_rotates…` | A file that lacks the end of its last record must raise no alarm | **As strict.** That alarm was record-12. Each of the nine cases still has one right answer | Unchanged |
| `a_power_cut_that_spares…` | It also demands no alarm | **Stricter** | Unchanged |
| `dates_that_all_jump_ahead…` in outages.rs | It passes now, given the operator's date | **Stricter.** The jump is still a day, and one of 200 s is the new expected failure | Unchanged |
| `a_payment_gets_past_a_device_that_claims…` | 5 s for 32 | **Stricter** | Unchanged |
| `watch_passes_over_no_unseen_claim…` | It expects both payments, where it expected a refusal and then only the second | **Stricter.** `a_tills_only_gateway_cannot_make_it_skip_a_payment` has the refusal | Unchanged |
| ports.rs | The new refusal of an unknown call also counts as being let in | **As strict.** No guard gives that refusal, and one more answer now fails a stranger | Unchanged |
| `a_connection_s_streams_cannot_each_hold…` in bounds.rs | It uses a shared function | **As strict**: the same sizes and count | Unchanged |
| `folders_that_an_older_release_made…` | Renamed, and it reads less of the alarm | **As strict** with the new test on 71001ba's own folders, which reads the new advice | Unchanged |
| The cases' `rolled_back` | It rolls back every node, not only the replicas | **Right** for what is left of ledger-1. The case as it was now passes, and `a_gateway_shows_a_rollback…` keeps it | Unchanged |
| The disks' model | Its healing never gives `--unnoticed`. It has a fifteenth kind of step, and elects by the last entry's term | **Stricter.** It must still fail without each of the seven old rules, and five more | Unchanged |
| limping/returns.rs | 4 s for 5, and five sets of delays for one | **Stricter** | Unchanged |
| `money_sent_to_a_lost_rotations_address_shows…` | No longer expected to fail | **Stricter** | Unchanged |

The other edits move a test, add assertions, or follow a changed signature. tests/independent only gained files and a command.

### Whether the links' tests can still fail

Six faults were put into the client, one at a time.

| Fault | Tests that fail on the stepped clock |
|---|---|
| A request is repeated before its round trip is over | 1 |
| Queued calls excuse a frozen server | 1 |
| An idle phone pings four times as often | 2 |
| Further copies of a payment get no more time | 1 |
| A probe carries the whole request | None |
| A large call earns no more time | None |

The last two fail no further test on the machine's clock either, so those gaps are not the stepped clock's doing.

### The deleted cases of known issues

We ran 28 of the 29, as they stood at 04ffbbc, once against a2ab26a0. One pass is weak evidence for a race. Each has a Rust test in its place, named in its bug's file, or a narrower case for what is left.

| Cases | Result |
|---|---|
| 22 | They pass |
| record-11 | It passed, but see above |
| ledger-5, last-1 | Their set-up no longer works: it cannot read a newcomer's attestation, and a gateway shows the rollback. They pass once that is mended |
| chain-8 | It fails as written, and passes with `--never-ran`. So the fix is a step that the alarm and the changelog name |
| record-6 | `watch` now refuses where the case expects it to print. That is the fix |
| wallet-6 | Skipped for want of the wheel. What is left is expected to fail in the machine's lists.rs |
| record-1 | Not run, as it needs 32 idle cores. **Its replacement is narrower**: it bounds the reads that wait, and no test repeats the outage at the peak. [The bug's file](bugs/record-1-outcomes-come-late-after-an-outage.md) has the command and six runs with no late outcome |

### Races in the new tests

`a_move_that_took_hold_unconfirmed…` failed in three runs of three, and then passed in four. It failed when the moved replica led. The test left the old process running, although the command says to stop it.
That process shares the new folder, so it took up the new certificate and went on leading at an address that nobody dialled. The test now always moves the leader, and stops it before the next move. It then passed 12 runs of 12.

`an_issue_that_is_killed_at_each_step…` failed in three runs of five on two cores. **The product was wrong**: a kill while it told the wallets made the repeat add another gateway.
Meanwhile the test had been cut short before those steps, which was **looser**. [The command is mended](bugs/admin-8-cut-off-issue-cannot-be-repeated.md), and the test kills it at every step of a repeat too.

The other 48 new or changed end-to-end tests up to 85606716 passed three runs, one of them on two cores. `a_phone_calls_one_gateway_only` now waits for its probe's answer, and is as strict.

## The last changes, up to f36c083a

A model that wrote none of them read each against what it replaced. It ran only what the table says.

| Commit | Test | Verdict |
|---|---|---|
| 699f5522 | `a_forged_copy_of_an_accepted_payment…` | **Stricter.** With the guard for twins taken out, the old test passed and the new one failed |
| f36c083a, 270cc699 | till-4's and record-11's cases | **As strict.** They are back word for word |
| 0326e3a4 | `an_issue_that_is_killed_at_each_step…` | **Stricter** than the one that d1d8c599 had cut short. Its least count of steps is 3 where it was once 5, but only a repeat's are counted, and it checks the gateways after each |
| 2ec5e508 | `an_issue_does_not_go_on…` | **Stricter.** The old one revoked a prover from genesis, and not the one that was cut off |
| 85606716 | `a_move_that_took_hold_unconfirmed…` | **Looser.** Stopping the old process hid [a bug](bugs/seal-8-what-a-move-left-behind.md). That is fixed, and `a_moved_leader_that_runs_on…` moves a running leader twice |
| 85606716 | `a_payment_that_every_gateway_holds…` | **Stricter.** The same 10 s, on a clock that never runs faster than the machine's |
| 78f0db13 | `a_passphrase_that_is_stopped_half_way…` | **Stricter.** It also checks which fault stopped the rewrite |
| b4dd2d4e | `a_phone_calls_one_gateway_only` | **As strict.** It still demands exactly 32 bytes |
| ad944fa9 | `up_says_how_to_go_on…` | **Stricter.** The advice must be the first command that is printed |
| 921a36c7 | `watch_prints_on_a_slow_link…` | **As strict.** It uses a shared function |
| 9d8d9cc8 | The pool's `promise` | **As strict.** Its callers still get 12 s |

## The harness of the independent check

Two changes followed [run 5](independent-check-6.md#runs-4-and-5-on-f36c083a). A model that wrote neither read both, and agrees with the last column. No limit, timing, workload or seed changed.

| Where | What was wrong | The change | What still counts |
|---|---|---|---|
| tests/independent's client | A watcher could outlive its cancellation, and record headers after the copy of the chain had ended | It ends even if a call drops the cancellation, and the run waits for it before it copies to the tip. Test: `a_stopped_probe_has_ended…` | `ONE_HISTORY` is untouched, and judges every recorded header. A watcher that does not end is now recorded as trouble |
| The benchmark's generator | It could judge a cold phone's header by an older charter than that phone had fetched | The phones' process sends each charter that it learns ahead of the next reply. Test: `the_generator_judges_a_phones_header…` | The check is untouched, and only a charter that the authority signed is taken. Too few, removed or false signers still fail, and so does a header whose charter the client has not fetched |

### A second reading

Another model that wrote neither read 20e69b17 and b23a3430 with the code around them, and ran nothing. No other commit since f36c083a has touched `tests/independent`, `lab/bench` or `workloads`.

- **The client is stricter.** Its watchers are cancelled at the same moment as before, and a time-out inside a call does not end one. A probe's heights count towards the tip that the copy must pass,
  so every header that it records is now judged. A watcher that does not end fails `ALL_END`.
- **The generator's audit is as strict.** It still compares every header that it took with the final chain, and `adopt` checks the authority's signature. A charter can also end keys, so one that comes sooner refuses more old proofs.
- **One claim in the table is too strong.** All wallets in the generator share one genesis, as they did before, so a header passes once *any* client has fetched its charter.
  The benchmark could therefore see [peak-4](bugs/peak-4-reply-names-too-old-a-charter.md) only by a race, which is now narrower. The Python client fetches a charter when a header needs one, so it does not see that either. Only that bug's own tests guard it.

## Tests that changed with the fixes after f36c083a

A model that wrote none of them read each against what it replaced, and ran none by itself.

| Test | Verdict |
|---|---|
| `damage_to_blocks_that_only_the_log_holds…` | **As strict for a real torn write.** It used to cut a block that had been served, which no power cut can do and which is now rightly damage. It now puts the earlier `log/served` back first |
| `promised_claims_outlast_a_busy_spell`, an expected failure | **Replaced by a narrower demand**, since the promise is narrower: it asked that all 150 claims be proved, and its successor asks that of those that can still hear "accepted", with a floor on their number |
| wallet-4's lost page | **Stricter.** It is no longer expected to fail |
| `a_file_whose_committed_keys_do_not_add_up…` | **As strict.** Its own connection must now get past the sums of rows to make the same damage |
| merchant-12's case | Still an expected failure, for what remains on a second device |
| The cases of revive-2, record-12, vault-1 and till-4 | Deleted as fixed. Each has an end-to-end test in its place |
| The two tests that count a payment's packets | **Stricter in their counts**: one datagram, and no TCP. But the payer's timers stand still, so the limit on bytes no longer covers repeats |
| `a_later_chain_is_a_drills_if_this_one_ran_beside_it` | **One answer is reversed**: `is_lost(900, 200)` must now hold, and five cases are new. A second model read it: **the old answer was wrong, and the test is as strict.** See below |

### The reversed answer

The test's chain makes no block from 100 to 500. `is_lost(900, 200)` shows it a block of a later chain that is dated 200, whose resume the operator's machine dated 900.
A resume comes before its chain's blocks, so that date is wrong, and the resume was at 200 or before. This chain stood still when the other made that block, just as in `is_lost(200, 400)`, which both versions call lost. The old answer let a wrong date hide a rollback.
The old assertion also guarded against a false loss under a wrong date. `!is_lost(900, 50)`, `!is_lost(555, 55)` and `!is_lost(555, 525)` now do, with blocks from while this chain ran.

The new answer has a price. The resume's true time is unknown, so a drill that began before 100 gives the same header, and `!is_lost(50, 400)` would excuse it under a right date.
A false hold thus takes a drill with a date far ahead, a stray node of it, and an outage of production at that node's last block. It stops payments until a resume and loses nothing, whereas the old answer served a rollback.

## Tests that changed after 1c8e7297

A model that wrote none of them read each against what it replaced, up to 83e8bab5.

| Test | Verdict |
|---|---|
| The end-to-end harness | It runs a network for every 3 cores, not 4, so 10 at once on 32. No limit changed, and each test has **less CPU** |
| `nor_while_one_is`, `nor_two_dispatchers`, `nor_if_the_prover_is_silent…`, `a_prover_that_a_resume_has_revoked…`, `lost_blocks_are_found_however_long…`, `an_archive_that_has_lost_blocks_is_mended…` | **Stricter.** They are no longer expected to fail, and most check more. What is left of seal-3 and seal-5 has new expected failures |
| `an_old_key_is_ended_if_only_unlisted…`, `a_lost_pool_key_is_replaced…` | **As strict.** They name the stopped prover with `--without`, which `--finish` now needs. The second also demands the refusal without it |
| `a_copy_that_missed_a_provers_new_key…` | **Stricter.** The refusal must name the key, and the old message is still demanded once that key is revoked |
| `an_old_copy_of_the_operators_folder_begins_no_chain_beside_a_gateway…` | **As strict.** It deletes the copy's last block and checks the leave, so the gateway is still what stops the chain |
| `a_replica_whose_archive_has_lost_blocks_stops_serving…` | **As strict** on the alarm and the refusal, now with every replica spoilt. It no longer empties the replica, a step that the mending replaces. The test of that ends in an audit |
| `a_memo_that_begins_with_a_month…` | **Stricter**, by six refusals |
| The cases of served-2 and served-3, and last-1's test | Still expected failures, for the narrower bugs that are left. What the two cases showed before has end-to-end tests |
| drill-6's case | **As it was.** The three tests of the early move went with that fix, which was undone. One now demands that such a move gives nobody a charter |

The other edits move code into a shared function, or follow a changed signature.

### Races in these tests

We ran 32 of the new end-to-end tests two to six times, and 7 later ones twice, on 4 cores of a busy machine. The programs were work in progress, and not those of one commit.

- **`a_revoked_gateway_does_not_stay…` failed once** in 38 runs, with "no replica has answered in time". By reading, the gateway had not loaded its accounts when the test killed the replicas.
  `accept_in_an_outage` now waits for that, which also covers two older tests. We did not run it again.
- **`watch_finishes_a_slow_claim…` rests on the machine's clock.** Its claim takes about 20 s of the 60 s that it has, and begins again if nothing moves for 1.5 s. It passed 18 runs of 18, with twelve networks on two cores.
- `a_drills_folder_orders_nothing…` ends its stall after a sleep. A bad timing would make it pass without meeting the race, and not fail. It passed the same 18 runs.

### From 83e8bab5 to 72cfdfea

Another model that wrote none of them read these.

| Test | Verdict |
|---|---|
| `watch_prints_each_payment_once…` | **Stricter.** The other device must now print the wrongly sealed note too |
| `watch_and_the_statement_go_on…` | **As strict.** It claims without marks, as an earlier release does, so the other devices still meet a note that they cannot read |
| `a_damaged_newer_or_foreign_file_is_refused` | **Stricter.** It follows the file's version, and flips one more bit |
| record-8's case among the known issues | Deleted, since its bug is fixed. What is left of record-8 has a Rust test that is expected to fail |
