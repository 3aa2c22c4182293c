# Tests that changed since 447d41e, and tests that fail on it

A test that is edited beside the code it guards can be loosened without anyone deciding to. So we read every edit that took a line out of a test
since 447d41e, and compared the two lists of test names. Then we ran the tests of that release's faults on the release itself.

## Looser, and restored

| Commit | Test | What it lost | Now |
|---|---|---|---|
| 5167dc3 | `a_released_backup_fits_an_upgraded_network…` | `upgrade` no longer had to wait for every replica. The check had gone from the program too | **The program is fixed**, with the check that other directives use. It still asks for no running gateway, since the manual now stops every node |
| 51cec92 | `a_stopping_gateway_takes_nothing_new…` | Deleted with an unrelated change | Back, and passes |
| 5ef4c90 | `a_killed_leader_is_replaced_within_a_second` | Three and five replicas with no other fault | Back, and passes |
| 849ea68 | `a_seed_replays_exactly` | Seeds 2 and 3 with fixed members | Each seed both ways |
| 5863479 | `a_replayed_request…never_reuses_a_key` | That two replies never share a key | A test of its own |
| 5863479 | `a_lone_phone_leaves_a_server…` | It ran only with a back end's rests | Both policies |
| 5863479 | `an_address_is_never_sent_over_three_times…` | A reply's room fell from 3,300 bytes to 3,200, as packets shrank | Derived from the packet's size |
| 042021c | The backup store's five tests, now end to end | An empty folder is restored | Back, and passes |
| 89d7c46 | `money_that_can_be_taken_back_is_marked…` | The CSV's `revocable` column | In the statement's test |

**One is not restored.** In bc350ad the independent client stopped paying in version 1, so only `releases::first` now checks that such accounts and notes carry over.

## Changed, and as strict

| Commit | Test | Why |
|---|---|---|
| f5b8cf8 | `at_twice_the_credit…` | The load rose from 4,000 to 6,000/s, and the bound on the ledger from 2,000 to 3,000. That bound only ensures an overload of two, and the 95% stayed |
| 0b65c0f | Two tests of final answers | They wait for the saved cancel, not for a second |
| 3c800cc | Independent: a gateway is lost | The replicas are killed, as a paused one's socket still took the job. It catches 447d41e more often |
| 49aa9d2, 90d8376 | Independent: two doctored records | Each had changed a job that the check rightly excuses. No check changed |
| 77567ad | The dispatcher's tests | They speak the wire's messages. No bound moved |
| 95662c9 | Credits, and who may order | `fixed_interval` and batches through `Order` are gone, and the latter must now be refused |
| 64f1bda | The benchmark's audit | It excuses the same faults, named by gateway. Prepared nonces are gone, and their case with them |
| 02f70ad | `an_account…must_wait_ever_longer` | The lock was the fault. Three tests replace it, and allow 0 and 4 entries in the log where it allowed 7 |
| 712bcd7 | The benchmark's audit | It skips removed replicas. The independent check still asks those |
| 5863479 | A replayed datagram | It used to get the first receipt, and must now get nothing |
| 5863479 | A phone's idle traffic | It pings after 3 minutes, not 4, within the same 200 KB a day. A second gateway gets exactly one probe, and no call |
| a73d70b | `a_dispatcher_takes_only_what_it_lacks` | It lost the case of an unused dispatcher. af71b11 has since tested that on the whole machine |
| a1bb6d7 | Random consensus faults | One more kind of message is held, so the same seeds give other histories |
| 89d7c46, eda26d1 | Wallet tests | New rules: `--again`, voids, a refusal for an empty account, a window from the deadline, an ambiguous payroll. Each asserts the new value |
| 042021c | `nothing_leaves_the_disk…` | New networks have a store, so it first removes that setting |
| 23ebeae | Alerts | An overloaded pool has its own case, and an idle dispatcher must raise nothing |
| 5acea15 | Two of the dispatcher's tests | They send the gateway's new message. No assertion changed |
| cc36373 | `only_a_session_that_keeps_gathering…` | Deleted with the pauses that it tested |
| After d92b42f | `a_real_s3_server_holds_old_blocks_and_backups_and_may_hang` | It failed half the time, since the check before each backup can leave the block in the cache, and the read then rightly succeeds. The replica now restarts first, with the store hung. A second reader found that this lost the case of live connections that hang, so that is asserted before the restart. 10 of 10 runs pass. A third reader found it as strict as on 447d41e: the 20 reads now hang on new connections, but under the same time limit, and it also stops a replica while its store hangs |
| fe60991 | `a_gateway_that_is_short_of_files…` | One more assertion |
| 1c0c577, c68748c, c21f26a, abb92d9 | The worlds of the gateway's and the pool's tests | New kinds of fault, which no older test turns on |
| 5aebc8b | The ledger of the gateway's tests | It now rejects an unknown reference, as the real one does |
| ab0a11c | The independent client | It makes no full garbage collections. No check, limit or workload changed |
| 787a1ba | The tests' slow link | It still passes an end on. Only the benchmark's phones now pass on a reset |
| 56776f9 | The benchmark's audit | It lists every unresolved payment, not ten. The count is the same |
| With the table below | `a_restore_of_every_disk_from_before…` | Its restore became a function that a second test shares |

