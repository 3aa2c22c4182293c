# A wrongly sealed note needs the payer's receipt

## Found by

A model that read the record.

## How it showed

A payer seals a note to another key. It commits, and the payee cannot find it.

## Cause

The kernel checks a note's commitment and tag, but not its sealed form.

## Not fixed

No wallet can mend it: the note's secret is then known only to the payer. Nor would it do for the proof to cover the sealing. The ledger does not know an
account's sealing key, and the account's id does not depend on it, so the kernel could check only that the note is sealed to a key which the payer names. A payer who names another passes.
Binding that key to the account would change every account's id or need a register of keys, and so break every address that has been handed out.

For the account's other devices to print it, the note would have to reach them. A new field in the claim's record would stop the devices of 71001ba. It could travel in voided keys, as
[marks](phone-4-other-device-pays-a-cancelled-row.md) do, in a few transactions before the claim. That is possible, and was not tried.

## Test

`test_a_committed_note_can_be_found_however_it_was_sealed` is expected to fail.
