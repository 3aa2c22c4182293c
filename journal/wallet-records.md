# Records, restores and rotation

**Problem.** The ledger holds only an account's commitment. A phrase must bring back the balance, the
history, the paid keys and the notes that can be reclaimed, and every byte that makes this possible is
stored for ever with each transaction.

**Records hold only what cannot be derived.** The new state's salt and each note's serial come from one secret
for each attempt, which comes from the record's random nonce. The owner key comes from the generation, and
the tags and any minted amount from the statement. A consumed note is its 8-byte position. One note in and
one out, with a 16-byte key, seal to 144 bytes. Amounts have a fixed width, so that the length shows none.
The nonce is random and not a counter, because two devices may seal different records on one state.

Each record names the block of the one before, so a restore walks back with no index of accounts in the
ledger. [catching-up.md](catching-up.md) has what that cost in round trips.

**Rotation.** A thief holds whatever the device held.

| Option | Verdict |
|---|---|
| The device stores the seed | The thief derives the next key too |
| A new random key | The phrase no longer restores the account |
| One secret for each generation, derived from a seed that no device stores (chosen) | Rotating asks for the phrase. A restore tries up to 256 generations on a record |

All generations share one mailbox tag, so old addresses keep working and there is one cursor. The thief
can read, but not spend, what is sent to an old address. A restore builds its file under another name,
because only a finished one knows its generation.

**The merchant's cursor** is the claiming transaction's nonce times 1,024, plus the note's index in it.
A note's position would have been simpler, but contested notes are claimed out of order, so resuming from
a position would skip them. A local counter would differ after a restore.

**What we got wrong** (fixed in 3fd559e):

- `watch --cursor 99999`, a cursor that the account never had, printed nothing and exited with 0. It is now refused.
- A `watch` on a device that a rotation had shut out passed over notes to the new address as unreadable,
  in silence. An unreadable note now makes it read the account, and it stops with the cause.

**Left as it is.** Nothing proves that a page of the mailbox is complete, so a gateway can hide a note until
a restore through an honest one. Before a rotation, a thief can also wreck the account with a key of their own.
