# Tests that changed after 72cfdfea

A model that wrote none of the changes read each against what it replaced, up to 10c127de. [The review before](changed-tests-3.md) ends at 72cfdfea.

| Test | What had changed | Verdict | Now |
|---|---|---|---|
| `a_leader_that_is_frozen_nine_tenths…` | It [freezes whichever replica leads](bugs/tests-4-an-election-outruns-the-hand-over.md) | **Looser.** An election's winner that is slow may yield the lead "to catch up first", which the test took for its hand-over. With the hand-over for slowness taken out, it passed in 1 run of 10. Waiting for a leader could also add 30 s to its minute | It counts only a hand-over for slowness, and waits for no leader. With that hand-over taken out it failed in 10 runs of 10 |
| The benchmark's generator | It has [more threads](bugs/bench-1-generator-is-late-after-an-outage.md) in runs with faults | **As strict** on the cluster. Taps, seed, limits and what counts as late are the same. Each thread draws its own reads and has its own connections, so reads come at the same rate but at other moments, and calls in smaller batches. Runs with no fault are as they were | Unchanged |
| `long_chains_are_promised_no_more…` (surge-8) | No longer expected to fail | **Stricter.** Its body and its pool are untouched. Each new test of promises also has a floor on their number | Unchanged |
| `a_stolen_node_that_answers…` | The thief lies in the status's new field | **As strict.** Its lie now blames another prover's folder | Unchanged |
| `the_pools_old_key_is_not_ended_while_an_unlisted…` | A shared function joins the prover, and the status has a new field | **As strict.** It waits for the dispatcher's welcome, not for any message. It demands the same refusal, and the same success once the prover has left | Unchanged |
| `an_old_key_is_not_ended_after_a_first_step…` | It also replaces the TLS authority | **Stricter** | Unchanged |
| clerk-5's case, and its relay | The size of a piece is a parameter | **As strict**: 8 kB a second in pieces of 64 KiB, 600 notes and 130 s | Unchanged |
| bolt-1's case | Added, and deleted as fixed | `a_note_is_taken_from_its_marks…` demands that no block is read, where the case allowed 25 s | Unchanged |
| The liars' front | It repeats a listing that the real gateway failed | **As strict.** That failure was never a fault that a test ordered, and every ordered lie and refusal is as it was | Unchanged |
| The two tests of an unreadable sector | They share their set-up | **As strict**: the same payments, sector and checks | Unchanged |
| `a_copy_that_is_cut_back…` | `cut_back` takes an end, not a height | **As strict**: the same five cuts | Unchanged |
| `the_mark_of_a_row_that_an_earlier_release…` | Five cases for two | **Stricter** | Unchanged |
| The disks' model | Its disks name the chain before a cut-off resume, as real ones do | **As strict.** No step, seed or check changed | Unchanged |
| `the_operators_earlier_date_replaces…` | A header that is ahead of the operator's note now stands | **Reversed on purpose**, as the old answer was [ferry-2](bugs/ferry-2-one-wrong-date-of-the-operator-is-kept.md). What it gave up is now an expected failure | Unchanged |
| The known issues' `Device` | It can run another program | **As strict.** The default is the same program, with the same time-out | Unchanged |
| `.ci/run` | The known issues run beside four other checks | **As strict.** `wait` passes their failure on, and both sides reserve their ports. They ignore SIGINT there, and none sends it | Unchanged |

The other edits move code into a shared function, add assertions, or follow a changed signature.

## Races in the new tests

We read each new test since 5a1d0032. We ran 37 new or changed end-to-end tests three to five times, eight or ten at once on 8 cores of a busy machine, and once more, four at once on 2 cores. The last new one, `no_order_passes_over_most_replicas…`, passed 10 runs on 8 cores. We did not run the Python cases or `.ci/run`.

- **`a_resume_takes_no_charter_from_a_drills_gateway` failed once, and the product was wrong.** A build had replaced the program's file, and [the replicas could not start again](bugs/tests-6-replica-ends-once-its-program-is-replaced.md). That is mended. It passed 48 more runs that met no build.
- **The limping leader's test needs some CPU.** The replica must catch up while it is still frozen, as it always had to. With 24 networks on 8 cores and a load near 400, it did not in 1 run of 60, and in 1 of 30 before this review's change.
  We left that demand as it is. It passed 30 runs of 30 with ten at once on 4 cores, and 12 of 12 with four networks at once on 2.

The model that reviewed also wrote the mend of the limping leader's test and the fix of tests-6. The model that led the fixes read both, and found that mend stricter. A tester then [tried tests-6](fresh-tests/named-replicas-and-statements.md).

## After 10c127de

- finale-2's fix split `a_stolen_node_is_replaced…`, and its replica's case is now expected to fail. [Another model found the rest as strict](fresh-tests/replicas-that-answer.md#the-commits-change-to-blindrs). latch-1's two cases with the program of 447d41e went with that fix.
- operator-15's expected failure and return-1's test each moved their steps into a function that a second test shares, and return-1's is no longer expected to fail. Nobody else has read those.
