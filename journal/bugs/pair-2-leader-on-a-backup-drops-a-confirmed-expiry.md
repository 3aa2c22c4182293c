# pair-2: a server that leads on a backup drops a confirmed expiry

**Found by** a stricter run of the random test of two files, as a remainder of [pair-1](pair-1-old-file-drops-a-confirmed-expiry-or-misses-a-closing.md). It was then shown on real processes.

**How it showed.** A pair confirmed a later expiry, and both servers were killed at once. One started on a backup and led past the first expiry, and the other returned with its whole file. Paired again, they called the request `expired`, and then `paid` when its customer paid the link. If the kill came 3 s later, the request read `open`.

**Cause.** A leader takes a later expiry for an expired request only if the sender's file says that its partner had it. That is saved once a second, after the answer.

**Fix.** Both files save that they have had a later expiry before it is confirmed. The follower does so in the write that takes the request, and the leader in the write that ends the extension.
Each keeps that until the mark that it saves once a second has passed the request, so the list stays short.

A server that is killed in a second extension has moved the request past that mark too. So a sender now names the latest expiry that its partner is known to have had, and an old file takes the sender's form while that one holds.

| Considered | Why not |
|---|---|
| Saving the mark before the leader answers | It mends only the case above. If the leader's file is the one that is put back, the follower's mark counts, and forcing that takes a new call and two more writes |
| Raising the follower's mark in the write that takes a request | The mark covers every earlier row, and those may be the follower's own, which it has yet to send |

**Test.** `a_later_expiry_outlasts_a_kill_of_both_servers_and_either_leading_on_a_backup` read `expired` on the program before the fix. The first case read `open` in each of its three tries.
`a_later_expiry_stands_from_the_moment_that_it_is_confirmed` runs the random test with extensions as a server makes them, and with the mark seldom saved. Over 400 more seeds passed.

**Cost.** No write or call more. A server that leads on a backup can still say `expired` before its partner is back, as [any separate device](caveat-5-two-tills-give-opposite-answers-about-one-request.md) may.
