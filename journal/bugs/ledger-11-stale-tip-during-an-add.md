# Two replicas of five served their old tip as fresh

## Found by

A model that followed up other models' leads on the ledger.

## How it showed

The two old followers were cut off within one step of `tally replicas add`. The other three went on, and the two answered reads from their last block for as long as the cut lasted.

## Cause

A replica counted only the voters that it knew to be committed, and the two were a majority of those three.

## Fix

A tip is fresh only by a majority of the committed voters and of those with a pending newcomer. A peer whose log names a voter that this replica has not heard of confirms nothing. Any step that commits is stored by one of every old majority, so one of the two tests notices it.

## Tried and wrong guesses

The first test alone stops only the follower that stored the step. The other knows nothing of it, and would still be confirmed by the first.

## Test

`two_of_the_first_three_are_not_fresh_once_either_has_stored_a_newcomers_vote` in [proving.rs](../../crates/ledger/replica/tests/rules/proving.rs). It failed with the fix taken out.

## Cost

A replica refuses reads if a step stays uncommitted for 1.5 s with no majority of the larger set in touch. A peer of 71001ba names no voters, and is believed as before.
