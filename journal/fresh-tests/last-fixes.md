# A fresh test of the newest fixes to wallets, gateways and the pool

A model that wrote none of the fixes read them, and tried to break them in ways that their own scripts do not.

Tested on the code of 72cfdfea. Real processes, with timer proofs.

| Fixes | What was tried | Result |
|---|---|---|
| file-1 | Opened files of 447d41e, 71001ba and 1c8e7297 that held requests, a payout and a failed order, compared history and balance, and repeated their keys | Held |
| file-1, wallet-4 | Killed the first opening of such files, and of a new one, at a chosen write or sync, or failed that call: 470 tries, of which 270 were cut short | Held |
| wallet-4, counter-1 | The same faults in 254 payouts beside a reader, and in 148 changes of passphrase. No sound file was refused, and the balances were exact | Held |
| record-7 | Claimed a wrongly sealed note beside devices of 447d41e, 71001ba and 1c8e7297, updated them, and refunded it from three devices | Held. 447d41e lists each mark as a rotation until it is updated, as it does any void |
| record-7 | Two devices claimed one receipt at once. Claims were killed at six moments, made around a rotation, and made after the payer took the note back | Held |
| record-7 | The note opened the account | Other devices sometimes missed it at first, as the README says |
| record-7, counter-3 | The network lost the claim, and it was made again while `serve` ran on another device | `serve` named the loss. latest-1: that device lists the note twice |
| record-7 | Ran `history`, the statement and `refund` on another device before `watch` | latest-2: they miss the note, and the statement changes afterwards |
| record-6 | With one of two gateways down, a till and a restored wallet read past another device's claim of a note that they had not seen | Held |
| record-11 | Paid, and claimed receipts that need several transactions, beside a till that claimed from three steady payers, on a quick link | Held: 0.5 s and 1.6 s at most |
| counter-3 | Locked `serve` out by a rotation, and looked at its CPU time and its exit | Held |
| counter-2 | Paid 19 kinds of amount and memo, with this build and three earlier ones | latest-3: `500,401k` is now refused |
| record-8 | Three strangers sent bad witnesses over ever new connections. Honest clients paid on kept and new connections, and while a stranger sent junk under their own intents | Held: none was refused, and none took over 0.4 s |
| record-8 | In that flood, a client sent one bad job before each payment | It was refused for up to about 5 s, where docs/gateway.md says 2 s |
| surge-6, surge-7 | Ran six earlier scripts on promised payments, with chains, restarts and raised patience | Held: no accepted payment expired |

Not tried: python-1 and clerk-4 (the Python binding), a gateway that hides a note for record-6, slow links and the two other parts of record-11, and a damaged journal.
