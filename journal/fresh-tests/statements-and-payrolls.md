# A fresh test of the wallet's last fixes

Commit tested: fc65cc33, with its Python binding. The rows that say so ran on a77e1c74.

| Fixes | What was tried | Result |
|---|---|---|
| basket-1 to basket-4, basket-6, bolt-1, counter-2 | Each find's own script. | Held |
| basket-1, basket-2 | Look-ups of expired requests beside steady payments, and the statement, with one gateway, with each of two killed, paused or cut off, and with two of three down. The slowest look-up took 2.3 s, on overloaded cores. | Held |
| basket-1 | Look-ups while one of two gateways was cut off from the replicas, also with a time-out of 3 s. | Held |
| basket-1, basket-2 | Twelve look-ups at once of a hidden payment, claimed by another device or not, and `history --csv` beside `serve`. | Held |
| basket-1, basket-2 | Expiry and the statement under `serve` across a loss of blocks, with one gateway and with two. | Held |
| basket-2 | A statement of 9,003 rows with two notes that the device cannot read: alone, with dates, beside `serve` and `watch`, and offline. | Held |
| basket-2 | A statement with such a note, and the passphrase on a pipe. | grocer-1 |
| basket-2, bolt-1 | A statement with such a note in a large block, at 4 kB/s. | grocer-2 |
| basket-3 | The only gateway, or both, left transactions out and then stopped doing so, for commands and for `serve`. | Held |
| basket-4 | One link paid under different keys by two devices at once, by three threads, in repeats, and beside 71001ba's command line. | Held |
| basket-4 | A key given after the link's own key had failed or been paid. | grocer-3 |
| counter-2, basket-6 | 44 payrolls checked by 71001ba, 5a1d0032 and this commit, with phone numbers, dates, signs, other separators and encodings. Each new refusal follows the documented rule, and no accepted total changed. | Held |
| wallet-11 | A real file of 447d41e that lacked a payment, with a passphrase, read before and after it was unlocked. | Held |
| wallet-11 | Ten sound files of 447d41e and 71001ba with a passphrase, and with mints, reclaims, payouts and a rotation, read before they were unlocked. | Held |
| phone-4 | A cancel that was unfinished at the update, which then won in one run and lost in another, and a second device that ran the changed payroll. | Held |
| phone-4 | A payout of 3,000 rows that 71001ba was withdrawing, finished with `--again`. Each row was paid once. | Held, but slow: see grocer-4 |
| phone-4, on a77e1c74 | A finished payout's cancelled row was moved, also after the account was emptied, and was repeated after another device had paid it. | Held |
| phone-4, on a77e1c74 | Reads after the update, while the provers were down or the account was frozen. | grocer-4 |

Not tried: basket-5 and what is left of clerk-2, which are known issues with no change of code. 71001ba's own Python binding, Kotlin and Swift. A statement whose note's block is only in a store that is down. A gateway that lists a long mailbox slowly.
