# Tests that changed after 07ea9217

A model that wrote none of the changes read every hunk that alters or deletes a line of a test, of its rig or of a simulation, between 07ea9217 and d3ba4f92.
It looked for eased limits, timing, workloads and seeds, and for lost coverage. It built and ran nothing, and did not review tests that were added within the range.

72 cases of the known issues were deleted. Each bug's journal file names a test that exists, though cellar-7's covers only the splitting of a read. Whether they fail without their fixes was not checked.

## Eased, or coverage lost

Only the last of these old tests was wrong.

| Test | How it was eased | Now |
|---|---|---|
| The recovery search (c88ecf97) | It draws from 38 steps, where it drew from 34, so each seed is another run. Seeds 4098370, 4125943 and 4102561 had failed, with two histories or a dropped payment | They were traced to the product, and are seeds-1 and seeds-2, with tests of their own |
| `a_dispatcher_that_runs_through_a_loss_of_orders…` | Its text stands, but dispatchers now witness its six controls and may give them back. The count of amendments then need not fall, which was rescue-4 | It now loses orders that no witness keeps |
| The wallet machine's ruled tests (10798b45) | Those that set a first policy now run version 2, and so does the random one with stolen keys. Every ruled account of 0.5.0 has version 1 | `members.rs` now runs both. `versions.rs`, one test of `succession.rs` and the older simulations keep version 1 |
| Three tests of `restores/histories.rs`, one of `store/chains.rs` | They lose no payment, yet say `--give-up-backups`, which skips the new check. A wrong refusal would pass | They no longer say it |
| The cases of caveat-12, caveat-13, policy-15 and teller-6 | They were deleted, though version 1 keeps those faults | **Open.** assay-4's row covers them, but its case shows only policy-3 |
| `a_hold_ends_when_two_gateways_are_lost…` (db8e3f1c) | Its 5 s demanded beacon-2, so the old limit was wrong. It now waits for the product's own `CLAIMS_WAIT`, and would pass at any value | It names 30 s |

## Looser, because the design changed

| Test | What changed | What it costs |
|---|---|---|
| `leaps.rs`, the cases of caveat-15 and rollout-13 | Gateways restart too, since a running one now measures the outage. `leap` then waits for the status | In these no gateway runs through the leap |
| Resumes that mean to lose blocks | They say `--give-up-backups`, and two say `--give-up-old-blocks` | `store/resumes.rs` demands both refusals |
| Two tests each of `register.rs` and `lost_orders.rs` | Witnesses restart without their orders, so that only the notary has them | Gateways and dispatchers no longer run through that loss |
| `a_payment_that_is_accepted_as_an_outage_begins…` | The expected failure was wrong, since nothing foretells an outage's length. With a deadline of 16 s, it must commit after 14 s and not after 17 s | outage-1 is a limit now |
| `no_open_request_is_changed…` | It demanded a withdrawal once the partner's port was closed, which was caveat-32. It now demands 503 until the partner returns | That withdrawal waits |
| The cases of assay-4, caveat-2, caveat-5 and caveat-25 | They show only what is left of each bug | No case shows the last sentence of caveat-25's row |

## Stricter

| Tests | Why |
|---|---|
| `a_follower_cut_from_the_leader…` | A follower's own log excuses no election, and 20 stalls are the most |
| `a_claim_from_before_a_leaders_pause…` | A stall of 16 to 20 blocks, where it demanded caveat-27's 100 to 130 |
| `provers_refuse_an_ended_proposal…` | It must pass, with a named refusal |
| `a_bare_mount_point…` | Retiring an empty place must fail. Its success was sentry-1 |
| `only_an_outage_that_held_a_crowd…` | Four starts. That closes an open row of the last review |
| The independent check | Its faults meet accepted jobs again, with floors. That closes the other, though its author did not run the part in `regions` |
| The wrongly sealed note | It demanded the bug, and is now caveat-18's expected failure |
| `ways_in.rs`, `unread.rs`, `formats.rs`, `moves.rs`, `upgrades.rs`, `returns.rs`, the soak | More rows, steps or assertions |

## As strict

| Tests | What changed |
|---|---|
| Most | A new field or argument, a moved function, or an option that is off by default |
| `a_gateway_that_was_taken_for_gone…` | Its peers do not hear of the rival, which would now bar `accepted` |
| `replicas_that_do_not_share_their_notary…` | It parts a running network's notary. A new test covers the first start |
| `a_payment_that_was_built_on_a_new_accounts_capture…` | The capture ends as `Withdrawn`. `Unfunded` was caveat-21 |
| The register's search, the business simulations | The old runs keep their draws. New kinds of change run apart |
| The kernel's vectors, the wallet's `store.rs` | The old vectors stand, and flipped bits give the same versions |

## Read by the lead

The recovery search's check that two histories never meet failed on seed 4113047. A rollback had taken every copy of a block that was never served or notarized, and a snapshot brought it back. fe0d6d6c excuses a meeting only at such a block. The lead, a model that had not written it, read the change and agrees: nothing could have noticed that block, and no user saw it.

## Changed afterwards, and not checked by another

- `a_resume_over_old_blocks…` says `--give-up-old-blocks`. `a_second_resume_from_a_newer_backup…`, the witnesses' test of a rollback and the shop's known-issue lab say `--give-up-backups`. Each means to lose what it waives.
- `accounts_move_to_version_2_in_a_storm…` met no refund by the till in its six seeds once gateways had changed. It keeps those six, and adds seeds until it has met one.
- The tests of fe2ae320 went when that commit was undone.
