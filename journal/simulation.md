# The simulation

**Problem.** Real processes reach few orders of events, and never the same one twice. The rare ones lose
money: a reply that arrives after a wallet has been restored, a replica that answers from an old disk.

`tally-sim` runs the product's own state machines in one thread, in virtual time, with every choice
drawn from a seed. Raft is a model there (one log, and a tail that a new leader may cut), because
`tally-consensus` simulates the real one by itself ([rejoin-gate.md](rejoin-gate.md)). The price is that
no simulation covers the two together, nor the async shells: only the end-to-end tests and `tally bench`
do. [deliberate-breaks.md](deliberate-breaks.md) shows what that leaves unseen. The rest of this page is
about version 1's simulation; [simulating-the-machines.md](simulating-the-machines.md) has version 2's.

## The deadline, and a change that weakened it

At first everything had to settle within 90 s of the healing. Some seeds failed, and 08f7a53 answered by
changing the test: it added to the deadline the most time that any phone had spent proving transactions
that committed. A test that is changed until it passes needs a second look, so we asked two questions.

**Was the old test wrong? Yes.** Under it 17 of seeds 0 to 399 fail (16 were counted at the time). In all
17, the issuer proves on its own phone, at 3.1 to 6.0 s a proof, and no other device has an open order.
A statement holds one public change of the supply, so each mint is a transaction. The issuer's queue
at the healing came to 18 to 36 transactions, or 82 to 161 s of proving alone, and it was working through
them when the time ran out. Nothing was stuck.

We considered changing the system instead. Summing queued mints into one would save proofs, but the
chain would no longer show each mint's amount, which is what makes the supply auditable.

**Was the new test as strict? No.** Any phone earned more time by doing more work, needless work
included, and its allowance covered everyone. To measure that, we made the wallet put each payment in a
transaction of its own, which is a real loss of progress:

| Deadline | Sound system: seeds that fail | One payment a transaction: of seeds 0 to 39 |
|---|---|---|
| 90 s (58a8eb3) | 17 of 400 | 4 fail |
| 90 s plus useful proving (08f7a53) | not run again | **0 fail** |
| 90 s plus the issuer's queue at the healing (b535e4c) | 0 of 2,700 | the same 4 fail |

So 08f7a53 hid no fault that the system had, but would have hidden one that it could get. The allowance
is now worked out at the healing, from the issuer's open orders alone, and only if it never uses the
pool. Every other account's orders, and every replica, keep the plain 90 s.

## Replay

Seed 34 fails with that same broken wallet. Three runs of `--seed 34 --trace` each printed the same
42,744 lines, byte for byte. Sealing draws on the system's randomness, so transaction ids do differ between
runs: no trace line shows one, and the simulated gateway sorts what it takes from a hash table.
`a_seed_replays_exactly` guards this.

## The long run

`tally-sim --count 2700 --threads 6` (run a hundred seeds at a time), a release build of b535e4c: **no seed failed**,
so it found nothing to fix. It took 45 minutes on a machine shared with builds. Much of that is waiting for
the disk, as the ledger and the archive write and sync real files. The slowest seed settled 238 s after
the healing, within its issuer's allowance.

| It went through | Times |
|---|---|
| Transactions committed | 229,327 |
| Orders committed, and failed (overdrafts and short patience, by design) | 280,942 and 230,489 |
| Rejections: stale account, note spent, expired, revoked prover | 48,761, 5,356, 2,563, 667 |
| Crashes, partitions, pauses, blackouts | 72,703, 28,740, 20,288, 1,858 |
| Leaders deposed | 17,102 |
| Replicas rolled back, and wiped | 3,158 and 3,052 |
| Wallets rolled back, and restored from their phrase | 3,727 and 3,736 |

Later changes to the wallet and the dispatcher have had only the 12 quick seeds. No seed rotates an
owner's key, damages a file or fills a disk.
