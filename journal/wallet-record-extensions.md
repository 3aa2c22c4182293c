# A claimed note in its claim's record

## The problem

A note that is sealed wrongly can be claimed from its receipt, and the account's other devices must learn what it was. 675d7b9a spelt it in hex in voided keys, from the
I/O shell, in up to five more transactions. A note that opened the account could not have its marks first, so a device could read between them and miss it (record-7).

## Where a new field can go

A reader of 675d7b9a authenticates the whole record and parses all of it, and any unknown kind locks it out. It passes over two things: outputs that the record does not list, and voids of keys that it has no order for.

| Considered | Why not |
|---|---|
| An unlisted output of 0, whose 512 sealed bytes hold the fields | This was the plan until the kernel was read: a note must hold at least 1, and old provers enforce that |
| Paying the note on to the account itself, sealed rightly | Even old devices would see it. But a note that some device *can* read, as one to a lost rotation's address, would be booked twice |
| Leaving out the serial, or cutting the memo | The longest memo and a return address are 216 bytes by themselves, and devices would disagree |
| The rest of a long note in a second transaction | That is the gap that was to be closed |

So the record has one typed `Extension`, which its codec frames as voids of keys behind a Unicode noncharacter. Nothing above the codec sees those keys. Every part has the mark: without it, a
short last part such as `7` would void a real key on an old device. The reader checks the note against the intent's nullifier, since an old device may void those keys again after a loss of blocks.

A claim has room for 155 bytes: a memo of 100 bytes, or a return address and a memo of 24. The longest note needs 311. Only an output adds room, so the claim of a longer one also pays the account 1,
which gives 313. That shows in the history, and it is the price of always taking one transaction. The extension also holds the note's block and dates, so a reader needs no call for it.

## What a device of 675d7b9a sees

Its balance is right and it goes on paying. It does not list that payment, which it did from marks, until it is updated and restored.

## What no design removes

The payee of a wrongly sealed note needs the payer's receipt. The ledger knows no account's sealing key, so a kernel could check only that a note is sealed to a key which its payer
names, and the witnesses of 675d7b9a name none.

## Checked with the released program

A till of 675d7b9a and a device of this release shared one account. The new device claimed two wrongly sealed notes, the first of which opened the account and had the longest memo, a return address
and a reclaim. The till claimed a third, and then paid. Both showed the same balance. The new device printed all three notes, and the till printed its own and the 1 that the account had paid itself.
