# One flow control

## The problem

With the leader's disk held to 1 MiB/s, release 0.1.0 gave no receipt for 40 s, though two healthy followers could
have committed everything. Between a gateway and the log stood four limits of the replica's own: a line of 256 MiB
and 5 s, 8,192 unchecked entries, a window of bytes without a block proof, and the log's backlog of 128 MiB. The last
two counted what the *leader's* ledger had taken, and a replica applies only what its own disk holds. Closes had a
reserve beyond them. So the leader refused batches, went on closing empty blocks, and 60 of those expired everything.

## Options

| Option | Why not |
|---|---|
| Keep the limits, and count the majority's progress in each | Still four, each with its own refusal, and refused batches cross the link again |
| One window of bytes, returned as blocks are proved | Room comes back a block at a time, so one block takes it all and the next is empty. That cost 11 to 26% of the rate ([ledger-admission.md](ledger-admission.md)) |
| A credit for each block, of a fixed size | Fits one machine. The same table shows waits of 16 to 60 s on a slow one |
| **A credit for each block that follows the time to a proof, and at most three blocks without one** | Chosen |

Only the last was built. The two halves do different jobs. Holding back closes bounds the work under way at once,
and means that a stall uses up no transaction's 60 blocks. The share then brings the blocks back to their interval.

The aim is three
intervals and 50 ms from close to proof: a little more than the three blocks allow, so that the slowest stage
always has the next block waiting.

## Figures

The real `Sequencer` against a model ledger of fixed speed, with three gateways that together offer three times that
speed for 120 s (`tests/rules/credits.rs`). The old rule's row is from its own model, at twice the speed. Each cell
is the share of the time that the ledger worked, and the longest wait for a proof. The new row's wait is from the close,
in the second minute; the old one's is from a block's first entry, which adds up to 0.25 s.

| Rule | 1 MB/s | 10 MB/s | 50 MB/s | 200 MB/s | 300 MB/s |
|---|---|---|---|---|---|
| Release 0.1.0 | 97%, 4.5 s | 97%, 4.5 s | 97%, 3.2 s | 100%, 0.9 s | 100%, 0.7 s |
| Credits | 99.9%, 0.6 s | 99.9%, 0.44 s | 99.9%, 0.43 s | 99.8%, 0.43 s | 99.7%, 0.43 s |

What no longer waits at the leader waits at the gateway, which can refuse a wallet before proving for it.

## What we got wrong

At first the share moved only after a block in which some stream had used up its credit, so that a hiccup would not
shrink it. Then we held all three real disks to 1 MiB/s at 17,000 transactions a second. Nobody handed over, which is right,
but only four blocks came in 19 s: three more had been filled to the old share before the first full one was proved.
Now any late block shrinks the share to what that block showed, and an early one restores it and tops up the open block's credit at once.
In the model, blocks are prompt again 7.5 s after such a drop, and after a stall of 3 s no gateway waits for credit beyond 0.14 s.

A new stream also got a full share. A gateway whose batches are not stored tries another replica and sends them again,
so in a stall each reconnection would have added 2 MiB of copies to the log: the loop of
[batch-collapse.md](batch-collapse.md) again. We found it by reading the gateway's time-outs, not in a run. A stream that opens
while closes wait now starts with no credit.

## What went

`Line`, the queue of unchecked entries, the old `Admission`, the log's backlog limit with its reservations and its
reserve for small entries, and the 1 ms poll for room.
