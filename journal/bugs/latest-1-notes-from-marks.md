# latest-1 and latest-2: a note that is read from its marks is listed twice, or only after `watch`

**Found by** a model that tested the latest fixes to wallets, on real processes. Both came with the fix of [record-7](record-7-wrongly-sealed-note.md).

| Bug | How it showed | Cause | Fix | Test, which was seen to fail without it |
|---|---|---|---|---|
| latest-1 | A loss of blocks took the claim of a wrongly sealed note, and one device claimed it again. Another listed it as both `lost` and `claimed` | A lost claim was made good only if the file had the note when it read the new claim. From marks, the note comes afterwards | A note that arrives after its claim makes it good too | `a_wrongly_sealed_note_that_is_claimed_again_is_listed_once_on_another_device` |
| latest-2 | On another device `history` lacked the payment and `refund` refused it. Its line of the statement changed after `watch` | Only `incoming` looked for marks | Each sync does | `another_device_lists_and_refunds_a_wrongly_sealed_note_without_watching` |

**Ruled out.** Failing a sync when no gateway shows the note: the balance is right without it. So such a sync leaves the note for the next one, and the statement's line lacks its memo, address and id until then.

**Cost.** One more query of the file for each sync and each note. The first sync after such a claim fetches the note's path, and at first also [its block](bolt-1-sync-waits-for-a-marked-notes-block.md).
