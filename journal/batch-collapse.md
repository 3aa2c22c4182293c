# An overload that outlived its cause

## The problem

In the independent check on 4-core machines, one of three replicas was down or cut off while another had a disk of 100 operations a
second, so commits took seconds. That ended after 20 s. For the next 90 s, with a healthy majority, the chain made 1.3 blocks a second
instead of 4, and 79,000 taps went unpaid. The chain showed why:

| For each 10 s | Blocks | Log entries | Accepted transactions |
|---|---|---|---|
| Before | 40 | 5,300 | 174,000 |
| About 5 s after the fault's end | 14 | 126,272 | 133,000 |
| About 75 s after | 11 | 185,533 | 77,000 |

A gateway lets a caller go after 3.25 s, and the wallet sends the transaction again. The gateway asks a replica whether it is
still undecided, and then ordered it *in a batch of its own*. We had written that path for the odd replay. Once commits took
over 3.25 s, every transaction took it. Each then cost a signature, a call and a log entry, which kept commits over 3.25 s.
Nothing limited the batches under way either, so a gateway retried all of them at once, grew to 5.9 GB and logged up to 11,000 warnings a second.

## Options

| Option | Result |
|---|---|
| Hold callers for longer | Moves the threshold, and keeps the loop |
| Limit the batches under way at the door, before verifying | Callers would wait unanswered, and their copies would each take a place |
| **Gather again after verifying, with at most 128 batches under way** | Chosen. Resends share batches with the rest, and the slower the leader, the larger the batches |

A transaction that is still queued or with the leader is no longer queued again, and one that has expired meanwhile is dropped.
The ledger had rejected 1.6 million transactions as repeats or stale, and 220,000 expired statements. Both gatherings are one piece of code.

## What it costs

Nothing that we could measure. `tally bench-ledger --seconds 12 --rate 560000`, alternating: 537,352 and 508,970 a second
with the change, and 513,040 and 501,759 without.

## We could not make it happen on one machine

We paused majorities, and starved the replicas with busy loops in three strengths. The old program always recovered within
seconds of the fault's end, probably because its cores were faster and its links free. In the one pair of starved runs that we made with both
programs, the new one did *worse while starved* (0.75% of taps unpaid, against none), and recovered as fast. We did not find out why. One guess is
that small batches keep more threads runnable, and so win more of a contested core. So the evidence for the change is the
replay of the same faults on separate machines ([independent-check.md](independent-check.md)): at most 550 entries a second, full pace
within 10 s, and 452 taps unpaid in the whole run instead of 80,272. The gathering has unit tests, and the resend's path has none of its own.

Those runs also showed a second weakness, which we left. Each job for the pool begins with a look-up at a replica. When replicas
have almost no CPU, those are refused, and phones' retries reach 100,000 a second while the pool idles. It ended with the fault each time.
