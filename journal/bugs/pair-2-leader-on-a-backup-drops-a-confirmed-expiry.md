# pair-2: a server that leads on a backup drops a confirmed expiry (open)

**Found by** a stricter run of the random test of two files, as a remainder of [pair-1](pair-1-old-file-drops-a-confirmed-expiry-or-misses-a-closing.md). It was then shown on real processes.

**How it showed.** A pair confirmed a later expiry, and both servers were killed at once. One started on a backup and led past the first expiry, and the other returned with its whole file. Paired again, they called the request `expired`, and then `paid` when its customer paid the link. If the kill came 3 s later, the request read `open`.

**Cause.** A leader takes a later expiry for an expired request only if the sender's file says that its partner had it. That is saved once a second, after the answer.

**Fix.** None was tried, for lack of time. Saving it before a later expiry is confirmed would cost one write for each such repeat, and none for a new request.

**Test.** The known issue's case. The save can come before the kill, as it did in the first two tries, so the case tries three times and otherwise gives no verdict.
