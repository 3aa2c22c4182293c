# `GetOutcome` called a phone's own proof accepted

## Found by

A model that recorded clients under load.

## How it showed

A `Submit` waited behind a queued parent. `GetOutcome` said `accepted`, and the job was dropped when its proof expired.

## Cause

Only the `Submit`'s own caller was kept from hearing the word.

## Fix

That of [a child of such a job](client-4-accepted-child-dies-with-an-expired-own-proof.md). The onlooker hears `pending`.

## Tried and wrong guesses

Looking only at the ancestors would have left this open.

## Test

`nobody_is_told_accepted_of_a_phones_own_proof_or_of_what_is_built_on_one` in [rivals.rs](../../crates/gateway/machine/tests/rules/rivals.rs). It failed before the fix.

## Cost

None more.
