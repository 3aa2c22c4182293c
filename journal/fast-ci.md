# CI in lanes

## The problem

`.ci/run` took 35 minutes on 32 cores, and three of five submissions failed it, two of them on timing. Almost every step waited for the one before it, and
Cargo runs its 77 test programs one after another. The end-to-end tests ran ten networks at once. That is too few to use the machine, and still let a test that counts packets share a core with a benchmark.

## What was measured

These figures are from a machine that other builds kept at a load of 130 to 290, and whose host took 35% to 65% of its cores' time. So wall times mean little, and
CPU times are high: a network uses about a quarter of a core for as long as it runs. **No whole run was timed for this entry.**

| Stage | CPU time | Note |
|---|---|---|
| Building the tests | 61 min | 3 min 38 s of wall time, beside one release build and before the load began |
| Lint, in a folder of its own | 17 min | Clippy's larger pass takes 6 min in the tests' folder, after their build |
| The Python wheel | 10 min | |
| The ARM build and its test under QEMU | 12 min | |
| 196 of the 554 end-to-end tests | 33 min | 10 s each. The largest, which kills a replacement of the TLS authority at each step, took 76 s |
| The 1,099 tests of the last lane | 12 min | The three largest are simulations, at 62, 55 and 51 s |

So the builds are about 100 CPU-minutes, and the Rust tests about 105 if the other end-to-end tests are like those measured. Each needs a little over three minutes of 32 cores.
No test that was measured is long enough to be the critical path by itself. That path is the build, and then the two lanes on real processes, which mostly wait: what counts there is how many run at once.

## What we chose

| Question | Options | Choice |
|---|---|---|
| The runner | Start Cargo's test programs side by side from a script, or nextest | Nextest. It has one queue across programs, filters, and each test's time. `cargo test` needs no tool, and stays |
| Clippy | After the build, for 57 s more on the critical path, or beside it in another folder, for 11 more CPU-minutes (21 s of 32 cores) | Beside it. The build's last crates leave cores idle anyway |
| Order | A graph of stages, or two phases | Two phases. Nearly every check needs the program, so a graph gains little, and it would run timed tests beside compilers |
| Marking a timed test | Rename each one, keep one list, or both | A prefix for new tests, and a list of modules for the 140 or so that were picked by their time limits. Renaming those would have changed the names that the guarantees cite |
| Networks at once | 10 on all cores | 8 timed ones on 8 cores, and 24 others on 12 |

