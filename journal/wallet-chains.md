# When a wallet starts another transaction

**Problem.** With one transaction at a time, an account moved 2,048 notes a second, a tap right after a
claim waited for it, and a merchant's note waited for the claim before its own. Chains remove the wait,
but each link costs 200 ms of a prover, where waiting had batched for free.

| Option | Verdict |
|---|---|
| A transaction for each tap or page | Not built. A wallet with 8 taps a second would put 480 jobs into a queue of 60 s |
| A fixed number under way | Not built. It is used up in the first second of a surge, and every later tap waits twice |
| Two at once, then one a block, and from six under way each gap twice the last (chosen) | The same 480 taps make at most 16 jobs, and a merchant still claims each block's notes at once. Both are tests |

A full transaction is never paced. A chain has at most 64, so 100,000 rows take 98 transactions in two rounds.

**A tap behind a claim.** In a calm pool the tap is the claim's child, and they commit in one block. The pool
serves claims last, though, so a child would inherit a claim's wait. Once the claim is "accepted", the
payment replaces it at its nonce. Replacing it always would waste a proof, and usually lose the race.

**Contested claims** no longer need turns. They go at the end of the chain. If one loses, what was built on
it is built again ahead of the next, so a sender who reclaims can delay a payment once.

**Paths.** An anchor may be any older header, so each mailbox page is claimed with its own paths, and claiming
100,000 notes fetches none twice. A payment never spends a round trip on notes that it does not need.

**Picking notes.** The old `pick` took the oldest, and went through every note on each poll. With 300,000
notes of 1 before a large one, a payment failed after 121 s. Notes are now indexed by amount and by what is
due. The payment reads on to the large note, and is one transaction.

**Time-outs.** The old 5 s for a read asked for a page again while it was still arriving. Only the link sees
bytes move, so the machine's own limit is now what 64 kbit/s needs for the largest answer.

## Cost

Wall time inside the machine alone, in a release build with 8 threads, against a ledger in memory. It is one
run on a machine with a load of 70 on 32 cores, so take it as an upper bound.

| What | Time | Calls |
|---|---|---|
| One payment, from order to checked receipt | 195 µs | 1 |
| Restoring 1,000 transactions | 78 ms | 3 |
| A payout of 100,000 rows | 2.5 s | 99 |
| Claiming them | 2.3 s | 197 |
| Reading 300,001 notes and paying from the last | 7.1 s | 296 |
| A payment while it holds 300,000 notes | 400 µs | 1 |

An idle wallet is 400 bytes, with nothing on the heap but a header that wallets can share.

On real processes, each a single run on that machine, at a load of 60 to 110:

| What | Result |
|---|---|
| `payout` of 100,000 rows, 2 timer provers of 64 slots | 5.1 s. In another run the wallet's own thread took 1.9 s of CPU |
| `claim` of them | 5.8 s, and likewise 1.3 s |
| `pay` of 1,000,000 from 300,000 notes of 1 and one of 5,000,000 | 14 s, most of it unsealing |
| `restore` of 1,000 transactions over a 200 ms link (debug build, three runs) | 0.96 s and 860 KB |
| 500 taps a second for 17 s on a pool for 320 proofs a second | 1.0005 submissions a tap, 0.04% of proofs wasted, none unpaid |
| `slow-phones.toml` | None of 2,026 taps unpaid |

Most of the CPU in the first three is X25519, on all cores. A page of the mailbox is asked for only once
the last has been unsealed. [wallet-pipeline.md](wallet-pipeline.md) later overlapped the two.
