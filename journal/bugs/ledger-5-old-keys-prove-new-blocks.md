# Old keys still proved blocks above the tip

## Found by

A model that followed up other models' leads on the ledger.

## How it showed

Two stolen keys attested a receipt for a block that did not exist, and `tally receipt verify` accepted it. In one form the keys had been replaced, and a loss of blocks then made the chain shorter.
In the other, three replicas had become five, and the keys were two of the first three.

## Cause

A majority of any set of keys proves a header up to that set's last height. After a loss that height was the lost chain's. A set whose keys are all still held has none.

## Fix

The resume [lowers every last height to the tip](tools-3-resume-voids-the-proofs-of-held-blocks.md).

For the second form, `tally credential publish` ends every set but the newest, once all members vote. It takes two charters. The first gives those sets a last height that no chain reaches, which 71001ba's replicas too take as a sign to stop using them.
The second lowers it to a height at which the first was in force. `replicas add` names that step.

## Tried and wrong guesses

These were ruled out by reasoning:

- Ending the set in `replicas add` itself. The newcomers do not run yet, so every proof would need all of the first three, and one crash would stop receipts.
- One charter with the present height. The replicas go on using the set until that charter is ordered, and those blocks would lose their proofs.
- Proving each block with all of the first three, which is a majority under both sets and keeps wallets of 447d41e working. Every receipt would wait for the slowest of them.

## Test

`keys_that_were_replaced_in_lost_blocks_prove_nothing_above_the_resumed_tip` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). It failed against the program of 71001ba.
For the second form, `once_five_replicas_are_published_two_of_the_first_three_prove_nothing`.

## Cost

One more charter at such a resume. Growing a network takes one more command, which wallets of 447d41e cannot follow, and a proof then has three signatures for two.
