# A wrongly sealed note needs the payer's receipt

## Found by

A model that read the record.

## How it showed

A payer seals a note to another key. It commits, and the payee cannot find it.

## Cause

The kernel checks a note's commitment and tag, but not its sealed form.

## Not fixed

No wallet can mend it: the note's secret is then known only to the payer. The proof would have to cover the sealing, which is a new version of the protocol. For the
account's other devices to print it, the claim's record would have to carry the note, which the devices of 71001ba could not read. Neither was tried.

## Test

`test_a_committed_note_can_be_found_however_it_was_sealed` is expected to fail.
