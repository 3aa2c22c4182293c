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

## What no design removes

After a *second* loss, new money to an address that was lost in it shows only at the next `restore`. To see it without the phrase, a restored device must hold every label that
a lost rotation could have drawn, and none that the next will draw. If both losses go back to one backup, only the date in `restored_ms` tells the two apart. So the labels
would have to depend on dates, and there is then no bounded search that is sure to find them. The money is safe, and the address is not used again.

Searches are rationed to 16 notes at once and one every 10 s, or junk notes would each cost a till thousands of key agreements. A flood can therefore hide a
first payment to a lost address. Its payer's receipt still claims it.

## What a device of 675d7b9a sees

Any rotation shuts it out, as before. It cannot be restored afterwards either, and says `locked_out` until it is updated. Keeping the record under a numbered key would let it restore,
and it would then miss every note to the new address in silence, while the thief read the records. A rotation that it makes itself is followed as before.
