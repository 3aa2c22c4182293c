# Money sent to a lost rotation's address was invisible

## Found by

A model that tested the wallet on real processes.

## How it showed

A restore lost a rotation. A wallet that was then restored from the phrase did not see 50 sent to that rotation's address, even after it had rotated to the same
address.

## Cause

A note that no key opened was passed over for good, and a restore tried only one generation beyond the chain's.

## Fix

**In part.** A rotation has the mailbox listed again, so it finds such notes. A restore tries eight generations beyond the chain's.

On a chain that has been restored, a device that is given the phrase also keeps the sealing key of the next generation, and no other key of it. Rotations there skip that
generation, so a thief gains nothing by it. A lost rotation's address then delivers at once.

**What is left:** a note that comes after the restore is unseen until the next `rotate` or `restore` if two rotations were lost, if the lost one had itself skipped, or if
the loss is not recorded. A file from before the rotation has no phrase to derive the key from.

For the same reason, a wallet that is restored after a second loss rotates to the address of a rotation that was lost in it. The device that made that one can read there, and cannot spend.

**Why no full fix is possible:** after a second loss to the same backup, the phrase and the chain are as they were after the first, but for `restored_ms`, and the earlier value of that is gone. If an address
does not depend on it, the next rotation picks as the lost one did. The restored device must then hold that key to see the money, and must not hold it, or its thief reads on. If an address does depend on it,
or on chance, money that is sent to a lost one can never be found from the phrase, which is worse. More spare keys would only cover more rotations in a first loss.

## Tried and wrong guesses

Keeping the next generation's keys was first turned down, since a stolen device must not hold the keys that the next rotation moves to. That overlooked that the rotation
can move further. Keeping eight would cover more, but leave an account 28 rotations.

## Test

`money_sent_to_a_lost_rotations_address_is_found_by_the_next_rotation` and `a_restore_finds_what_was_sent_to_the_second_of_two_lost_rotations`. Both were seen
to fail on the code of 71001ba. `money_sent_to_a_lost_rotations_address_shows_at_once_on_a_restored_wallet` was expected to fail, and now passes.
`a_rotation_after_a_loss_moves_to_an_address_that_no_earlier_device_can_read` failed without the spare key. `a_restored_wallet_sees_a_new_payment_to_the_second_of_two_lost_rotations` and
`a_rotation_after_a_second_loss_moves_to_a_new_address` are expected to fail.

## Cost

After a rotation, two gateways list the mailbox's positions from its start. While the phrase is in use, a note that no key opens costs up to seven more tries.
On a restored chain it always costs one more, and an account has half as many rotations left. A rotation that a loss interrupts must be given again.
