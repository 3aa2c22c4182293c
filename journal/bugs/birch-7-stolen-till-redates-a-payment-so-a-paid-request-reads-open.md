# birch-7: a stolen till gave a payment another date, so a paid request read `open`

**Found by** a model that tested the clients and connectors, with hand-made witnesses.

**How it showed.** The till claimed a timely payment as if from a receipt, and dated it an hour later. The owner's device called it late, and a restored one did not. 0.5.0 has it too.

**Cause.** A reader checked the claimed note against its nullifier, took its height and dates on the annex's word, and saved them over what the mailbox had shown.

**Fix.** A note that the wallet holds is left alone. For any other that a ruled account's annex tells of, the wallet asks for the note's path before it goes past the claim, and takes the dates from that block.

**Other options.** Only keeping what the mailbox has shown is not enough. A wallet reads the account before the mailbox, and a thief's friend can seal a late payment so that no mailbox ever shows it. Asking afterwards would need a saved list of undated notes, and every reader of the file would have to know of it.

**What is left.** If the network says twice that it lacks the note's block, the annex's dates count, with the height, the date and the clock no later than the claim's. To wait would let a thief stop every device with a note from a block that was given up. The device then also takes the annex's word for the earlier notes in the same question.

**Test.** `every_device_believes_exactly_the_true_annexes` and the two tests of a claimed note, in [members/annexes.rs](../../crates/wallet/machine/tests/machine/members/annexes.rs).

**Cost.** One round trip for each 64 such notes, on a ruled account's other devices. A sync waits for the object store if the note's block is only there, and since [heron-1](heron-1-receipt-claim-stops-other-devices-payments-while-the-store-is-down.md) a payment does not.

**The open part, on real processes.** A hand-made claim dated a timely payment an hour later, and a resume then gave up the payment's block. The owner's device called the request `open`. With the same lie and no hole it read `paid`.

**A second fix, of a part.** The date was the one field that was not held to the claim's block. It is now, so a payment that was claimed before its request expired reads `paid`, whatever the annex says. `a_claimed_note_whose_block_is_gone_is_dated_no_later_than_its_claim` tests that.

**Why the rest has no right answer.** The known issue's thief now claims only after the expiry. Take a timely payment with a lying till, and a late one with an honest till. Once the payment's block is gone, the two leave the same annex and differ only in hashes that no device can open, so no reader can tell them apart. The blocks around the hole help only if the expiry is outside it.
A wallet could refuse to judge such a payment. That was not built: it needs a new status in every interface, and would take the right answer away from each account whose till is honest.
