# Tests that the fix of record-2 changed

A model that did not write the change reviewed them: every edit to the gateway machine's tests and to the simulation from 04ffbbc to 7d8b7ece.
[The review before](changed-tests-2.md) ends at c42f4bd.

Since [that fix](bugs/record-2-accepted-too-late.md), a job is promised only if its wait, a quarter more and 2 s fit in its time. Tests that needed a promise on less were given a pool that understates its wait.

| Test | What had changed | Verdict | Now |
|---|---|---|---|
| Four in `setbacks.rs` | The pool quoted 2 s for waits of 10 to 28 s | **Lost a case.** To expect `accepted` for a wait of 10 s on 5 s of patience, or 25 and 28 s on 30, was the bug itself. But the same job on a true quote was no longer run | Each runs on both quotes, with its first waits, patience and results. On the true one it must hear `is_queued` |
| The other two in `setbacks.rs` | They got that quote too | **As strict**, as 2 s is their true wait | As first written |
| `a_child_outlasts_a_parent_that_ended_here…` | 4 s of patience for 3, and a quote of 1 s for all three jobs | **Looser.** The children were left alone for a second less | 3 s again. Only the parent is underquoted, since no child of a parent that is known to be too late may be accepted |
| `a_copy_goes_when_its_nonce_is_decided_or_its_patience_ends` | 4 s of patience for 2, and a quote of 1 s | **As strict.** No job with 2 s is promised on any quote, so it would have no copy. The copy must still go within 300 ms of the end | Unchanged |
| `a_standby_keeps_a_job_that_it_has_called_accepted_itself` | Nothing | **It had stopped testing anything.** Its job was no longer promised, so the standby had nothing to take up or put back | The job is underquoted, and the test checks that it was taken up |
| The simulation's oracle | An `accepted` that arrives after its block is not counted as owed | **The old one was wrong, and this is stricter.** Only a commit clears that count, so a payment that had committed stayed in it as lost. The answer must now also carry a tip from before the block, and such payments no longer help to reach the 30 that must be owed | Unchanged |
| The storm | Up to 48 seeds to reach every rare event, for 12 | **Looser.** An event could become four times rarer unnoticed | As first written. Seeds 0 to 11 reach all 21 events |
| `a_gateway_of_71001ba_is_told_to_drop_claims…` | It expects one more message | **As strict.** A promised claim now holds its nonce, and the list is still exact | Unchanged |
| `a_hold_ends_when_its_job_is_lost_with_two_gateways` | No longer expected to fail | **Stricter** | Unchanged |

The other edits add tests or assertions, or follow a changed signature. The tests' gateways now call the roster, as real ones do.

## The storm's rarest event

Any change to a message deals every seed anew. Of seeds 0 to 47, five reach "blocks that promise a longer interval", and of the first twelve only seed 5 does.
So about one such change in four will fail this test with no fault in the product. Each other event is reached by at least 16 of the 48.
The cure is a storm that starves the pool more often, or a scenario for that event, and not more seeds.
