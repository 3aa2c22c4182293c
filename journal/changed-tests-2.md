# Tests that changed since 71001ba

A model that did not write the changes reviewed them, up to c42f4bd. It read every edit to a test, harness, simulation or workload that existed at 71001ba,
and compared the two lists of test names. It ran nothing. [The review before](changed-tests.md) begins at 447d41e.

No test was deleted, and no seed, load or time limit changed. `tests/independent` is untouched. Three names are gone, and all three were renamed.

## Looser at c42f4bd

| Test | What changed | Verdict |
|---|---|---|
| The wallet machine's random runs (89a10b5) | The check that `Unfunded` is said only of an unopened account failed run 645, and moved into the tests' store | **Looser.** The old check read the state after a whole exchange, which is too late. The new one reads the saved progress, which is too early: a step saves its failures before its progress. A wallet that reads its opening and refuses in the same step now passes. It should read the machine's own progress as the failure is saved |
| `no_accepted_payment_fails_when_its_phone_has_left…` (90f733b) | It excuses an accepted payment if a rival that was built later took its nonce or an ancestor's | **Looser.** Only the new backlog scenario needs that. Nobody cancels in this one, so it should excuse nothing, as before |
| `the_clock_runs_through_an_outage_and_never_stands_still_after_clocks_are_set_back` | The test's helper turns a date an hour back into an outage of 0, which the program used to do | **Lost a case.** No new test has most dates before the last block when no monotonic clock is left. By reading, `LastBlock::age_ms` gives 0 there, which is right |
| `a_replaced_disk_does_not_count_as_kept…` | Moved, and asks only what a new start would read | **Lost half.** It also asked what the running replica tells its peers before and after it has caught up, and whether the next disk may join on that. The rule is still tested by itself |
| `a_replicas_folder_may_have_any_path` | Moved, with the same paths | **Slightly looser.** It builds the folder itself, and no longer gets it from the default settings |

### Restored since

| Test | Now |
|---|---|
| The wallet machine's runs | The world checks the machine's own progress whenever `Unfunded` is saved or told |
| `no_accepted_payment_fails_when_its_phone_has_left…` | It counts every accepted payment that has not committed |
| The clock after dates are set back | `dates_that_are_all_from_before_the_last_block_count_as_no_outage` asks the program, with and without notes |
| `a_replaced_disk_does_not_count_as_kept…` | It asks again whether the next disk may join, beside the running replica and a restarted one, before and after catching up. It calls the functions that update the running replica's report, not the loop around them |
| `a_replicas_folder_may_have_any_path` | It gets the folder from the default settings |
| `a_damaged_newer_or_foreign_file_is_refused` (below) | It flips both bits. A file whose version 6 has become 4 is refused, as a storage error, and left unchanged |

All passed with no change in what the programs do.

## The expected result changed

| Test | What changed | Verdict |
|---|---|---|
| `a_store_that_is_gone_or_damaged…costs_no_payment_or_block` | When all replicas restart with no store, they must now wait, and the test gives the operator's leave. The rest is the same | **Eased on purpose.** The old test was right by the promise that a dead store holds up no payment. That conflicts with the promise that a later backup shows a rollback, and safety won. The manual and [the bug's entry](bugs/ledger-1-rollback-goes-unrecorded.md) record the cost |
| `a_lost_disk_joins_a_new_network_or_a_majority…` | Split in two. Empty disks begin a chain only with leave | As strict. The old one was wrong: it let a network that lost every disk start a second history. Every refusal is kept |
| `a_checkpoint_that_was_damaged_before_it_was_saved…` | Moved. The save must fail. After `--allow-damage`, the check and the restore must | Stricter. The old one required a damaged save to succeed |
| `a_payroll_in_two_currencies_is_refused` | A currency beside a blank is refused. Three more cases | Stricter. A blank may be a second currency |
| `a_damaged_newer_or_foreign_file_is_refused` | It flips the bit of 8, not of 2, and expects version 14 | As strict for an unknown version. The old flip now turns 6 into the known 4, and no test has that. By reading, it is refused as a read-only file, not as damage |
| `a_receipt_convinces_only…` | A wrong sealing key has its own message | As strict. Both are still refused |
| `a_back_end_learns_who_was_paid…` | The exact line includes `cursor` | As strict |
| Python: `test_an_app_sees_its_connection…` | `IDLE` is asserted of a wallet that has synced and is loaded again | As strict. The old one raced with a new wallet's first read, and nothing promises `IDLE` there |

