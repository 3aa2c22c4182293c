# The wallet's rules for version 2

**Problem.** In version 1 all of a wallet's attempts took one nonce and died within 60 blocks, so "never"
was easy ([wallet-payments.md](wallet-payments.md)). Now attempts form chains, live until a deadline that
the wallet has guessed, and can be cancelled. [The rules](../docs/wallet-rules.md) were written and
searched before the machine was.

## What to remember of attempts that are at large

| Option | Verdict |
|---|---|
| The whole tree of attempts, with their keys, saved | Not built. It is exact, but a payout saves 100,000 keys again with each rebuild, and the tree needs a bound and pruning |
| Each attempt's witness, saved and sent again after a restart | Not built. It puts amounts and paths on disk for one saved proof. A rival takes the first one's place in the queue anyway |
| For each order the highest nonce, the latest deadline and the last attempt's serial; on disk one nonce and one deadline for all | Chosen. It is 16 bytes of the file |

The chosen bound errs only one way. When another device's transaction kills a chain, a stopped order
still counts as at large, and the wallet may send one needless cancel. It cannot tell that
transaction from its own parent attempt of before a crash, whose child lives on.

## The model

`tests/rules` is a depth-first search over 64-bit fingerprints, with no library: the search is 15 lines.
The gateway keeps every attempt, commits any at any legal moment, and may say "never" of any.

| Search | Attempts | States |
|---|---|---|
| A chain of two keys, cancels, a crash | 3 | 193,072 |
| Two devices with one key, a rotation, a cancel, a crash | 3 | 160,303 |
| Clocks that are wrong, and change in two crashes | 3 | 213,992 |
| A note that its sender reclaims, with wrong clocks | 3 | 260,483 |
| Two devices whose account proofs come late | 2 | 1,307,626 |
| Chain, devices, cancel, rotation, reclaim, crash and clocks at once (ignored by default, 75 s) | 2 | 17,258,577 |

None breaks a promise, and each of 14 planted breaks does. The last search with 3 attempts was stopped
unfinished after 17 minutes and 2.3 GB. Our first version kept whole states, let every answer come late,
and ran out of 12 GB. The model has no amounts and no lost blocks, and it is not the machine.

So we also planted 12 breaks in the real machine, one at a time. Its tests caught 11. The one that they
missed, a failure on a proof from before the cancel, now has a test. The 40 random runs caught 7 by themselves.

## What the random runs found

The model found no fault in the rules. The random runs of the real machine found three in the code. None paid twice.
After the fixes, 4,000 runs pass, and 3,000 more with a restore in the middle.

| Fault | Fix |
|---|---|
| A queued claim made way for an order that was being paced, and was built and dropped without end | It is not built again before the order is |
| A device's proof that was refused as "pool full" left its attempt with no call and no timer (1 run in 1,600) | It goes to the pool, and an assertion holds every attempt to having one or the other |
| An order that lacked money asked for one header without pause while another check was waiting | Once for each order |

A fourth failure was the test's own: its gateway ordered an attempt whose note was in a lost block, which no prover would take.

## Deadlines on a clock that may be wrong

Release dcd3bff paid after an 8-hour suspend, and after a fast clock was corrected. A deadline on the chain
clock does not cure that alone. "Too early a guess, so build again" and "the device slept, so give up"
look the same to the wallet: a header far past the deadline.

| Option | Verdict |
|---|---|
| Never move a deadline once a header has vouched for it | In an outage the only header is old, so a tap late in it would lose its patience. Kept only across restarts |
| Tell sleep from an outage by the number of blocks | Not built. It adds a rule for a case that a clock which counts sleep removes |
| Read a header before every payment | A second round trip, which is what version 2 removes |
| Trust the device's clock within one run, and after a restart only a saved chain deadline | Chosen |

An order that never saw a header has no such deadline. Nothing can date it later: a clock that was fast
only during the tap leaves no trace. So it is not sent again unless its user repeats it.

A reclaim moment cannot be mended by a second attempt, so a reclaimable payment reads a header first.
