# jolt-2: a payment was accepted though its nonce was already taken

## Found by

A model that tested the whole cluster under faults.

## How it showed

A gateway's feed stood still for under a second. A claim got its receipt at the other gateway, and a payment for the same nonce then heard `accepted` at the first: 16 of 16, in 3 of 3 runs.

## Cause

A peer names only the rivals in its table, and one that has committed has left it.

## Fix

A peer's answer to a hold counts only once this gateway has the block that the peer had when it answered.

## Tried and wrong guesses

Comparing the tip with the peer's latest height would starve a gateway that always trails by a block. So each answer is kept with its own height.

## Test

`a_peers_answer_counts_only_once_this_gateway_has_its_blocks` in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)).

## Cost

`accepted` waits for as long as this gateway's feed trails the quickest.
