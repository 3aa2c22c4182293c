# caveat-18: a wrongly sealed payment commits, and its payee sees nothing (open)

**Found by** a model that tested the manual's limits and warnings. It is [record-7](record-7-wrongly-sealed-note.md) again, reached with an unchanged wallet.

**How it showed.** A link had the shop's account and another sealing key. The payment committed, the shop had nothing and read `expired`, and with the payer's receipt it read `paid`.

**Cause.** Nothing ties an address's sealing key to its account.

**Why nothing mends it while today's addresses can be paid.** An account's id is a hash of its first owner key, and its sealing key is drawn apart from that. An account that has never had money has left nothing in the ledger.
So to the payer, the prover and the ledger, its id with a wrong key looks exactly as its id with the right one does. They must take the right one, or no new account could be paid. The note's secret is then sealed to a key that the payee lacks, and the id is no key to seal a second copy to.

| Way | Why not |
|---|---|
| Addresses or links that carry the owner's signature of the key, beside the old form | Whoever writes a wrong link writes it in the old form |
| The same, with the old form refused by wallets and the kernel | It would work. But every address that was handed out ends, and no wallet of 0.5.0 can pay anybody. An heir has no first owner key to sign with |
| Call no request `expired` while the mailbox has an unreadable note | Anyone could keep all of a shop's requests open, for 1 each |

Whoever can change a link's key can as well change its account, and keep the money. Here the receipt still brings it to the payee. That did not seem worth every address, and nothing was built.

**What could still be done.** The change from `expired` to `paid` is apart from that. A payment that is claimed from its receipt could be judged by the date of that claim, which every device reads, and so be `late`.
It must not change the verdicts that earlier claims have had, so the claim's record needs a new mark for it.

That was designed, and not built. The mark has room: an empty last part of the record's extension, which 0.5.0 passes over. But it would be only the claiming device's word.
A stolen till could hold back the claim of a payment that was sealed rightly and in time, and mark it, so that every device called it late. To refuse that, a device must know that the note cannot be opened, and only the note's whole block shows it ([grocer-2](grocer-2-statement-waits-for-a-block.md)).
And a note to a lost rotation's address opens on some devices and not on others. So it would trade `expired` turning into `paid`, with the money in hand, for devices that disagree. There was no time to find a way round that.

**Test.** `test_a_wrongly_sealed_note_is_refused_or_reaches_its_payee` is expected to fail. It replaces one that asserted the bug.
