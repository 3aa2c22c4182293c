# After a replica's key was replaced, one crash stalled the chain

## Found by

A model that tested the operator's tools.

## How it showed

replica-0's key was replaced, and replica-2 crashed before it had its files. The other two had a leader, and made no block.

## Cause

replica-0 had signed the charter's own block with the key that it ended. It never signed a block twice, and its peer sent only its own signature.

## Fix

A replica signs its waiting blocks again within a second of getting a new key. [Probes](core-4-cut-between-followers-stops-blocks.md) bring it the proofs that it lacks, and take its new signatures to the others.

## Tried and wrong guesses

Passing proofs on is not enough if the third replica dies before it has signed: nobody has a proof then.

## Test

`blocks_that_were_signed_with_an_ended_key_are_signed_again_with_the_new_one` in [proving.rs](../../crates/ledger/replica/tests/rules/proving.rs). It failed with the fix taken out.

## Cost

None found.
