# gorse: report on b479bb86, ee5730a0, f41a6cb8 and a4db137c (build 0774a283)

A model that had written none of the code tested the fixes to resumes and the operator's commands.

The clock read 00:59 at my first call, so I tested for about ten minutes, on three cores of a loaded machine.

## Finds (9177c209 has none of them)

| | Rank | What happens |
|---|---|---|
| gorse-1 | 1 | If the operator's folder names another store than the replicas do, `resume --force` skips their healthy store, and loses a payment that its backup holds. In a move that has just begun, the refusals' own advice leads there. With the notary up, an older copy of the folder is refused, with advice that is backwards |
| gorse-2 | 2 | While a former notary is unretired, 0.5.0 cannot read `data/recovery`. If all go back at once, the network asks for a resume |
| gorse-3 | 3 | After a rollback to before `adopt-store`, only `--give-up-backups` resumes |

Causes were read, and not confirmed by a patch.

## The upgrade under load

| | Plain (gorse-upgrade-under-load.log) | `--s3 --back --rate 50 --seconds 130` (gorse-upgrade-s3-back.log) |
|---|---|---|
| Calls of 0.5.0 wallets, and failures | 1,567, 0 | 1,842, 0 |
| Payments with memos, and received | 969, 969 | 1,121, 1,121 |
| Balances and unswept fees | 999,218 + 782 | 998,935 + 1,065 |
| Audit | 82,071 transactions, 0 violations | 13,215, 0 |
| Bench's taps, and unpaid | 45,263, 0% | 6,423, 0% |
| Wait: p50, p99, longest | 307, 3,531, 5,381 ms | 127, 480, 835 ms |
| Longest stall | 990 ms | 470 ms |

**The times measure nothing.** The bench says so of both runs: its generator was late in 104 and 5 seconds. My other networks shared its three cores, and CI was running.

## What held (1 run each)

- With each replica's own store: a restore of all, and a save with a restore of two, each with a resume.
- A move of the store, a move back to the retired place, `adopt-store`, and a full restart.
- Revoking a dispatcher and a gateway, replacing the ticket key, renewing from an older copy, a full restart, and a forced resume from that copy.
- A revocation under the new program, then back to 0.5.0, whose status, list and forced resume pass beside `revoked-KEY`.

## Not tried

Given-up old blocks, and so f41a6cb8. Wallets whose last block is only in the store. Revocations that are cut off. A rollback while only some replicas have moved. New keys for the store. Drills. Five replicas.

## Leads

- In 1 of 3 runs (2 on 0774a283, 1 on 9177c209), killing every node just after `adopt-store` had returned left the notary "empty", and nobody served for 60 s. It was on 0774a283. It may be the documented "is filling them".
- Read only: `hash_below` takes any proved block under a given-up hole if the chain tree lacks its hash. A peer with a lost chain's block might fill it wrongly.
- Read only: a store that is mounted at a different path on each host, by an edit of `node.toml` there, should meet gorse-1 too.