## The faults of 447d41e, on 447d41e

We copied each test into that release's source and read why it failed. "Cut" means that we took out or reordered steps that need a newer flag or message,
so that the fault is what fails. Seven of our first tries failed for other reasons, so a red test alone would have shown little.

| Fault | Test | On 447d41e | Now |
|---|---|---|---|
| **Final answers** | | | |
| A cancelled key is paid | `a_key_that_one_device_cancelled…`, cut | `balance` pays the 500 | Passes |
| An ended refund is repeated | `a_refund_or_a_request_that_has_ended…`, cut | 409 and then 200, after an overdraft and after a cancel | Passes |
| A full disk | `however_full_the_disk_is…` | "committed", an error, and exit code 1 | Passes |
| **Books** | | | |
| A request's id | `a_request_keeps_its_id…`, also cut | The long memo and the empty id are taken, and the link is paid twice | Passes |
| A small payment first | `a_small_payment_under_a_requests_id…` | The real one is the duplicate | Passes |
| The reclaim window | `a_recipient_has_the_whole_reclaim_window…`, cut | It ends before the payment's block | Passes |
| The statement | `a_statement_only_grows…`, cut | An old row turns to `reclaimed` | Passes |
| Two currencies | `a_payroll_in_two_currencies_is_refused` | It is read | Passes |
| The payment's id | `the_page_finds_an_old_payment…`, cut | "none has this id" | Passes |
| `watch` stops at a note that only another device could read (found by these runs) | `watch_and_the_statement_go_on_past…` | It prints no later payment, and exits 0 | Passes |
| **Backups** | | | |
| A drill | `a_drill_from_the_real_store…`, cut | Real backups are deleted, the check says "whole", and a restore loses a payment | Passes |
| Lost segments | `lost_or_damaged_copies…`, `lost_segments…` | The check says "whole", and the restore succeeds | Passes |
| A backup from version 1 | `a_restore_of_every_disk_from_before…` | `restored_ms` is 0 | Passes |
| `watch --cursor` after that restore | `watch_skips_no_payment_after_a_restore…` | It takes the lost cursor, prints nothing and exits 0, though a new payment was claimed | It names the last good cursor, and prints the payment from there |
| A replica with no store | `status_names_a_replica…`, cut; `alerts.test.yml` | "Payments work." alone, and no alert | Passes |
| A mounted disk | `a_real_mount_takes_a_restore…`, on a tmpfs | "cannot replace data: Device or resource busy" | Both kinds of backup are restored, and serve |
| The same, where nothing may be mounted | `a_saved_backup…fills_a_mounted_one`, cut | It replaces `data/`, and refuses `lost+found` | Passes |
| Two processes on a volume | `a_second_copy_of_a_folder…` | The second loads the live ledger, and stops only at the port | Passes |
| Old outcomes | `an_old_outcome_takes…`, with a counter added | 63 calls to the store, against at most 40 | Passes |
| 918 old outcomes during a rebuild | `a_real_s3_server_gives_918…` | **116 answered in 60 s**, with 767 MB moved | **918 in 13 s**, with 188 MB |
| **Strangers and thieves** | | | |
| A shop is locked out | `a_payer_who_keeps_reclaiming…` | `RATE_LIMITED` | Passes |
| A replayed datagram | `a_replayed_datagram…`, cut | It is answered again | Passes |
| A stolen issuer's key | `a_stolen_issuer_key_stops_minting`, with the old manual's step | It mints | Passes |
| What that key had minted | `what_a_stolen_issuer_key_had_minted_is_frozen`, cut | There is no `tally control` | Passes |
| Owner key: rotate | `after_a_theft_the_owner_rotates…` | **It already worked** | Passes |
| Owner key: freeze | `a_frozen_account_is_told_why…` | No such step | Passes |
| Recovery phrase | `a_stolen_phrase_holds_nothing…` | **It already worked** | Passes |
| Device key | `a_device_key_proves_for_one_account_until…` | **It already worked** | Passes |
| A prover's: revoke | `a_revoked_prover_is_dropped…` | **It already worked** | Passes |
| A prover's and the pool's: replace | `the_pools_key_and_a_shared_prover_credential…` | No such step | Passes |
| A gateway's: revoke | `a_revoked_gateway_commits_nothing…` | **It already worked** | Passes |
| A gateway's: wallets follow | `wallets_learn_a_new_gateway…`, cut | The wallet stays on the revoked ones, and its payment is `unknown` | Passes |
| A replica's, and most replicas' | `replaced_replica_keys_attest_nothing_new…` | No such step | Passes |
| A dispatcher's, and its tickets | `a_dispatchers_keys_and_the_tickets…`, `a_ticket_under_a_key_that_was_replaced…` | No such step | Pass |
| The scaler's; a monitor's | `a_stolen_scalers_folder…`; `a_stolen_monitors_folder…` | No such step | Pass |
| `ca.key` | `the_tls_authority_is_replaced…` | No such step | Passes |
| An object store's | `a_real_s3_server_gets_new_keys…` | **It already worked** | Passes |
| The operator's folder | `a_stolen_operators_folder_is_worth_nothing…` | **It already worked** | Passes |
| A gateway hides a note | `one_lying_gateway_cannot_hide…`, `watch_skips_no_payment_that_a_gateway_hid…` | The note is not found in 60 s, and `watch` prints nothing more | Pass |
| **Stopped payments** | | | |
| A silent first address | `a_name_whose_first_address_is_silent…` | "every gateway is silent", in 3 of 3 runs | It pays |
| The same, with no name | `tcp_gets_past…`, `udp_gets_past…`, on the old calls | Both time out | Pass |
| A name with only an IPv6 address | `a_name_whose_only_address_is_of_ipv6…` | "Connection refused", in 3 of 3 runs | It pays |
| The same, with no name | `a_gateway_that_is_named_by_host…` | No answer on `[::1]` | Passes |
| The provers die | `up_outlives_its_provers…`, cut | `up` exits | Passes |
| **The checks** | | | |
| A stale refusal with no header | `a_gateway_never_sends_a_header…` | No violation | `REFUSAL_FORM`, 16 times |
| An old gateway's long polls | `a_gateway_of_the_old_release_holds_no_long_poll` | No violation | `SUBSCRIPTION` |
| An old gateway refuses a payment | `a_gateway_of_the_old_release_refuses_a_payment` | The refusal passes. Only the receipt that it replaced is missed | `HONEST_NOT_REFUSED` too |
| A job that heard `accepted` | `a_job_whose_own_call_heard_accepted…` | No violation | `JOB_GOES_ON` |
| A wallet is held for 12 s | `a_slow_gateway_holds_its_phone…`; `a_gateway_with_no_fault_holds…` | No violation in either | `PAYMENTS_GO_ON`; `GATEWAY_SERVES` |
| A reply's id | `a_datagram_is_answered_under_another_id` | No violation | `REPLY_ID` |
| The checker's phone | `test_a_phone_takes_only_packets_that_name_its_call`, cut | It takes the other call's reply | Passes |
| The benchmark is told of no fault | `a_run_on_a_running_cluster_allows_for…`, without the flag that it lacks | 2 `unresolved_payments`, both from the pause of every gateway | 0 |

