# Rebuilding a replica

## The problem

A wiped replica must be within 10 blocks of the tip in 45 s, at the peak, however long the chain is. Blocks are kept for
good, and a day at 15,000 transactions/s is over a billion of them.

## Options

Only the last was built. The others grow with the chain's age, which the target rules out.

| Option | The time to rejoin grows with |
|---|---|
| Replay from genesis | Every transaction ever made |
| Copy a peer's whole folder, then join | Every block ever made |
| **Take a checkpoint and the log after it, serve, and fetch old blocks behind that** | The state, and the log since the checkpoint |

What it costs is a third kind of answer. A replica with gaps must say "not here yet" and never "none", or a wallet could
take a committed payment for a failed one. Old blocks are fetched newest first, since those are the ones that wallets ask for,
from a follower if there is one. Each is checked against its block proof and its child. After each write the fetcher
rests for as long as the write took, which leaves half of the disk's time to new blocks.

## Checkpoints

A checkpoint is written on its own thread from an unchanging view, so commits never wait for it. If the last one is still
being written, the next is put off and not queued. It is made only at an attested block and carries that block's proof, so the
receiver checks the roots against a majority and need not trust the sender.

One is due after 240 blocks or 8 million transactions. Blocks alone would leave 24 million transactions to replay at
400,000 a second. Transactions alone would let a quiet network go without one for days.

## A damaged checkpoint

The simple repair is to wipe oneself and rejoin. That is safe for one replica, and fatal if all of them meet the same
damage: they would all forget, and start a new chain. So a replica sets its log aside only once it has seen the others
make blocks without it (783f899). Otherwise it waits for an operator, with its log intact.

## Figures

From its start until it was within 10 blocks, sampled once a second, in the runs of [fault-runs.md](fault-runs.md): 3 million
accounts at 15,300 transactions/s.

| Case | Valid runs | Invalid runs |
|---|---|---|
| Wiped, 57 s into the chain | 4.5 s | 5.5 s |
| Wiped, 190 s into the chain | 10-11 s | 13-17 s |
| Restored to a disk 160 s old | 11-13 s | 13-16 s |
| Killed, and down for 10 s | 2-5 s | 2-5 s |

We did not time a wipe later than 190 s. That the time stops growing with the chain follows from the design, and not from these
figures. It does grow with the state: the checkpoint holds every spent note, so a replica of an old network has far more to
copy before it can serve.