Nextest gives each test a process, where the harness's semaphore and port counter would have guarded nothing. Turns are locks on files, one set for each set of cores.
Spare ports are held as [a network holds its own](local-clusters.md#ports).

## Tests that failed under that load

None of their limits was changed.

| Test | What happened | Cause |
|---|---|---|
| `a_certificate_lasts_its_time_though_the_operators_date_is_behind` | `credential renew` succeeded, with a certificate of the wrong life | Probably the product's: `catch_up` passes over a failed read of the chain, and so never learns that its date is behind. That is from reading the code |
| `killing_every_process_at_once_loses_no_receipted_payment` | A payment gave up after 25 s, unpaid and with no receipt | Probably that three restarts of every process took longer than that |
| `a_phone_that_knows_its_link_is_slow_sends_each_payment_once`, and the test after it | 5 calls were served for 3 | Not traced. Their clock stands still with their thread, so something that they use still reads the real one |
| `a_real_s3_server_gives_918_old_outcomes_while_a_replica_is_rebuilt` | A restarted replica was not ready in 180 s | It was still catching up, at about 40 blocks a second |

## Wrong guesses, and what is left

- We expected the simulations to be the long pole. All of them together are a few CPU-minutes.
- We took the links' tests for untimed, because of their clock. Those of slow links are in the timed lane since they failed.
- `nice` did not protect tests from builds in other terminals. Linux groups processes by terminal session first, if `kernel.sched_autogroup_enabled` is set. Lanes use affinity instead.
- In a profile of two end-to-end tests, 13% of the CPU went to AWS-LC gathering entropy from jitter. Turning that off changes the product's source of randomness, so it was left.
- `tests/known-issues` has a case that needs 16 cores. Its lane has that many only on a machine of 32.

## One network for each core

With two end-to-end tests on each core, a run on a slow virtual machine, with other work beside it, took 779 s for that lane. Six tests of the store took about 370 s each: they restore every backup, and a slow test has more of them.
An idle network still makes blocks, so crowding adds work. The lane now runs one test for each core, and starts those six first. That run failed six tests:

| Test | Cause |
|---|---|
| A payment gets its turn beside a device that claims | A real regression, [now removed](taking-turns.md#wrong-guesses) |
| Two approvers agree; the API charges a later period | Each expected one device to see another's commit at once, though a read may be 1.5 s old. They now wait for that, and the first also checks the paying device at once |
| Every number at an end of its range | The clock had leapt by block 3 of a new network, so its first payment expired. The first change of leader, [now mended](bugs/leap-4-a-new-networks-clock-jumps.md) |
| A spent note reaches the log only once | It was rejected twice. [The test was wrong](#the-count-of-rejections) |
| Every archive is deleted | A replica stayed at "catching up" for over 30 s while its height rose. It was [notary-5](bugs/notary-5-no-archive-has-the-tip.md) |

## Two lanes that end together

A clean run then took 918 s: 306 s of builds, and 610 s for the end-to-end lane on its 12 cores. Every other lane had ended 336 s into the tests.

| Stage | Sum of its tests' times | Cores before | Cores now | That sum for each core now |
|---|---|---|---|---|
| `end-to-end` | 7,198 s | 12 | 18 | 400 s |
| `timed` | 1,636 s | 8 | 8 | 205 s |
| `rest` | 1,335 s | 4 | The same 8, afterwards | 167 s |

The browser and S3 tests (208 s) likewise follow the independent check (171 s) on its four cores. Every stage of `tests/run` still runs one test for each core.
These sums predict about 710 s in all. **That is arithmetic, and no whole run was timed for this section.**

| Option | Result |
|---|---|
| Run short stages one after another on the same cores | Chosen. It needs no new mechanism |
| Let a test take any core that has become free | Not built. Waiting tests would count as running, and the sums show that fixed shares leave little idle |
| Build without incremental compilation | Chosen. Twelve end-to-end tests took 101 CPU-seconds against 114, side by side in one run. Its effect on the build's time was not measured |
| Set `MIMALLOC_ALLOW_THP=0`, since clearing pages was 7% of a profile | No gain: 103 CPU-seconds against 101 |

## The search for chance failures

Tests ran on 8 cores, more crowded than in CI, on a machine that other builds kept full.

| Tests | At once | Runs | Failed |
|---|---|---|---|
| The newest end-to-end tests and the timed ones | 11 | 333 | 0 |
| The untimed ones, without the store's searches | 13 | 491 | 0 |
| The timed ones twice, the searches, the browser and S3 | 13 | 222 | 4, for a wrong path in our copy of the test program |
| The untimed ones again, after notary-5 and leap-4 were mended | 18 | 506 | 0 |
| On 5df9f99c, all but the untimed `replicas::` | 12 to 16 | 1,903 | 0 |

The property tests draw new seeds on every run, and passed 51 runs. The independent check's short run passed once. It failed once on `GATEWAY_SERVES` (6.9 s), while other tests shared its cores and it took twice its usual time. That was not traced.

### The count of rejections

Two tests of `gateway_rules` required the audit to count exactly none and exactly one rejection. With 30 networks on 8 cores, 20 of their first 28 runs failed, and we printed every batch of those chains.
One failure was leap-4. In the others, no second claim of the spent note had reached the log. The extra rejections were of two kinds:

- The same batch was stored twice. A gateway offers its unconfirmed batches again when its stream stalls, by design. This was our guess.
- A payment of the set-up came in two different batches. We take that to be its client copying a slow call to the second gateway. We had not guessed this.

The tests now count each batch once, and the second leaves out its set-up and names the one claim that may be rejected. They passed 60 of 60 runs with 24 networks on 8 cores.

### Late outcomes across three blackouts

`killing_every_process_at_once_loses_no_receipted_payment` failed in a run of `cargo test` on 2 cores, with two `unresolved_payments`. We ran its workload 60 times.
The audit was clean in all 29 runs on a calmer machine. Of 31 runs on a starved one, five had a late outcome, and four left payments unpaid because the last restart took over 10 s.

The clearest case was 24 ms late. Its payment committed just before the first blackout, and its wallet learnt that only after the second. A wallet pauses up to 2 s between tries, and blocks had come for only 1.7 s in between.
The audit had also counted the first 0.8 s of each blackout against the wallet. It stops the time while faults hold every gateway, but a blackout's record listed no gateways.
It lists them now. The audit is thus as strict as its written rule, and up to 0.875 s for each blackout looser than what ran before. An independent review accepted that as the mend of a wrong audit.
A wallet that misses both gaps between the blackouts can still be late.

That run of `cargo test --workspace` on 2 cores was of 11e7f655, already built, on a machine whose other cores were full. It took 79 minutes, and its other 2,026 tests passed.

## Whole runs, and the manual followed

With the two lanes, `.ci/run` passed its first three runs, each in a clean clone on 32 idle hardware threads: 595 and 624 s on 9054a49a, and 592 s on 9dd548b3. The Debian packages and the crates' sources were already on the machine.
The prediction of 710 s had assumed 306 s of builds, and they took 210 s in the first run.

We installed 6a3cf8c6 twice, with `cargo install --path` from a clone and with `--git` from a local URL. With each program we followed the README's first payment, and the set-up page's steps for one machine and for several, on loopback addresses with a folder for the store.
Every step gave what the page says. An earlier pass had found four files of a replica's folder missing from the set-up page. Its steps for S3 and Kubernetes were not followed.

## Lint and the npm package in spare time

A cold run had grown to 1,381 s. The last one with stage times spent 402 s on builds, 618 s on tests and about 260 s on the known issues. Both lanes of tests ended within 20 s of each other, so the builds were the place to look.

| Change | What it takes out of the first phase |
|---|---|
| `check-arm --prepare` only builds | A test under QEMU that ran in both phases, and takes 198 s on two cores. It came last in a chain of packages, a toolchain and a build |
| Clippy runs at idle priority, until the tests end | 17 CPU-minutes when last measured, or over 30 s of 32 cores |
| So does the npm package's build, which only the last phase needs | Two builds of the wallet and a pass of Clippy, with a link that uses one core |

What is left is the tests' build, which took 218 s beside a release build when the source was smaller, the wheel and the ARM library. We expect 250 to 290 s. **That is an estimate, and no whole run was timed for this section.**

The idle work stays on the 18 cores of the untimed end-to-end tests, which use about 9 CPU-seconds in each 15 s. The timed tests now follow the unit tests on their lane, so they begin about 350 s into the phase, when no compiler should run.

| Not chosen | Why |
|---|---|
| Four end-to-end tests on three cores | About 65 s by the sums, but it makes every race more likely |
| The known issues in the side lanes' idle time | Those have 660 core-seconds left, and the cases take about 2,800 s between them |
