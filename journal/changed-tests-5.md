# Tests that changed between 675d7b9a and 616ae2d6

A model that wrote none of the changes compared every test function at five commits of that range. [The review before](changed-tests-4.md) was of 0.4.0.
From end to end, 131 names are gone, 175 bodies have changed and 223 names are new.

It read every changed body, and the changes to the independent check's rules, the simulation's oracle and the benchmark's audit. It matched most deleted tests to their successors by name and by their authors' notes,
without reading both. It ran none of them.

## Looser, or no longer covered

| Test | What changed | Why it matters |
|---|---|---|
| `a_flood_of_reads_and_resends…`, new | The reads that must be answered fell from 4,500 to 900 | It follows a cut of the reads' share to a quarter, which the manual states. Its checks on payments are the same |
| `a_stutter_copies_few_of_the_calls…`, new | Calls must leave a dead gateway in 4 s, where it was 2 s | The product was slowed on purpose. It also times real sockets |
| `a_phone_gets_through_a_path_that_carries_only_the_smallest_packets`, new | With two addresses, a guess of 3 s became 11 s after 9.7 s was seen | The limit was fitted to the product. The manual gives the figure |
| The scaler's `provider.rs`, new | One alarm may take 70 s for 60, and another 180 s for 300. It runs 50 seeds for 200 | The alarm's rule changed, and 200 seeds have not run since |
| The recovery simulation, new | The operator gets 20 rounds for 16, and the notary is not lost beside snapshots that never saw it | The second is a stated limit, which [real processes show](independent-check-7.md#what-was-found) |
| The simulation's check of blocks' dates | It is off for the rest of a run once the power has been cut | That fault gives most replicas wrong dates, but the check stays off even if they were right |
| The simulation's orders that must commit | One may give up if its wallet restarted and the clock leapt past its saved deadline | The excuse is as narrow as the design |
| The benchmark's audit | "Expired" counts as the answer that is due in 5 s, and `failed` gets 60 s | The promise changed. A commit after "expired" is a violation. Counts of late outcomes do not compare with 0.4.0's |
| The check on one machine | Provers run at niceness -15 | It is an easier set-up than the one that 0.4.0 failed, so a pass does not show by itself that the product is better |
| `a_machine_that_is_far_behind_still_hears…` | Deleted with the door's gate | The overflow of the door's queue has no test |
| `no_order_passes_over_most_replicas…` | Deleted | `tally upgrade` still refuses a `--without` for most replicas, and that has no test |
| `a_device_on_the_previous_release_goes_on…` | Deleted. It was ignored, and needed 0.2.0 | Its like for a device of 0.4.0 was not written |
| The tests in which a gateway, a dispatcher or the operator's folder shows a rollback | Deleted with those witnesses | The notary's tests are stricter where it is sound. If it is rolled back too, 0.4.0 could notice and 0.5.0 cannot |
| Seven tests of drills on copies of the real folders | Replaced by tests of `tally drill` | Such a copy has no guard left, and the manual forbids it |
| `the_lower_of_two_histories_ceilings_holds` | Deleted | The later ceiling holds, even if it is higher |
| `a_mark_that_was_damaged_before_it_had_a_copy_is_mended` | Deleted with the guessing | Such a mark is no longer mended |
| `added_replicas_count_as_lost…` | Moved, with two of its five conditions | An empty set of voters, a newcomer's wait and `need_resume` are left to the simulation |
| The expected failure of record-7 | It passes, and asserts that the payee passes the note over | The bug became a stated limit. It is not a fix |

## Stricter

| Tests | Why |
|---|---|
| The expected failures of ledger-1, chain-6, served-3, operator-10, storm-4, latch-1 and admin-8 | They must pass. Those of rollbacks also demand the alarm. operator-10's names a store, and storm-4's waits 120 s for 15 |
| Those of coda-1, client-2, wallet-3, wallet-10 and the unmarked note | They must pass, with more cases. client-2's tries 30 timings and has a floor on `accepted` |
| Those of till-1, shop-10, grocer-4, counter-2, phone-4, payer-1, clerk-2, basket-5, wallet-6 and backup-20 | Replaced by passing tests of the outcome |
| 16 of `key_changes/copies.rs` and 8 of `controls.rs` | A stale copy had to refuse. In `key_changes/register.rs` and the register's simulation it must succeed, and the key must stop proving |
| 15 of `rules/outages.rs` and 2 of `replicas/faults.rs` | No date may count at all |
| The chain clock's rules in the simulation and the independent check | It may never run ahead, and wrong dates excuse nothing |
| The independent check's other rules | The excuses for 0.2.0 are gone, and it judges the register |
| `formats.rs` | More files are refused or read. `12,12 March` and `1,2500` were read and are refused, which the changelog lists |
| `a_phone_gets_in_while_the_pools_queue…` | The phone's job must be in the table while the flood goes on. Its set-up asks for some refusals, where it asked for five of five |
| `a_notary_that_is_lost…`, `a_standby_that_puts_a_job_back…`, the officer's test, and the wallet machine's random runs | Each has another case or assertion. The first gave up its bound on the number of objects, which `a_day_of_tips…` has |

## As strict

| Tests | What changed |
|---|---|
| About a hundred | `Keyring` for `Genesis`, or another signature or field |
| `histories.rs`, `logged.rs`, `chains.rs`, `membership/disks.rs` | A second history needs the notary rolled back too, and `--force`. Marker files became `data/recovery`. Three mark a disk as diverged, where a witness did it. They demand the same payments |
| `disks_model.rs`, `disks/tests.rs`, `last_block.rs`, and the tests of `restore/` | Replaced by the recovery machine's simulation and `markers.rs` |
| Four of `machine/losses.rs` | They give the order again once the loss has withdrawn it, as a waiting caller does |
| The tests of long and mixed lists | Those are refused, and the longest list that is taken is paid or voided whole |
| `a_request_whose_payment_a_gateway_hid…` | It pays in time, since a late payment settles nothing |
| `a_gateway_on_a_slow_link…` | It waits until readers are sent away, which happens by degrees |
| The ranking's two tests of copies | The budget's own tests count the copies |
| `a_leader_that_has_only_replayed_old_blocks…` | The outage comes from a peer's uptime. It is still an equality, less a millisecond for drift |
| `test_a_new_try_of_a_request…` | `Uncertain` for `Failed`, on two devices, as the changelog says |
| Tests of servers of 0.2.0 and 0.3.0 | Deleted with their code. `key_changes/upgrades.rs` has the same kinds of case for an older server |
| The hanging mount, the page's waits, the damaged file's version and the issuer's ceiling | Other inputs or waits in the set-up, with the same assertions |

## Since this review

The simulation's check of dates is off only once most replicas have had wrong dates together. The scaler's simulation runs 200 seeds again, and they pass.
The flood's test demands 4,500 answers again. The overflow of the doors' queue, and the spread of phones and connections over the doors, have tests again.
