# Finding an old transaction, and what a read may cost

## The problem

A version 1 transaction lay within 60 blocks of a reference that it named. A version 2 intent names no block, and its
resubmission must still get the first receipt. A wallet being restored also wants its whole history in a few calls. The
search for an account's previous block was blind, and gave up after 120 blocks.

## Options

These were compared by arithmetic. We built only the last.

| Option | Cost of one old receipt | Bytes for a transaction |
|---|---|---|
| A link to the account's previous block | One block for each later transaction: a million for a busy merchant | 5 |
| Links that skip back by powers of two | 20 blocks, but making one needs old blocks or 20 more heights for each account | 10 |
| An index of every account and nonce | One search | 16, written again at each merge, and kept locally for good |
| **Links, and an index of every 32nd nonce** | One search and at most 32 blocks | 5, and at most 0.5 |

The judge has the previous height in hand, so a link costs no look-up. The landmarks are rows of the mailbox index, with
a bit set that no position has. They needed no new file, and are rebuilt from the blocks like the rest of it.

A peer's links cannot be checked against a header. We check each when it is followed: the block must hold the nonce
just before. A wrong one can cost an answer, but cannot turn a receipt into "never".

## Costly reads

172 KB of history calls, abandoned at once, made another user's `balance` take 35 s. All reads shared one queue,
and the replica did the work for callers who had left.

A queue for each caller is not possible here, since a gateway's connection carries all of its callers. Resumable
reads in time slices would have made every answer a state machine. Instead a read states its cost before each step.
It runs first with a budget of 512 KiB, and if that runs out it is thrown away and queued for the slow threads. That
wastes at most the small budget. The costs are estimates in bytes, not clock readings, so a page ends at the same place
on every run.

A test sends 900 reads of a history of 1,000 transactions, and then three cheap reads on the same connection. They are
answered before a quarter of the flood is, and over half of the flood is dropped when it is cancelled. What remains: a costly
read still waits behind other costly reads about many different accounts. Only the gateway can share those out among callers.

## Both releases side by side

Version 1 blocks keep their old bytes in the index, the mailbox runs and the manifest. We ran the released program beside the new
one on the network in `tests/release-1`, once and by hand. A wiped new replica took a checkpoint and every block from two old ones, a
wiped old one did the same from two new ones, and the old program opened a folder that the new one had built. The audit was clean.

## Damage, and errors that are not damage

An unreadable sector and "too many open files" have the same `ErrorKind` in Rust, and we compared kinds. So a
replica that ran out of descriptors deleted sound mailbox runs and forgot sound blocks. The test now uses the error's
number, which the wrapper that adds the path keeps. Old eras, mailbox runs and the audit's scratch files share
256 descriptors. A file that is deleted while a reader still needs it is opened first, and held.

## Old blocks over a bad link

A fetch of up to 16 MB was stored only if it ended well, so a link that broke sooner made no progress at all.
Blocks are now stored as they arrive, and a block that was cut resumes at its next entry, from any peer. Both tests
(250 kB/s, and the same with every connection cut after 150 kB) failed on the old code.
