# `rotate` did not shut out a device on which an earlier `rotate` was cut off

## Found by

A model that tested the wallet.

## How it showed

A rotation was interrupted, and the device stolen. The owner restored and rotated, which committed. The stolen device then paid.

## Cause

A device saves the next generation's keys before its rotation leaves. They depended only on the seed and the generation's number, so the owner rotated to the very keys that the thief had. A rotation in lost blocks left the same.

## Fix

The new owner key comes from the seed and the rotation's random idempotency key, which its record already holds ([the derivation](../../docs/wallet-rules.md#keys-and-records)). A device keeps the owner key of each rotation that it has prepared or followed. A reader accepts that key or the generation's, whichever fits the state's commitment, so accounts that earlier releases rotated restore as before.

A rotation also goes past the generation of a lost one: of any that its device knows, and on a restored chain [of one more](wallet-10-lost-rotation-hides-notes.md).

**What remains**, mainly after a rotation that was cut off: sealing and record keys still come from the generation. Such a copy cannot spend, but a changed program could read with it until the account has rotated past the generations that it holds.

## Tried and wrong guesses

| Considered | Why not |
|---|---|
| Save the new keys only after the commit | A device that crashes in between is shut out, and copies that exist already stay in |
| Rotate twice in a row | It keeps the format. But a copy from lost blocks can be any number of generations ahead, and 255 rotations become 127 |
| The same, only against reading after a cut-off rotation | Built and run. The address of a lost `rotate` then lies two generations on, and a restored wallet no longer saw money sent to it ([wallet-10](wallet-10-lost-rotation-hides-notes.md)). Keeping and skipping both would take six generations for each `rotate` on a restored chain |
| Skip a generation | A cut-off rotation then saves the one that the next will skip to |
| Save the new generation locked under the record's nonce, which only a commit publishes | Weighed and not built. A file that cannot read that generation cannot seal a record to it either, so a rotation would no longer resume after a restart. The thief would stay in, able to spend |
| Make the sealing key random too | Money sent to [a lost rotation's address](wallet-10-lost-rotation-hides-notes.md) could never be found from the phrase |

The first version added 32 bytes to every wallet in memory, and failed the test that bounds an idle one. All that rotations bring in now stands behind one pointer.

## Test

`a_rotation_shuts_out_a_copy_whose_own_was_cut_off_or_lost` in [devices.rs](../../crates/wallet/machine/tests/machine/devices.rs). It failed before the fix. `a_copy_whose_rotation_was_cut_off_cannot_read_what_is_sent_after_the_next` is expected to fail.

## Cost

An earlier release cannot restore an account that this one has rotated. A rotation that an earlier release left unfinished, and that did not commit, fails and must be given again. The stored keys grow by about 85 bytes for each rotation.