## As strict, or stricter

| Test | What changed | Verdict |
|---|---|---|
| `a_backup_from_before_a_loss…`, `after_a_loss_none_joins…`, `added_replicas_count_as_lost…` | Moved with their rules, and the first two renamed | Every case is kept, with more |
| `of_all_system_errors…` | Moved | The same |
| The consensus simulation | A restarted node must also hold what was applied anywhere | Stricter |
| `an_unnamed_file_is_refused…` | The three days count by date and by blocks. Another spelling of the name has its own check | The same bounds, and more cases |
| `a_small_payment_under_a_requests_id…`, `a_bad_payroll_names…`, `the_documented_vectors_hold` | More assertions | Stricter |
| `a_file_whose_committed_keys…`, `a_torn_write…` | They write through the checksum layer | The same. Plain SQLite can no longer write |
| The gateway's model pool | Three switches, off by default. It makes no proof while unreachable | No easier |
| The dispatcher's test pool; the simulation's probes; the consensus gRPC test | They know the new messages | The same checks |
| The benchmark's prepared history | It makes an empty log folder, or it would pass for a restored disk | The same load |
| `tests/release-2/make` | Shared with the third release | The stored network is unchanged |
| `an_accepted_chain_outlives…`, `both_kinds_of_backup…`, `a_damaged_era…`, `a_flipped_byte…`, membership, standby, the wallet's model search, and the harnesses for links, `up`, `serve` and copies | Steps moved into shared functions | The same steps and assertions |
| Freshness, voids, `every_promise_is_kept…`, `a_certificate_warns…`, the simulation's set-up | New signatures | The same values |
| `.ci/run` | It also runs the known issues | Nothing was taken out |

## Changed after c42f4bd

A model that did not write these two changes read them. It did not read the other later changes.

| Test | What changed | Verdict |
|---|---|---|
| `no_answer_of_either_of_two_devices_is_taken_back` | An offline cancel may end as unreachable | As strict. That case was unknown before, and neither counts as an answer. Any other call that ends so still fails the test |
| The ports of nodes that a test adds | They come from a range that no network takes | The same steps and assertions. The old probe could choose a port that another network held for a stopped node. One of 63 runs lost an added replica to "Address already in use" |

Another model that did not write it read the last such change. `only_a_clock_that_is_plainly_slow_moves_an_expiry` asserted that a lag of 1 s is ignored, which was [a bug](bugs/till-1-expired-request-turns-paid.md).
Its replacement keeps the other two cases and adds three, so it is as strict.

## The checksum layer under SQLite

We read [pages.rs](../crates/wallet/store/src/store/book/pages.rs) against the bundled SQLite 3.55.0, and found no way to a wrong answer or lost data.

These assumptions hold. Every write to a main database is a whole page from SQLite's heap. The only shorter reads are of the header, once `SUBPAGE_READ` is cleared.
A short read is filled with zeros. Version 1 of the methods rules out mapping and WAL. `VACUUM`'s temporary file is no main database, and it keeps the reserved bytes.
On Linux nothing compares a database's methods by address, and closing a file clears only the system's part of it.

| Found at c42f4bd, by reading | Weight |
|---|---|
| `register` copies the system layer's `pNext` without SQLite's mutex, while registering the other layer on another thread writes it | A data race, so formally unsound, though the value is overwritten. Mended since: the copy sets `pNext` to null, and does not read it |
| A journal holds the first page without its read-only mark, and `Book::open` plays it back through the system's layer | After a crash in a write, other programs can write until the wallet next does. Their pages would be refused as damaged |
| SQLite does not journal a free page that it reuses, so a power cut can leave one torn | Only `VACUUM` reads it. Changing the passphrase would call a sound wallet damaged until that page is used again |
