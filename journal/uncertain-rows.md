# What old wallet files do not say

## The problem

Six known issues had one cause: a file of 71001ba lacks a fact, and the wallet picked an answer. Each earlier entry had weighed two answers, pay or cancelled, and found both wrong. There is a third, `uncertain`, which is true and leaves the choice to the user.
The tests are in [migrated.rs](../crates/cli/tests/end_to_end/wallets/migrated.rs). They copy a live account's rows into a file that 71001ba wrote, since the tests have no program of that release.

| Bug | What is missing | Answer |
|---|---|---|
| [phone-4](bugs/phone-4-other-device-pays-a-cancelled-row.md) | Which payment a voided key stood for | Every unpaid row of that payout is uncertain |
| [payer-1](bugs/payer-1-upgrade-cancels-withdrawn-rows.md) | Whether a row was withdrawn or cancelled | That row is uncertain |
| [clerk-2](bugs/clerk-2-row-that-gave-up-cannot-be-cancelled.md) | The row itself | `cancel` voids the bare key, which is phone-4's case |
| [grocer-3](bugs/grocer-3-pay-request-still-drops-the-key.md) | Which call a request's own key was used for | `Uncertain`, after catching up, so that every device says the same |
| [basket-5](bugs/basket-5-half-written-file-of-71001ba.md) | Whether a closed note was really taken | The ledger is asked |
| [record-7](bugs/record-7-wrongly-sealed-note.md) | A note that one device claimed from its receipt | It is printed as `unreadable` |

## Rows

Refusing every unpaid row had been weighed for phone-4 and left, because the only way on was `--again`, which pays the cancelled row too. `--include` removes that objection. It also mends clerk-2, where voiding a bare key had been unsafe only because a moved row was then paid.

payer-1's rows are still voided. Reading them as withdrawn would save the transactions, but if one was a real cancel, another device could then pay it.

The migration used to void a mark for each old cancel, and reads waited for that ([grocer-4](bugs/grocer-4-reads-wait-for-old-marks.md)). A void with no mark is now safe, so that step is deleted. A file that 675d7b9a has already migrated still makes the marks that it owes, and calls payer-1's rows cancelled.

## Closed notes

Opening them all again takes true answers back, as the last attempt found. The migration lists them instead, and each sync asks for the nullifiers of the newest 16. Only a proof that one is unspent, from a block no older than the wallet's own, opens it.
A sent note that is missing from the file altogether is not found this way, and needs `restore`.

## Unreadable notes

The device that claimed one could share it after its update, but its file does not say which notes came from receipts, and that device may be gone. No sharing is needed: the claim's record gives the balance after it, and so the amount, and a checked path gives the id and the block.
Two such notes in one claim show only their sum, so they stay out of `watch` and in the statement.

## Not mended

[merchant-12](bugs/merchant-12-colon-keys-starve-payout.md) and [grocer-2](bugs/grocer-2-statement-waits-for-a-block.md) are clear refusals, and this design does not pass them.
