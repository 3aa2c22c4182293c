# hush-1: a wallet is slow to say that no gateway can be reached (in part)

**Found by** CI. `the_give_up_time_runs_while_a_command_waits_for_the_file_or_catches_up` kills both gateways, and waits for the command's "trying again". That line once took over 30 s, and the command ended as `unknown`.

**Cause, by reading.** A call is refused only once no gateway has a copy of it. [A phone in a silence](../silence-as-overload.md) spaces its dials, so one gateway's copy was still waiting for its dial when the other got a new copy. No answer was wrong.

**Fix.** A dial that is refused at once ends the pause between dials.

| 16 runs at once | Under 14 s | Over 24 s |
|---|---|---|
| Before | 8 | 6, of which 2 failed |
| After | 13 | 2, which were stopped then |

**What is left.** The two copies can still overlap, so that test can still fail. The next thing to try is to end a call once every gateway has failed it. The test was not changed.

In the same run `a_later_snapshot_wins_although_it_reaches_no_rolled_back_replica_as_it_starts` failed once: the resume refused, since no disk had blocks 28 to 50. That is not traced.
