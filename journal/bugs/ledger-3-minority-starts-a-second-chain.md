# Two lost disks of five began a second chain

## Found by

A model that followed up other models' leads on the ledger.

## How it showed

The spare folders dated from a stage with two replicas. Both lost their disks, came up before they could reach the other three, and served a new chain.

## Cause

That of [the second chain from genesis](operator-10-second-chain-from-genesis.md): all that they knew of were empty.

## Fix

The same. They have no leave to begin, so they wait. The running replicas' calls then bring them the newest charter, and they join as a minority.

## Tried and wrong guesses

Making only a *majority* of empty disks wait would have missed this: by their own list these two were everyone.

## Test

`two_of_five_whose_folders_know_no_others_wait_for_them_and_rejoin` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). It failed against the program of 71001ba.

## Cost

None of its own.
