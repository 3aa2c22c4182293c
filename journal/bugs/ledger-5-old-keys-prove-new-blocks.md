# Old keys still proved blocks above the tip

## Found by

A model that followed up other models' leads on the ledger.

## How it showed

Two stolen keys attested a receipt for a block that did not exist, and `tally receipt verify` accepted it. In one form the keys had been replaced, and a loss of blocks then made the chain shorter.
In the other, three replicas had become five, and the keys were two of the first three.

## Cause

A majority of any set of keys proves a header up to that set's last height. After a loss that height was the lost chain's. A set whose keys are all still held has none.

## Fix

The resume [lowers every last height to the tip](tools-3-resume-voids-the-proofs-of-held-blocks.md). **The second form is not fixed.**

## Tried and wrong guesses

Nothing was tried for the second form. Ending the first set when replicas are added would stop every wallet that knows only genesis from checking new blocks.

## Test

`keys_that_were_replaced_in_lost_blocks_prove_nothing_above_the_resumed_tip` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). It failed against the program of 71001ba.

## Cost

One more charter at such a resume.
