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
| A spent note reaches the log only once | It was rejected twice. **Not traced.** A guess: a batch was offered again after a late answer |
| Every archive is deleted | A replica stayed at "catching up" for over 30 s while its height rose. It was [notary-5](bugs/notary-5-no-archive-has-the-tip.md) |
