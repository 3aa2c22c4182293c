# The caveats that excused a wrong result

We reread every warning in the README and the docs, and asked of each whether it excuses a wrong result, lost data or a leak under the defaults.

## A gateway could hide a note for good

A page of a mailbox proves its notes, but not that it has them all, and the wallet's cursor never went back. The promises assume honest gateways only
until they are revoked, and this harm outlived the revocation.

| Option | Why not |
|---|---|
| A root over the mailboxes in the header | The only real proof, but a new header is a flag day, and a third tree for each block |
| Read again when a charter drops a gateway | It helps only if the operator finds out, and nothing shows them |
| Ask one other gateway | Calls are hedged, so the wallet does not know who gave the first page |
| Ask all gateways | The cost grows with the network |
| Two gateways send the whole mailbox again (76b8d54) | Its bytes travel three times. Reading 200 notes took 192 to 260 KB, and the test that compares a slow link with a good one failed |
| **Two gateways list its positions** (chosen) | `sync` and `claim` take one more round trip. The same read takes 90 to 96 KB, and a replica reads only its index |

We first shipped the whole pages because they needed no new call, and had not counted their bytes. `GetNotePositions` is that call. A wallet fetches only the
positions at which it holds no note. A server of 447d41e refuses it as unknown, and the check then waits for the upgrade.

The file keeps how far each gateway has listed, and a stretch is done once two have. So a liar moves only its own mark. Payments are untouched, a
phone that only listens makes no call, and a caller waits four round trips at most. Nothing is unsealed twice. The first draft let one check run at a time,
which a liar could have drawn out for ever; a new one now replaces the last.

### With a gateway that really lies

The first test only moved the file's cursor. The tests now put a server with a true certificate in front of a real gateway, and it leaves notes out. That found two faults.

**`watch`, webhooks and the statement could stop for good, with no liar at all.** They wait at a claimed note that the file lacks until both mailboxes are read past it. A network that began at version 2 has no old
mailbox, so that cursor stayed 0. One wrongly sealed note, claimed from its receipt, then silenced every other device and every restored one. 447d41e does the same. The old test had that note last, where stopping and passing look alike.
We noticed only because a new test passed after 60 s, when we expected it to fail. The cursor is now marked as finished.

**That stop had been hiding the second.** One gateway hides a note, another device claims it, and `watch` passes its cursor before the next minute's check: it printed 5 where 700 was due.

| Option | Why not |
|---|---|
| Wait at such a note until two gateways have listed it | A till stops while one of two gateways is down, and for good on a network of one |
| Fetch the note by its position | The same gateway may answer, and no proof covers the sealed bytes |
| **Check at once, before a page passes such a note** (chosen) | It waits 2 s and four round trips at most, so a wallet that reaches only the liar still skips it |

A page that passes no such note costs one more query of the file and no call. Until the check, a statement shows the hidden note's amount with no id or memo.
If two gateways hide a note, both marks pass it, and only a restore finds it.

## 64 false rivals pushed out the owner's attempt

It took no answer back, but a steady flood could repeat it, and an evicted rival was never charged as junk. That is a lock on an account.

| Option | Why not |
|---|---|
| More places, or a random victim | A larger flood wins again, and each arrival walks the rivals |
| Never evict a job under check | The flood then keeps the owner out at the door |
| Evict the connection with the worst record | The record is forgiven in 5 ms, and connections are free |
| Sign every call | 98 bytes and a signature's check for every payment |
| **A pass, after the first refusal** (chosen) | A flood still costs one retry, and wallets of 447d41e have none |

A gateway knows no owner key, but the account's id is a hash of the first one, which every device keeps. The pass signs under a name of its own, so it is no
signature of the intent. Each counts against the sender's allowance of junk, since it is checked on the gateway's own thread. A thief who was shut out by a rotation can still make one.

## Failures that the ledger did not know of

We had left those of 447d41e local, because voiding seemed to mean turning "failed" back into "unknown". It does not: the file goes on answering "failed"
while the machine voids the key behind it, in the spare room of a payment if there is one. Only a new try waits for the void.

The same gap had a second source. A restore that loses blocks loses their voids, and the file still counted them as made. Both are now one query, run on opening and after a loss.
Until that wallet has been online once, another device can still pay the key. Nothing else holds the fact.

## Siblings

| Tried | It gave | Now |
|---|---|---|
| A customer's memo with two ids, and then its refund | The refund carried the first id, so 1 "paid" an invoice of 900 and the shop's real payment was refused as a repeat | A refund carries no id |
| `receipt verify` as text, and Python's `verify_receipt` | Neither named the request, so one order's receipt passed for another of the same price | Both do |
| Two devices of one account that both prove for themselves | The quicker won every nonce while it had work (the simulation's seed 281) | After two lost races a device asks the pool |

We also saved payrolls, receipts, `client.json`, phrases and links in the forms that spreadsheets, editors and mail give them. None was misread, and each refusal named its cause.

## Left as assumptions

| Caveat | Why it stays |
|---|---|
| Provers see witnesses, who pays whom is public, and a stolen key makes money until it is revoked | The design's stand-in proof and its public accounts |
| A payer who seals a note wrongly must hand over the receipt | Only the payer ever had the note, and it is the payer who goes unacknowledged |
| A thief reads what is sent to an old address | The address is the old key |
| Datagrams have no forward secrecy | A first packet cannot have it. They hold no amount |
| A passphrase leaves the history readable | Reading with no passphrase is a documented use. The file is private to its owner |
| A webhook may come twice, and a receipt can be shown twice | No sender can know that its message was taken |
| Strangers can slow a gateway | It costs time and no answer |
| If every replica restarts while most dates are ahead, reclaim windows end early | No replica can tell that from a real outage, through which deadlines must run. `watch` prints only what cannot be taken back |
| A rollback of most replicas' whole folders, with their stores, records no loss | Nothing is left that knows of the later blocks but the wallets, which do notice. A shared store is such a witness |
| Only the device that claims a wrongly sealed note can print it | The note is in no record. Other devices' statements show its amount |
