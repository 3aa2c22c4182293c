# Losing two replicas within one step of an addition stopped the chain

## Found by

A model that followed up other models' leads on the ledger.

## How it showed

The two old followers were cut off as the newcomers became voters. Three voters of five had a leader, and showed no further block.

## Cause

Three blocks were judged while their signers were no majority yet. Only a new block or signature had them judged again, and none could come.

## Fix

They are judged again whenever the log's status changes, and at every answer to a probe.

## Tried and wrong guesses

None.

## Test

`blocks_that_wait_for_a_majority_are_shown_once_the_voters_make_it_one` in [proving.rs](../../crates/ledger/replica/tests/rules/proving.rs). It failed with the fix taken out.

## Cost

The first waiting block's signatures are counted again up to forty times a second.
