# Tests that changed after 9177c209

A model that wrote none of the changes read every hunk that alters or deletes a line of a test, of its rig or of a simulation, between 9177c209 and 0774a283.
It looked for eased limits, timing, workloads and seeds, and for lost coverage. It also read the new end-to-end tests, for races. It built and ran nothing.

20 cases of the known issues were deleted. Only those of crush-1 and crush-2 were read.

## Eased, or coverage lost

| Test | Was the old one wrong? | What is less strict | What would mend it |
|---|---|---|---|
| The case of region-3 | Yes. It passed a total collapse, once anything was shed | It passes a gateway that sheds nothing while up to 90% of taps are late, if it then recovers. The old one failed that | Keep the old condition beside the two new ones |
| The business simulation's `wind_up` | Outdated. An account could end with a key that no device had. The storm, seeds and checks stand | It restores an inherited phone that may not pay, whatever the reason. That could hide a wallet that wrongly thinks itself shut out | Restore it only if its phrase is not that of the account's present holder |
| `an_overdraft_is_refused_if_the_role_has_no_transaction_left…` | Outdated, since the policy now answers first | Its role no longer has a daily amount, so it does not show what an order past both limits is told | Run it both ways, and demand `RoleAmount` with the daily amount |

## Looser, because the design changed

| Test | What changed | What it costs |
|---|---|---|
| `a_cursor_holds_on_every_device…` | Taking a bare cursor on an account that never ran 0.4.0 was caveat-7. It now demands a refusal | No end-to-end test gives a restored device a bare cursor that holds. The store's new test marks 0.4.0's claims by hand |
| The pair's random test | The servers exchange their lost payments before they are counted. It has three more seeds | A server that misses a loss passes if its partner found it |
| The cases of crush-1 and crush-2 | Deleted with their fixes, after three right runs of three each | crush-1 is tested only in virtual time. region-4's case shows what is left of crush-2 |
| The testers' scripts for rollout-2, 6, 10 and 11 | They rolled straight from 0.4.0, which the manual forbids. They now stop every node, or go by way of 0.5.0. Their verdicts' conditions stand | Only the second way has two releases running side by side. Both were run |

## Stricter

| Tests | Why |
|---|---|
| `gaps.rs`, `resumes.rs` | The endless alarm was part of caveat-25. Every replica must now raise it before the blocks are given up, and afterwards keep a new payment and be calm |
| `a_closing_waits_only_for_payments…` | It demanded a closing past a webhook's cursor. It now demands a refusal, and keeps its last check |
| `a_hold_ends_with_its_jobs_time…`, `a_claim_waits_for_a_gateway_that_restarts_later…` | They demanded beacon-2. They now demand both the wait and its end |
| `unread.rs`, `tiers.rs`, `a_pause_tells_of_open_promises…` | More steps or assertions |

## As strict

| Tests | What changed |
|---|---|
| Most | A new field or argument, or a moved function |
| Three tests of a gateway's absence | The standby returns with an empty disk, since a restart no longer loses its copy |
| `a_gateway_measures_an_outage…`, `on_new_machines…` | The first has the same four cases. The second makes the calls of the gateways that it lacks |
| The door's full queue, `damage.rs` | The same assertions, on the reads' queue and on a journal with its write's nonce |

## New tests that depend on timing

Neither was seen to fail.

- `a_leader_whose_gateways_are_all_lost…` reads the leader's count of leaps once, right after the revocation. A follower may have confirmed that before the leader applied it. It should wait for the count.
- `accepted_payments_outlive_that_too…` sleeps for 3 of the 10 s that a leader waits for a gateway. A stall of 7 s would fail it.

## The last section of the review before

[Those changes](changed-tests-8.md#changed-afterwards-and-not-checked-by-another) hold, with one exception.

| Change | Verdict |
|---|---|
| `a_second_resume_from_a_newer_backup…` | **Eased for others.** `--give-up-backups` went into `restore_and_resume`, so `keys_that_were_replaced_in_lost_blocks…` and every user of `assert_resumes_from_before` say it too. A wrong refusal would pass there. Only the one test should say it |
| `a_resume_over_old_blocks…`, the witnesses' rollback, the shop's lab | Right. Each means to lose what it waives |
| `accounts_move_to_version_2_in_a_storm…` | As strict. Its six seeds still run, each added one is judged in full, and it fails if 60 meet no refund |
| The tests of fe2ae320 | Right. They tested only what was undone, and caveat-2 keeps its case |

## What was mended afterwards

The four that are marked as eased were then changed as proposed here: region-3's case, `wind_up`, the test of an overdraft, and `restore_and_resume`. The test of a leader whose gateways are lost now waits for the leap.
The Rust tests passed. region-3's case was not run again, and nobody else has read these changes.

`wallets/safeguards.rs` was in no build from 54791795 on, since undoing fe2ae320 also took out the line that names it. So the test of a frozen account's veto did not run at 9177c209, and the test of a lost veto had never run when its fix landed.
Counting the tests that a filter chose showed that. The line is back, and both pass. No other file of tests is left out. The test that came with the attempt at heron-2 failed, and went out with that attempt.
