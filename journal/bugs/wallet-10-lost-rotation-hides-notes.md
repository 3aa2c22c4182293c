# Money sent to a lost rotation's address was invisible

## Found by

A model that tested the wallet on real processes.

## How it showed

A restore lost a rotation. A wallet that was then restored from the phrase did not see 50 sent to that rotation's address, even after it had rotated to the same
address.

## Cause

A note that no key opened was passed over for good, and a restore tried only one generation beyond the chain's.

## Fix

**In part.** A rotation has the mailbox listed again, so it finds such notes. A restore tries eight generations beyond the chain's. A note that comes after the
restore is still unseen until the next `rotate` or `restore`.

## Tried and wrong guesses

Keeping the later generations' keys in a restored file would show that note at once. But a stolen device must not hold the keys that the next rotation moves to,
and a restore cannot know whether a rotation was lost. So it would weaken every rotation on a restored chain, to save a rare wait.

## Test

`money_sent_to_a_lost_rotations_address_is_found_by_the_next_rotation` and `a_restore_finds_what_was_sent_to_the_second_of_two_lost_rotations`. Both were seen
to fail on the code of 71001ba. `money_sent_to_a_lost_rotations_address_shows_at_once_on_a_restored_wallet` is expected to fail.

## Cost

After a rotation, two gateways list the mailbox's positions from its start. While the phrase is in use, a note that no key opens costs up to seven more tries.
