# A fresh test of the wallet's command line, payouts, HTTP API and Python binding

Commit tested: 5a1d0032. Real processes, with timer proofs. A gateway that hides things was a TLS proxy before a real one.

| Fixes or promises | What was tried | Result |
|---|---|---|
| wallet-4 | Killed `pay`, `claim`, `balance` and `reclaim` inside a write, then removed, cut or changed the journal in about 510 ways, and compared balance, statement, history and `watch` with the undamaged file's | Held: each was refused or right. One refusal gave SQLite's "UNIQUE constraint failed" and did not name damage |
| wallet-4 | Damaged the journal of a killed `request` beside a running `serve`, 9 times | Held |
| wallet-4, file-1 | The same faults in a file of 71001ba, which this build then opened | basket-5: a revocable payment can vanish |
| clerk-4 | Python loaded with `waits_for_first_call` and cancelled a payment, a list's member or a payout's row, 24 times, half on files of 71001ba | Held: every cancel won |
| python-1 | Compared nine kinds of record with each other, `None` and other values, and gave amounts of wrong types | Held |
| record-6 | A till's only gateway hid a note that a tablet claimed, and then denied it. One of two gateways hid one from `serve` | Held: `watch` and `incoming` skipped nothing |
| W21, requests | One of two gateways hid a request's payment from `serve` | basket-1: `expired`, then `paid` |
| W21, the statement | One of two gateways hid two notes that a tablet claimed together | basket-2: a reader books one twice |
| changes-2 | A gateway left transactions out, refused four kinds of read, or said a malformed "never" | basket-3: `balance` hangs on the first. Nothing false was believed |
| peak-4 | Removed three of five replicas and published, beside 324 runs of `receipt verify --live` with the first `client.json`, and 104 payments from this build and 71001ba | Held. The race is rare and may not have occurred |
| Paying once, final answers | In three runs, one with device proofs, about 12,500 payments, new tries, cancels, reclaims, request payments and refunds on shared keys, from two servers and a command line, under kills, silent links and paused provers | Held, and all devices printed one statement |
| Paying once | Seven batches of 2,600 in opposite orders on two servers, with cancels and kills. One began as 71001ba, and was upgraded midway | Held |
| Payouts | 198 payouts that were killed or held up, about half begun by 71001ba, then edited, reordered, renamed, cancelled and run on two devices | Held: no row was paid twice, and no cancelled row under its payout's name |
| Payouts | `--check` and `balance` after a cut-off payout's give-up time | Held: nothing was paid late |
| Payouts | A memo with U+001F | basket-6 |
| `pay_many` | 96 rounds of lists, some overlapping, on two devices, with cancels, `release`, short funds and held-up proofs | Held |
| Repeats, in Python | `pay_request` with one key and two links | basket-4: both are paid |
| "Accepted" | After `--no-wait`, ran one of eleven other commands, killed it if it waited, and left | Held: all 12 payments arrived |
| Rotations | Payer and shop rotated with a payment held up and a row cancelled, on files of this build, 71001ba and 447d41e. Restored devices then repeated the keys, the request, the payout and a refund | Held. A paid request under the shop's new address gives `key_reused`, where `repeat` would be clearer |
| Webhooks, refunds, losses | Three losses of blocks under payments, reclaims and refunds from two devices, with a failing receiver and a till that was killed often. A second run began with a till of 71001ba | Held: the receiver's book matched a restored wallet's, no refund passed its payment, and no expired request was paid |

Not tried: peak-4 with replicas of 71001ba or with `replicas add`, Kotlin and Swift, the binding of 71001ba, passphrases, https webhooks, slow links, wrong dates, and damage to the `-lock` file.
