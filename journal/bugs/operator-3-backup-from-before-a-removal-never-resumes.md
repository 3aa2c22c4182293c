# A backup from before a removal could never be resumed

## Found by

A model that tested the operator's tools.

## How it showed

All disks were restored from a backup that was saved before `tally replicas remove`. Every replica waited for the removed one, and the resume never returned.

## Cause

The restored log named the old voters, and the gate polls all of them. The charter that removed them could only be ordered through that log.

## Fix

The announcement carries the newest charter and its replicas. Before it joins the new chain, each replica rewrites its log's roster to say that those were always the voters.
A held replica asks for no change of members, since its ledger's list is the old one until the charter is ordered again.

## Tried and wrong guesses

- Having the gate skip the departed voters until they are removed fails when most of the backup's voters are gone.
- Resetting the roster looked unsound, as rosters with different beginnings never merge and logged changes would bring the old voters back. But the members are stored in the roster alone, so the entries become blank;
  every log of the new chain is reset alike; and the label keeps out all others.
- At first a held replica still asked its *ledger's* members for their clocks. If the one survivor of the old list won the election, it heard none and closed no block. That showed once, on a loaded machine.
- Appending a forced change to the best log needs to know which that is while held replicas are still appending.

## Test

`a_backup_of_five_replicas_is_resumed_by_the_three_that_stayed` and `a_backup_is_resumed_when_most_of_its_voters_have_been_replaced` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). Both failed against the program of 71001ba.

## Cost

A replica that was added and had not voted yet becomes a voter at the resume.
