# Sharing provers and jobs among active dispatchers

## The problem

Every dispatcher is active, copies of a job must meet at one, and a prover has one stream. The same
code must serve one prover behind two dispatchers and 1,000 behind two, and must leave a frozen
dispatcher within about half a second.

## Options

| Option | Verdict |
|---|---|
| Hash the account over the dispatchers | Not built. With one prover, half of the accounts reach a dispatcher that has none |
| Each prover offers its slots to every dispatcher | Not built. Two dispatchers fill one free slot, so either jobs wait unseen at the prover or every job needs a second round trip |
| Dispatchers pass jobs or provers to each other | Not built. It adds a kind of link, and a failure for each |
| Rendezvous hashing weighted by each dispatcher's slots, and a home dispatcher from the prover's name | Built |

Weights make an uneven split harmless, so the homes need no coordination. The price is that two
gateways with different weights disagree on a few accounts: under 0.1% when they differ by one prover in
500 (a unit test). A disagreement costs one extra proof, and only if that job also has a copy.

The other price is two queues instead of one. At 24 slots it is a few percent of jobs waiting for a
slot; at 4,000 it cannot be seen.

## Failing over

Keep-alive pings on the connection take 1.5 s to notice silence, which is most of the 2 s that a pause
may stall payments. So gateways ping on the stream every 100 ms and dispatchers send idle provers a
heartbeat. Both count silence in their own timer ticks and not by the clock, so that a process that was
itself stalled does not blame its peer. A prover joins the next dispatcher before it leaves the last, so
a false alarm loses nothing.

`pool_load`, 15,000 jobs/s for 12 s, 1,000 provers of 4 timer slots, one run each, on a 32-core machine
that was also compiling (load average 15 to 26). The wait is from the scheduled time to a checked proof.

| Fault | p50 | p99 | p99.9 | worst | Refused | Extra proofs |
|---|---|---|---|---|---|---|
| None (8 s) | 205 ms | 214 ms | 230 ms | 243 ms | 0 | 0 |
| 1% of provers killed every second | 205 ms | 219 ms | 312 ms | 412 ms | 0 | 0 |
| A dispatcher killed for 5 s | 205 ms | 269 ms | 440 ms | 480 ms | 0 | 85 |
| A dispatcher frozen for 5 s, first version | 206 ms | 725 ms | 981 ms | 1,101 ms | **50** | 2 |
| The same, after the fix below | 205 ms | 677 ms | 938 ms | 1,047 ms | 0 | 0 |

## What we got wrong: an outage looked like poison

The first version gave a job up when three provers had been lost while holding it. The frozen run
refused 50 honest jobs that way (85 in an earlier run). On waking, the dispatcher had 500 closed
connections that it noticed one by one, and a job could be handed to three of them in a row within
milliseconds. A rack losing power would do the same. None of our unit tests killed many provers at once.

We considered excusing a loss when other provers died at the same time, but two poison witnesses would
then excuse each other and take the whole pool. Instead the last attempt waits for a prover that has
answered a job handed out after the previous failure, or 3.5 s in a quiet pool, by when keep-alives have
removed the dead. A buffered answer does not count as a sign of life, which is why it is the job's start
that must be recent.

Reading that code again showed the opposite hole. With a single prover, each death sent the job away
with a ticket and forgot its attempts, so one witness could kill that prover for ever. Strikes now
outlive the job. Both cases are tests (commit 121c4e6).

## CPU for each job

| Process | 15,000/s, 32 threads | 15,000/s, 4 threads | 30,000/s, 32 threads | 30,000/s, 8 threads |
|---|---|---|---|---|
| Prover host | 217 µs | 170 µs | 182 µs | 170 µs |
| Both dispatchers (twice the one measured) | 122 µs | 101 µs | 93 µs | 91 µs |
| p99 wait | 220 ms | 232 ms | 344 ms | 255 ms |

Opening the witness, checking the owner's signature and signing are the largest items in the host's
profile; the kernel's waking of idle threads comes next, so a host runs at most 8. The dispatcher
verifies proofs in batches gathered over 2 ms, and refills the slot before the check, so that the
gathering costs no capacity.
