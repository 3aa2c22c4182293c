# Sealing blocks and attesting them

Two choices on the way from an ordered batch to a receipt. Both were settled by argument and then tested. The
alternatives were not built, so they have no figures.

## When the leader may seal

A transaction lives 60 blocks, and a slow phone is promised that they last 15 s. So seals must never be closer
than 250 ms, across stalls and changes of leader. They should not be further apart either, since the interval is
in every payment's wait.

| Rule | What is wrong with it |
|---|---|
| A fixed tick | After a stall it catches up with a burst of seals, and transactions expire early |
| An interval after the time in the last seal | A new leader would compare its clock with another machine's |
| An interval after the last seal committed | Safe, but each block is longer by a commit: two syncs and a round trip |
| **An interval after its own last proposal; for a new leader, after it saw the last seal committed** | Chosen |

A seal is seen committed later than it was proposed, so the new leader errs on the safe side and reads only its
own monotonic clock. Only a change of leader pays for that. No seal is proposed while another is uncommitted, so
a leader that is cut off cannot pile them up to commit together.

`Sealer` has no clock of its own. Its test runs 10,000 seals on three clocks with different origins, with stalls of
up to 9 s and a new leader after 30% of them. The async timer wakes a millisecond or two late, which under this
rule is never made up, so a thread sleeps the last 5 ms itself.

## How a block gets its proof

A receipt needs a majority's signatures on a header, and the header exists only after the block is applied.

| Option | Cost |
|---|---|
| Put the signatures in the Raft log | A second commit in every payment's wait |
| Followers push theirs to the leader, which hands out the proof | A second hop for followers. Each crash or election needs a rule for sending again |
| **Each replica asks every other, from its own first unproved block** | Chosen: 6 streams with three replicas and 20 with five, of four small messages a second |

Asking needs no recovery code. A replica that replays a block signs it again and asks again, and a peer that has
moved on answers with the whole proof from its archive. Attestation does not involve the leader at all, so a block
whose seal has committed gets its receipts during an election. Every replica also hears of a header that differs
from its own, and so can stop itself when it is outvoted.

The ledger does not wait for signatures: it may run 16 blocks ahead of the published tip. Gateways get a block
before the archive does, because the synced log already holds it.

Five replicas cost little here. In `races.toml` at 15,000 transactions/s (fbe595a, a quiet 32-core machine, three
seeds) the ordinary p99 was 830-838 ms with three and 842-844 ms with five.

## What we got wrong

We took a block that had just been attested as proof of being in touch. After a pause it is not:
see [freshness.md](freshness.md).
