# A wrongly sealed note needs the payer's receipt

## Found by

A model that read the record.

## How it showed

A payer seals a note to another key. It commits, and the payee cannot find it.

## Cause

The kernel checks a note's commitment and tag, but not its sealed form.

## What cannot be fixed

No wallet can mend it: the note's secret is then known only to the payer. Nor would it do for the proof to cover the sealing. The ledger does not know an
account's sealing key, and the account's id does not depend on it, so the kernel could check only that the note is sealed to a key which the payer names. A payer who names another passes.
Binding that key to the account would change every account's id or need a register of keys, and so break every address that has been handed out.

## Fix, for the account's other devices

Only the device that claimed such a note from its receipt printed it. Now the claim first voids [a few keys](../../crates/wallet/store/src/shell/note_marks.rs) that spell the note out, as
[marks](phone-4-other-device-pays-a-cancelled-row.md) do. A device that meets the claim fetches the note's commitment, and takes the note if the marks match it.

An account that only this note can open cannot void before its claim, so three marks go with the claim and the rest follow. If the note has a return address or a memo of over about 30 bytes,
a device that reads on in between passes it. A claim by an earlier release, or with `Options.alone`, has no marks.

## Tried and wrong guesses

A new field in the claim's record would stop the devices of 71001ba. The test first kept `watch` running on the other device. It printed both notes, but took two minutes, since nothing wakes it for another device's claim.

## Test

`every_device_prints_a_wrongly_sealed_note_that_one_has_claimed` in [merchants.rs](../../crates/cli/tests/end_to_end/wallets/merchants.rs) was seen to fail without the fix.
`test_a_committed_note_can_be_found_however_it_was_sealed` is expected to fail.
So is `every_device_prints_a_wrongly_sealed_note_that_was_claimed_without_marks` in [liars.rs](../../crates/cli/tests/end_to_end/wallets/liars.rs), which claims with `Options.alone` in place of 71001ba.
The note that opens an account has no expected failure, since a device must read just between the claim and the rest of its marks.

## Cost

Claiming such a note takes one to about five more transactions, in which a payer can still take a revocable one back. Each sync and each read of `incoming` looks for marks ([latest-2](latest-1-notes-from-marks.md)).
