# Tests that were eased, and whether that was right

A review of the history up to 0.5.0 found eight groups of tests that had been made easier to pass. A model that wrote none of those changes judged each.
A test was either made as strict as it had been, or the old one had to be shown wrong. "It failed now and then" shows nothing.

| Group | Commits | Verdict | What changed now |
|---|---|---|---|
| [A snapshot with a hole](#a-snapshot-with-a-hole) | 7b38da58 | The old test was wrong | A new test for the alarm |
| [Two waits](#two-waits) | 844fb97e, aee91157 | Both old tests were wrong | A new test for the moment that was avoided |
| [A till's stall](#a-tills-stall) | 8f2493d3, cca8dfc6 | The easing hid a bug | Stricter than before, with the fix |
| [Cores](#cores-and-crowding) | c0f124a8, 135723c6, b22bf76f | Right for CI, but a search was lost | The soak crowds again, and one failure is traced |
| [The independent check's provers](#the-independent-checks-provers) | 20eb8f2e, 33f585ec | Both old set-ups were wrong | Nothing |
| [`failed` in 60 s](#failed-in-60-s) | a26a551a | The 5 s still time the same event | Nothing |
| [The pool's floors](#the-pools-floors) | a634c75d, e8dca3b3 | The old floors were wrong, but a bound was lost | That bound is back |
| [The cut follower](#the-cut-follower) | ed4a93b6 | Eased too far | Stricter |

## A snapshot with a hole

The old test copied a replica that had caught up by a checkpoint, before it had fetched the blocks between. It then destroyed every other copy of them, and demanded that they be served. No system can do that, so the wait is right.

What nobody had looked into was that no alarm came. `a_resume_over_old_blocks_that_nobody_has_raises_an_alarm` now resumes over such a hole, and every replica raises one. It passed with no change to the product.

## Two waits

**The notary's first tip.** The test deleted the notary and killed every replica before the new one had a tip. To disks that have seen tips, such a notary looks just like one that has lost them, and may hide a rollback. So a plain resume must refuse, where the old test demanded that it pass.
That cause had only been read from the code. `a_kill_before_a_new_notarys_first_tip_takes_a_forced_resume_and_loses_nothing` makes that state on purpose: each replica raises the alarm, the plain resume refuses, and a forced one keeps the payment.

**The till's balance.** The old test read one device's commit from another at once. A read is a prefix of the history and may be 1.5 s old, so that was never promised. The statement is checked as before.
The new wait allows 60 s. The bound on a read's age belongs to the tests in `freshness::`, which have cores of their own.

## A till's stall

`turns.rs` demanded that a till stand still for 100 to 130 blocks after a lost race, which is the bug caveat-27. The test that cca8dfc6 deleted had allowed 24, and was right.
With the fix of caveat-27, the same case allows at most 20.

## Cores and crowding

A test whose limit is real time measures the scheduler if it shares a core, and a run of CI must not depend on that. So the lanes stay. But the run with two networks on each core had found three real bugs, and nothing crowded them any more. Each round of the soak now does.

`a_phone_that_knows_its_link_is_slow_sends_each_payment_once` had served 5 calls for 3 on full cores, and was moved to the timed lane untraced. Stopping its process 6 s after its start shows the same failure:

| Stopped for | Result |
|---|---|
| 0 s, 5 s | Passes |
| 15 s, 35 s | 5 calls, and about 11,260 bytes |

A stop at 2 s passed at all four lengths. The test's clock stands still with its thread, but a datagram carries the date, and a gateway answers none that is over 9 s old. It serves such a payment all the same, and the phone asks again.
That cause fits the threshold, and was read from the code. It is the protocol's rule against replays, and a repeated payment commits once, so the test belongs in the timed lane.

The first guess was the client's sleep through a suspend, which reads the date too. It was not ruled out by an experiment.

## The independent check's provers

One process of timers stands for hundreds of machines. At the servers' priority, a busy second stretched every proof in the pool at once. That is a fault which the check's record did not hold, so its limits on time judged the system for it.
The plan still pauses and kills provers, one and all, and records when. The priority is right.

A prover of 0.4.0 cannot prove a hold, so the check was wrong to count its refusal of one as a fault. Holds begin as soon as the upgrade has ended. Both verdicts are from reading, and the whole check was not run without the priority.

## `failed` in 60 s

Until a8643dba, 40 minutes before this change, the benchmark's wallets ran with `set_alone`. Their `failed` was one read of the account, with no transaction. That same read is now called "expired", and still has 5 s.
Today's `failed` is a stronger answer, which the audit had never timed: a void has committed, so no other device can pay the key. After an outage each wallet needs a proof for that, and no pool of a fixed size can make any number of those in 5 s.
The audit also counts a commit after "expired" as a violation, as it did after the old `failed`. See [wallet-expiry.md](wallet-expiry.md).

## The pool's floors

Four tests demand that at least so many jobs of a burst are promised. A promise must outlast the loss of a third of the provers, and leave 2 s for a failover and the commit. A slot makes five proofs a second.

| Test | Slots, time | Two thirds can prove | Old floor | Floor now | Promised now |
|---|---|---|---|---|---|
| `a_burst_of_short_chains…` | 2, 30 s, offered over 3 s | 206 | 200 | 150 | 172, 178 |
| `no_promise_counts_on_more_jobs…` | 4, 8 s | 80 | 90 | 67 | 69 |
| `no_promise_is_made_on_an_old_quote…` | 2, 30 s, offered over 2.2 s | 201 | 220 | 165 | 178 |
| `long_chains_take_no_turn…` | 10, 20 s | 600 | 600 | 450 | 534 |

Two old floors demanded promises that such a loss would break. The other two left 3% of slack and none, for a quote that is an estimate. Promises on the old rule did break: [1,530 of them](the-line.md) when a fifth of the provers died.

We expected that counting on the whole pool (`SHARE` of 1) would meet the old floors and fail the test of a lost third. It did neither: three floors were still missed, with 192, 87 and 192, and that test passed. So `SHARE` alone is not what guards it.

The deleted tests had also bounded the turns that promised claims and chains take, to 8 and 32 of 64. `promised_claims_and_chains_leave_other_payments_seven_turns_in_eight` bounds both to 8, for jobs that are promised by their quote.
Promises that move from a lost dispatcher have no such bound, since to hold them to a share is to break them.

A dispatcher that returns in an overload may get no provers for a minute. The old test demanded that it get some at once, which takes them from promised jobs. What matters is that no slot idles, and today's test demands that: 34 s of backlog must fall to 2 s in 65 s.

## The cut follower

An election was excused if the other follower's own log said that its leader was silent. A follower that suspects its leader for no reason is just the bug that the test looks for, so that excuse is gone.
Heartbeats wait for no disk, so a real stall shows at the test's proxies, as 200 ms of silence. The test could also begin again without end, and now fails after 20 stalls. Both tests of a cut passed 11 runs of 11 in that form, ten of them two at a time on four cores of a machine whose load was over 150.

## The long searches

Eight tests that take minutes ran neither in CI nor in the soak, though one of them had found a real bug. `tests/soak` now runs them first, with more seeds of the register's simulation and of the pool's promises.
Each round also gives new seeds to the recovery machine, and to the storms with `--business` and `--rivals`.

The soak's filter `test(random_faults)` had come to match four tests of the pool, which read `TALLY_SEEDS` as a count and not as a range. It now names the log's package.
The test with a real mount is in neither, since it needs a privilege.

The first run of new seeds, 32,000 from 4096000, found three failures in the simulation of `tally-recovery`. Each repeats alone at ee61b4b1, with `TALLY_SEEDS=N..N+1`. All three were the recovery machine's fault, and are fixed. No check of the simulation changed.

| Test | Seeds | Failure | Cause |
|---|---|---|---|
| `rollbacks_leave_one_history` | 4098370, 4125943 | "a chain has two histories" | [seeds-1](bugs/seeds-1-disks-from-before-the-first-block-begin-a-second-history.md) |
| `no_rollback_of_a_notarized_block_is_served` | 4102561 | "a resume has dropped a payment" | [seeds-2](bugs/seeds-2-a-rebuilt-disk-keeps-the-terms-of-its-lost-history.md) |

The same seeds, after the simulation had gained four kinds of step, found two more failures. 4106171 was the machine's fault too ([seeds-4](bugs/seeds-4-the-alarm-asks-for-a-resume-that-is-refused.md)).

4113047 of `rollbacks_leave_one_history`, "two histories meet", was the checker's. That run rolls back only blocks that the notary has had, but it judged this by the blocks that were *served*.
Block 9 was committed, and a kill kept it from being served. A rollback took every copy, the network made another block 9, and a later snapshot brought the first one back. No replica, notary or client had anything by which to notice that rollback.

| Option | Why not |
|---|---|
| Leave out such rollbacks | It eases the workload |
| Let histories meet at any block that was never served | It would excuse a gate that lost such a block |
| Let them meet only at an unserved block whose last copies a rollback took | Chosen. The faults and draws are the same, served blocks are checked as before, and the run must still heal |

Only a run in which that has happened may heal by a forced resume, as runs with unnoticed rollbacks do.

## The alarm after old blocks were given up

`a_resume_over_old_blocks_that_nobody_has_raises_an_alarm` demanded an alarm that could never end, which was part of [caveat-25](bugs/caveat-25-resume-from-a-replica-that-lacks-old-blocks-strands-new-payments.md).
`a_resume_goes_on_without_old_blocks_only_when_it_is_told_to` now demands that alarm of every replica until the blocks are given up. The first test, under a new name, demands that each lists a new payment afterwards, and has no alarm.
