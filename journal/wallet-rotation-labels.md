# Rotations with random labels

## The problem

A rotation's sealing and record keys came from the seed and the generation's number. A device whose rotation was cut off or lost therefore held the
next rotation's keys, and read on after it was shut out (wallet-3). Skipping numbers after a loss helped once, and hid money after two lost rotations (wallet-10).
Wholly random keys would lose what is paid to a lost rotation's address, since nothing in the chain names them.

## The design

The keys come from the seed and a random label out of 4,096, which is few enough to try them all. A reader with the phrase finds a committed rotation's
label by trying each on its record, and a lost one's by trying each on a note that it cannot open.

Labels alone would have been a step back: a device that is restored after a loss no longer has the seed when the lost address is paid, and the old spare key covered
that case. So there are two sets of labels, one for a chain that was never restored and one for after. Once `restored_ms` is set no rotation draws from the first set, and a
device may keep its root. It then sees payments to any number of rotations from the first loss, and its thief learns nothing of the next rotation.

| Considered | Why not |
|---|---|
| 65,536 labels | Every unreadable note would cost 16 times as much, and anyone can send those. With 4,096, a thief who holds one unused label reads on one time in 4,096, and cannot try again |
| The label at the start of the record's nonce | Trying 8,192 keys on a record takes only hashes and AES, once for each rotation. A label in the nonce would save that, and need its bits hidden |
| Sealing secrets that differ by a multiple of one point, so that a search only adds points | Two such secrets give away all the others |
| The date as the label, with a tree of keys from which a device keeps all before `restored_ms` | It also covers a second loss. But a wrong date puts the address outside the range that is searched, and the money is then lost for good |

## A second loss

With two sets of labels, new money to an address that a *second* loss took showed only at the next `restore`. We first wrote that no design removes this. A restored device must hold every label that
a lost rotation could have drawn, and none that the next will draw. If both losses go back to one backup, only the date in `restored_ms` seemed to tell the two apart, and no bounded search is sure to find a date.

That overlooked the [leaps](leaps.md), which were built at the same time. A resume leaps past every leap that the notary knows, so their count is a small number that rises with each loss.
On a restored chain each count now has its own set of labels, called an epoch, and a restored device keeps the roots of all earlier ones. The count is taken from the intent's deadline,
so a rotation can commit only while its epoch is open. One that is built again after a leap draws again.

| | Two sets | An epoch for each leap |
|---|---|---|
| Losses after which a restored device sees a lost address | The first | Any |
| Labels that it tries on an unreadable note, after one resume | 4,096 | 12,288, and 8,192 more for each further resume |
| The same after a resume with no notary, which leaps 64 times | 4,096 | 266,240 |
| Labels that a restore tries on a rotation's record | 8,192 | 8,192 |

A chain that was never restored searches nothing, as before. The test is `after_each_loss_a_restored_wallet_sees_payments_to_the_lost_address_and_none_to_the_next`.
If a second resume has neither the notary nor a folder that knows the first, both leap to the same count. Nothing but a date then tells the chains apart, and the first argument holds.

Searches are rationed to 64 at once and one every 10 s, each for one note and epoch, or junk notes would each cost a till thousands of key agreements. A flood can therefore hide a
first payment to a lost address. Its payer's receipt still claims it.

## What a device of 675d7b9a sees

Any rotation shuts it out, as before. It cannot be restored afterwards either, and says `locked_out` until it is updated. Keeping the record under a numbered key would let it restore,
and it would then miss every note to the new address in silence, while the thief read the records. A rotation that it makes itself is followed as before.

No design lets it restore and also shuts out a thief. Its `restore` derives 255 generations from the seed and a number, and keeps all of them up to the one that it finds.
So a rotation that it can follow must draw a number, and a higher one than any before. Drawing among the next `k` leaves a thief one chance in `k`, and the account about 510 / `k` rotations:
one in 16 with 30 rotations, where labels give one in 4,096 with 255. A spare key for each number that a lost rotation could have drawn would cut those to a third.
We kept the labels. The old program refuses in the open and loses nothing, the account's owner has already updated one device, and the changelog has the upgrade step.
