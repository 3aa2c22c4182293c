# keeper: clients and connectors, on 07ea9217

A model that had written none of the code tested wallets and shops.

Each takes `--control`, which passed. Causes were read, and not confirmed by a patch.

## Finds

| | Rank | What | In 0.5.0 |
|---|---|---|---|
| keeper-1 | 1 | `payout --again` behind an owed cancel commits long after its give-up time | Yes |
| keeper-2 | 1 | `pay-list` pays twice under `'NAME '`, or if the user follows its refusal's advice | The space, yes. The advice is new |
| keeper-3 | 1 | A POST that waits for one of `serve`'s 100,000 places commits after its give-up time | Yes |
| keeper-4 | 1 | After a loss of blocks, a returning partner closes an unpaid request, and the real payment is a "duplicate" | **No** |
| keeper-5 | 1 | A closed request stays paid after a lost claim and a reclaim | **No** |
| keeper-6 | 1 | `cancel` beside a silent server exits with 3, nothing is saved, and the wallet pays | Yes |
| keeper-8 | 1 | A later expiry is confirmed as a pair's link fails, and dropped; `expired` turns `paid` | **No** |
| keeper-9 | 2 | A capture over the balance cap stops a busy shop's payments | **No** |
| keeper-10 | 2 | A busy issuer cannot mint, and its payments wait | Yes |
| keeper-7 | 3 | `policy set` commits after its give-up time | Yes |

## What I ran, and what held

| Trial | Size | Result |
|---|---|---|
| A pair on ext4 disks, with books outside: sales, withdrawals, refunds, payments, cancels, lists, holds, mandates and webhooks. Kills, pauses, power loss, frozen disks, restores, no prover | 2 runs, 15,366 calls, 61 faults | No key paid twice or after a cancel, no late commit, no part of a list, no missed webhook, no changed verdict. Both servers agreed, and the money added up |
| The same with cut links, and power loss on both | 4,469 calls, 23 faults | keeper-8; one changed verdict (caveat-32); 404s for requests during cuts (a documented limit) |
| The same through a rolling upgrade of the pair from 0.5.0 | 2,676 calls | Clean |
| Power loss in or just after commands: keyed and keyless `pay`, `cancel`, `pay-list`, `payout`, `rotate`, `passphrase`, mandates, requests, `claim`, `close-period`. One file encrypted, one disk with `data=writeback` | 609 cuts | Each paid once, no file was damaged, and statements equalled a fresh restore's. Two lists were rightly refused when my script ran out of money |
| A pair through losses of blocks, with closings, kills and a failing webhook | 11 runs, 22 losses | Webhook books and statements equalled a restore's. Only keeper-4 and its 404s showed, which the last 6 runs passed over |
| Files that 0.5.0 had marked with pocket-1, pocket-4, and policy-11 with an ordinary key paid twice | 6 files | Each opened, had the right balance, and could pay. pocket-1's file shows the old `set_aside` for one more `balance` |
| 1,500 mandates; then collections, lists of 1,024, batches, releases and cancels at once, with the longest keys and memos; plain and ruled | 2 runs | Lists whole, batches in order, money right, longest call 10 s |
| Ten kinds of call on a busy shop, with and without caps and revocable sales | 5 runs | None took over 2.4 s |
| Python: `cancel` racing `release` | 100 | No cancel that answered `Unknown` was paid |

The power loss is ext4's shutdown without a flush. It tears no sector.

## Leads

Seen, with no script:

1. Once, a server whose disk had just been shut down answered "the wallet file is damaged: restore it from the recovery phrase". The file was sound after the remount. Following that advice loses its requests.
2. A request that was closed, and whose payment is then lost, gives 404, even if the partner still has it (see keeper-4).
3. `propose --again` on a failed key is no new try: with another amount it gave `key_reused`. wallet.md says that `--again` makes one.

Only read:

4. The binding's `close_period`, and a `serve` without `--webhook`, ignore the webhook's cursor beside the file. A later `serve --webhook` would skip the closed payments.
5. A payout's `give_more()` also follows withdrawn and voided rows.
6. A follower's wait for a leader, of up to 6 s, does not count towards the give-up time.
7. `mandate collect` and `charge` still check no name that differs only in capitals or spaces.
8. A stale `FILE.closing-...` draft is published by a repeat after a later closing has covered its period, so rows would be in two files.

Not tried: signers, `notices`, files marked by books-9 or trail-26, fees, and most of the Python binding.
