# One damaged checkpoint kept a restarted network down for good

## Found by

A model that tested the core.

## How it showed

All replicas restarted, and one found a flipped bit in its checkpoint. It waited for the others to make blocks, and they waited for it to answer their polls.

## Cause

A replica that had lost its ledger had a rule of its own, which waited for a serving peer and listened on no port.

## Fix

It now waits like any other lost disk. Once a majority answer that they have kept theirs, it sets its log aside and passes the gate as an empty replica. The separate rule is deleted. If too many are damaged they keep their logs, and the resume can end that wait.

## Tried and wrong guesses

Answering polls from the old log would have let the others go on, but it would then vouch for a log that it is about to forget, and majorities of damaged disks would need yet another rule.

## Test

`one_damaged_checkpoint_does_not_keep_the_others_down_after_all_restart` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). It failed against the program of 71001ba.

## Cost

None found.
