# Tests that changed after a0bef2b0

A model that wrote none of the changes read every hunk that alters or deletes a line of a test, of its rig or of a script, between a0bef2b0 and 6f2fa465.
It looked for eased limits, timing, workloads and seeds, and for lost coverage. It also read the new end-to-end tests and scripts, for races. It built and ran nothing.

## Eased, or coverage lost

No test that a0bef2b0 had was eased. These two were added and then changed.

| Test | Was the old one wrong? | What is less strict | What would mend it |
|---|---|---|---|
| `only_a_second_try_waits_for_answers_that_arrive…` | Yes. It demanded that a first try wait, which was osier-1 | It ended with an answer. It now takes any end of the wait | Demand `Overloaded`, since every disk still hangs |
| larch-4's case | Too weak. It lost 1 payment of 310 | It no longer checks that blocks kept coming, so a stall could pass for the bug. CI skips it as long | Bring that check back |

## Looser, because the design changed

| Test | What changed | What it costs |
|---|---|---|
| `a_read_whose_answer_is_arriving…` | It demands two tries in place of one, and allows 2.5 s more, since osier-1's fix | A slow page is sent twice |
| `a_later_expiry_outlasts_a_kill…` | It repeats an extension until that is taken, since a late heartbeat rightly refuses one | A wrong refusal that passes by itself goes unseen |
| The cases of birch-7 and cobalt-5 | Each shows what is left of its bug. The mended parts have passing tests | cobalt-5's needs 0.5.0, so CI now skips it |
| The lab of moves | It looks for the words that both releases say | A refusal need no longer name the move. That only tells `RIGHT` from `MISSED` |
| The tests of the fixes of caveat-18 and gorse-3 | They went when those fixes were undone | Nothing. Both bugs have their cases |

## Deleted cases

Each of the twelve has a passing test in its place.

| Cases | What tests the fix |
|---|---|
| caveat-6, fjord-3, heron-2, ivory-1, ivory-2, pair-2, withdraw-1 | An end-to-end test |
| cobalt-4, gorse-2 | End-to-end tests, which check the stored bytes. Nothing runs 0.5.0 on them any more |
| heron-1 | Tests of the machine and the store, with no real processes |
| ivory-4, ivory-5 | Tests of the store, with a journal that the test makes. ivory-4's race is among threads, 200 times, and is not forced |

## Stricter

| Tests | Why |
|---|---|
| `first_close` in `leading.rs` | It runs for 30 s in place of 10, which only makes "no block" harder to pass |
| `the_copy_that_made_a_lost_charter…`, `a_former_notary_that_is_not_mounted…`, `blocks_that_were_given_up…`, `the_end_of_an_officers_certificates…` | More steps or assertions |

## As strict

| Tests | What changed |
|---|---|
| Most | A new field or argument, such as the account that a guardian names, or a moved function |
| The pair's tests | They wait until a server is fit. The heartbeat that asks changes nothing in the server |
| The pool's storms, the pair's random test, `redated_sale` | The old seeds make the same draws. Only the new cases draw more |

## New tests that depend on timing

None was seen to fail. The new end-to-end tests in Rust wait for conditions.

The cases of moss-1, nettle-2, osier-4 and quince-2 each broke if one step ran out of time. After this reading, they are `MISSED` if it exits with 3. Any other wrong outcome still breaks them, and their verdicts stand. Two short waits were left at 6f2fa465, both in osier-4's:

- Its first payment gives up after 10 s. A slow pool then makes it exit with 4, which breaks the case. That payment should have the default times.
- It needs an alarm within 30 s of a restart.

## The last section of the review before

[Those changes](changed-tests-9.md#what-was-mended-afterwards) hold.

| Change | Verdict |
|---|---|
| region-3's case | It has the old condition beside the two new ones |
| `wind_up` | It restores a phone only if its phrase opens no key in the newest box |
| The test of an overdraft | It runs both ways, and demands each cause |
| `restore_and_resume` | Only the test of a second resume gives up backups |
| The leader whose gateways are lost | It waits for the leap, and still demands exactly one |
| `wallets/safeguards.rs` | It is named in its module. The test that went out with the attempt at heron-2 has two in its place |

## What was mended afterwards

osier-4's two waits, the last assertion of `only_a_second_try_waits…` and larch-4's check for a stall were then changed as this reading proposed.
