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
| After d92b42f | `a_real_s3_server_holds_old_blocks_and_backups_and_may_hang` | It failed half the time, since the check before each backup can leave the block in the cache, and the read then rightly succeeds. The replica now restarts first, with the store hung. A second reader found that this lost the case of live connections that hang, so that is asserted before the restart. 10 of 10 runs pass |

## The faults of 447d41e, on 447d41e

We copied each test into that release's source and read why it failed. "Cut" means that we took out or reordered steps that need a newer flag or message,
so that the fault is what fails. All of them pass now. Seven of our first tries failed for other reasons, so a red test alone would have shown little.

| Fault | Test | On 447d41e |
|---|---|---|
| A cancelled key is paid | `a_key_that_one_device_cancelled…`, cut | `balance` pays the 500 |
| An ended refund is repeated | `a_refund_or_a_request_that_has_ended…`, cut | 409 and then 200, after an overdraft and after a cancel |
| A full disk | `however_full_the_disk_is…` | "committed", an error, and exit code 1 |
| A request's id | `a_request_keeps_its_id…`, also cut | The long memo and the empty id are taken, and the link is paid twice |
| A small payment first | `a_small_payment_under_a_requests_id…` | The real one is the duplicate |
| The reclaim window | `a_recipient_has_the_whole_reclaim_window…`, cut | It ends before the payment's block |
| The statement | `a_statement_only_grows…`, cut | An old row turns to `reclaimed` |
| Two currencies | `a_payroll_in_two_currencies_is_refused` | It is read |
| The payment's id | `the_page_finds_an_old_payment…`, cut | "none has this id" |
| A drill | `a_drill_from_the_real_store…`, cut | Real backups are deleted, the check says "whole", and a restore loses a payment |
| Lost segments | `lost_or_damaged_copies…`, `lost_segments…` | The check says "whole", and the restore succeeds |
| A backup from version 1 | `a_restore_of_every_disk_from_before…` | `restored_ms` is 0 |
| A replica with no store | `status_names_a_replica…`, cut; `alerts.test.yml` | "Payments work." alone, and no alert |
| A mounted disk | `a_saved_backup…fills_a_mounted_one`, cut | It replaces `data/`, and refuses `lost+found`. No real mount was made |
| Two processes on a volume | `a_second_copy_of_a_folder…` | The second loads the live ledger, and stops only at the port |
| Old outcomes | `an_old_outcome_takes…`, with a counter added | 63 calls to the store, against at most 40 |
| A shop is locked out | `a_payer_who_keeps_reclaiming…` | `RATE_LIMITED` |
| A replayed datagram | `a_replayed_datagram…`, cut | It is answered again |
| A stolen issuer's key | `a_stolen_issuer_key_stops_minting`, with the old manual's step | It mints |
| A silent first address | `tcp_gets_past…`, `udp_gets_past…`, on the old calls with no name looked up | Both time out |
| IPv6 | `a_gateway_that_is_named_by_host…` | No answer on `[::1]` |
| The provers die | `up_outlives_its_provers…`, cut | `up` exits |

**The first test missed its own fault.** It closed the phone before the order had a deadline, and such an order sleeps, so on 447d41e `balance` paid nothing.
It now has a case with a deadline. Two steps for stolen keys had no test, and now do: new keys for the store, and `receipt verify --live` on a forged old receipt.

**Not shown:**

- The 918 unanswered calls during a rebuild. No test has that load.
- That `watch --cursor` skips a payment after the restore. Only its cause is asserted.
- The benchmark's `--faults`. Its test can fail there only for the missing flag.
- The other steps for stolen keys, on 447d41e. Most use commands that it lacks.
- The independent check's mends. [Its own entry](independent-check-2.md) judged the doctored records by the old checks, and we did not repeat that.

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
