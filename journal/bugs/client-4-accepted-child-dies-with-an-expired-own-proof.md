# An accepted payment died with its parent's own proof

## Found by

A model that followed up leads about clients.

## How it showed

In a chain of a `Prove`, a `Submit` and a `Prove`, with 12 s of work in the pool, the third heard `accepted`. The second's proof expired while it waited for the first, and the third ended with it.

## Cause

`accepted` asked only that the ancestors were the owner's. A job that came with its own proof has no witness, so cannot be proved again.

## Fix

A job is promised only if it and every uncommitted ancestor has a witness (`Footing::is_sure`). Until then its call stays open, as a `Submit`'s does. Copies therefore never carry a proof, and that part of `JobCopy` is gone.

## Tried and wrong guesses

Walking up the ancestors at each look would cost a chain of 4,096 eight million steps twice a second while it is held back. So the fact is handed down from parent to child, as the lineage is.

## Test

`nobody_is_told_accepted_of_a_phones_own_proof_or_of_what_is_built_on_one` in [rivals.rs](../../crates/gateway/machine/tests/rules/rivals.rs). It failed before the fix.

## Cost

A phone that mixes its own proofs with the pool's stays online until its own have committed.