"No such step" means that 447d41e has no `credential replace` or `control`, and its manual said to firewall the machine, start a new network, or nothing. Those tests were not ported.

**The first test missed its own fault.** It closed the phone before the order had a deadline, and such an order sleeps, so on 447d41e `balance` paid nothing.
It now has a case with a deadline.

**The 918 outcomes** are the first payments of accounts that each paid in 30 later blocks, which have all left the disks. MinIO is behind 20 ms and 100 Mbit/s, which the rebuild shares,
and the rebuild was still running at the end of both runs. Each ran once, side by side on busy cores. A first form, whose accounts shared fewer blocks and took minutes to set up, gave 101 in 60 s against 918 in 14 s. The reported fault had no answer at all, on a link and a history that we do not have.

**Names.** No name on the machine had two addresses or one of IPv6, so a preloaded `getaddrinfo` of five lines answers the wallet's real look-up. We first used nss_wrapper 1.1.12, under which 447d41e once passed and
today's wallet once aborted. It is not safe on threads: a program that only looks one name up on four threads crashed or got a wrong list in 22 of 200 runs. Both tests then passed 10 of 10.

**The doctored records** all come from one record of 447d41e, 60 s long, written out and judged by each checker's own `main.py`. We took out the calls that the old checker cannot decode.
It then passes the old checker, while today's finds 1,483 wrong reply ids, 22 answered replays and 2 ignored passes. With those mended both find nothing, and each doctor starts from there.

**Not shown:** that `upgrade` fails after the restore of a version 1 backup, which was reported as the other outcome of the same fault. The slow gateway that the benchmark was hiding has
its own runs in [failures-in-three-zones.md](failures-in-three-zones.md), and no test of it was ported.

## On two cores

Pinned to two cores that builds were also using, the end-to-end tests passed: 212 in 20 minutes, with the 6 that need other programs left out. So did the tests
with real sockets or files in the client, api, node, consensus, prover and wallet crates. Each ran once. The simulations and the independent check were not run this way.

## Reading the wallet's last five commits

We found no way to lose money in 2dafc8d to 76b8d54. Each of the first two rows has a test that failed before its fix.

| Found | Now |
|---|---|
| While an old failure was being voided, a cancel or another device's void saved it as unfinished. In an outage "failed" then became "unknown" | Fixed |
| Two gateways' pages could both bring a hidden note before it was saved, so an app heard of it twice | Fixed |
| The cross-check moved a mailbox's bytes three times | 6388b8f compares positions alone |
| With `--on-device`, two races lost to another device send the witness to a prover | Left, and now in security.md. The alternative is a device that starves |
| After one `RATE_LIMITED`, a busy wallet shows its pass with every attempt, and each counts against its 200 a second | Left. It costs time, and only above that rate |

We suspected that `balance` exits before its voids leave. It does not: in six tries with files of 447d41e, three of them with 40 failed keys, another device was refused the last key each time.
