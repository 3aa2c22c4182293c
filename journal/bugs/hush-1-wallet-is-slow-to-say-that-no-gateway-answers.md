# hush-1: a wallet is slow to say that no gateway can be reached

**Found by** CI. `the_give_up_time_runs_while_a_command_waits_for_the_file_or_catches_up` kills both gateways, and waits for the command's "trying again". That line once took over 30 s, and the command ended as `unknown`.

**Cause.** A call was refused only once no gateway had a copy of it. [A phone in a silence](../silence-as-overload.md) spaces its dials, so one gateway's copy was still waiting for its dial when the other got a new copy. No answer was wrong.

**Fix.** Three rules, each of which the test in virtual time needs.

1. A call ends once every gateway has failed it, and none has been heard in between. The last clause spares a subscription that outlives a rolling restart.
2. A dial that never connected is refunded, since no gateway worked for it.
3. A copy goes first to the gateways that have not failed this call.

Seconds until the refusal, as the median and the longest of 200 seeds. Datagrams vanish, and dials are refused.

| Rules | Refused after | 2 gateways | 3 | 6 |
|---|---|---|---|---|
| A dial that is refused within 100 ms ends the pause (the first try) | 0.1 s | Over 120 | Over 120 | Over 120 |
| That, and 1 | 0.1 s | 3.2; 9.4 | 36; 111 | Over 120 |
| 2 | 0.1 s | 2.6; 3.0 | 3.0; 3.5 | 4.6; 5.1 |
| 2 | 0.1 to 1.1 s | 9.6; over 120 | 15; over 120 | Over 120 |
| 1 and 2 | 0.1 to 1.1 s | 2.7; 3.7 | 5.4; 53 | 65; over 120 |
| **All three** | 0.1 to 1.1 s | **2.7; 3.7** | **3.7; 5.3** | **6.4; 9.5** |

We had expected the first rule to be enough. The price of the second is that a phone whose every dial is refused makes under two a second, as the wallet's own pauses allow.

In the same run of CI `a_later_snapshot_wins_although_it_reaches_no_rolled_back_replica_as_it_starts` failed once: the resume refused, since no disk had blocks 28 to 50. That is not traced here.
