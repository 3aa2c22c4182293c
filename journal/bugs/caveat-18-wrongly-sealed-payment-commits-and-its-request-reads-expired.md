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

Whoever can change a link's key can as well change its account, and keep the money. Here the receipt still brings it to the payee. That did not seem worth every address.

**An attempt at the final answer, which was undone.** The change from `expired` or `withdrawn` to `paid` is apart from that. Commit aaf0057e went for it as follows. A note that no mailbox can bring takes the date and the chain clock of its claim's block, which every device reads.
So it is `late` exactly if some device could have called its request ended. Everything that judges a payment already goes by those two values, so no rule of a request or a pair changed.

- The claiming device needs no gateway's word for it. The receipt holds the note as the ledger has it, so the device sees whether it is in its mailbox and opens with its keys.
- The claim's extension gets a mark, so earlier claims keep their verdicts. The first of its parts is one character short, which 0.5.0 reads as any other. A real 0.5.0 printed such notes whole.
- A stolen till could mark a payment that was sealed rightly. So a device that holds the note ignores the mark, and a ruled account's other devices save a marked note only once their mailbox has passed its place without showing it.

| Considered | Why not |
|---|---|
| Marking any note that the mailbox has not shown | A gateway that hid a good note would make it late on one device, and timely on the rest |
| Writing the claim's date into the extension, with no mark | It is not known until the claim commits, and the request can expire meanwhile |
| A file that remembers having said `expired` | Devices that had not been asked would say `paid` |
| An empty last part as the mark | It was built. It takes 5 bytes, so a memo of 100 bytes made the claim pay the account 1, and the longest note needed a shorter key for that |
| Dating it so without a mark, under `Options.alone` | It was built. The account's other devices then gave the payment another date |
| Opening the copy that comes with a note's path | It does not show a wrong mailbox |

**Wrong guess.** We first thought that only the note's whole block could refute a false mark. The mailbox does it, as far as it can be trusted for any payment.

**What it would have cost.** A customer who paid a wrong link in time is `late` if the shop claims the receipt after the expiry, and the shop must settle that by hand. The `time_ms` of such a payment is its claim's.
A claim by 0.5.0, or with `Options.alone`, has no mark, and still turns the answer.
A device that reads the claim with 0.5.0 still says `paid`. So does one that can open the note after all, because it is to the address of a lost rotation that the claiming device had not found. Those two disagree with the rest for good.

**Why it was undone.** Its three tests passed, and devices of this release kept their answers. But before it, all devices ended with the same verdict, and the true one. With it, two tills could give opposite verdicts on one payment for good, which is a new wrong answer.
A model that tested it then showed two more on real processes. A pair's `paid` turned into `expired` for good (quince-3), and so did a timely payment whose claim was lost and made again (quince-4).
The payee still saw nothing, and the mark would have stayed in a released record's format.

**Test.** `test_a_wrongly_sealed_note_is_refused_or_reaches_its_payee` is expected to fail.
