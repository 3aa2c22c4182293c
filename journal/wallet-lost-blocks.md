# A wallet after a restore that lost blocks

**Problem.** After a restore from a backup, release dcd3bff showed a balance of 800 where the ledger had
100, and a watcher skipped a new payment. It took a lower nonce in an account proof for its own, and its
mailbox cursor pointed past the new notes.

## What to do about a loss

| Option | Verdict |
|---|---|
| Find the fork's height by bisection, and undo what came after | Not built. The machine holds no history, so the file would have to undo transactions, consumed notes and lost notes, each rightly |
| Forget everything and read it again, as a restore from the phrase does | Chosen. It is code that every restore already tests, and a history now takes a few calls. The file names what did not come back |

## How to notice one

`restored_ms` covers a restore that is announced. For one that is not, we wanted no extra call in a payment
or a notice.

- **A lower chain** made the old wallet ask for ever for a height that was gone. Heights and chain clocks rise
  together, so one header that is lower and later proves a fork. After two refusals as "behind", the wallet asks for the tip at any height.
- **The account** needs no mark: its proof shows a nonce, a commitment and a height.
- **The mailbox cursor** has a mark of its own. With one mark for "the last header seen", a payment's receipt from the
  new chain overwrote it, and the next sync passed with a stale cursor.

We first checked that mark only on a sync, a claim, a new subscription and after three lost
connections. But a subscription can stay open through a restore, and its next page then moves the mark
and skips a note. We found that by wrongly blaming it for a failed random run, and a test now shows it.

| Option | Cost |
|---|---|
| Check before every page | A replica read and a round trip for each notice |
| Check when the chain clock has run ahead of its blocks (chosen) | Nothing on a calm chain, and 4 bytes. One check after each outage or spell of long blocks |

The allowance is 2 s and a sixteenth of the time since the mark, for blocks that are a little late. That
could hide a restore of up to 4 minutes from a listener that had waited an hour, so two rules were added.
A subscription that has failed even once gets only the 2 s. And a gateway that stays up through a restore
ends its subscriptions when a block contradicts its tip. Checking at every failure would have cost a
replica read for each listener of a gateway that dies, all at once; this costs one at its next note.

One case is left: a wallet that was not listening, and reads its mailbox with a plain `claim_note` after
an unannounced restore that took under a sixteenth of the time since its last read.

**A watcher that never heard.** One that failed only twice across a restore subscribed again past the end of the new chain, and
was held with no answer and so no header. The end-to-end test hung in most runs on a busy machine. A failed subscription is now repeated
with no wait first, which costs a round trip after each failure.
