# A killed replica forgot old blocks that it had fetched

## How it showed

`a_later_snapshot_wins_although_it_reaches_no_rolled_back_replica_as_it_starts` failed once in CI: its resume said "no disk has blocks 28 to 50". The test restarts a replica, reads every block from it, kills it, and later makes that disk the only copy.

## Cause

The fault was the product's. A replica that catches up by a peer's checkpoint then fetches the blocks between. It wrote and synced their bytes, and at once counted them as held. But the archive's list of held heights was saved only with the next checkpoint or the next 32 new blocks. A kill in between left them out of that list, and the log, which begins at the checkpoint, could not make them again.

Beside sound peers they were just fetched once more. But `replicas remove` and `replicas move` give up another copy once `tally_blocks_missing` is 0, and a resume would have asked the operator to give up blocks that lay on the disk.

The failed run's logs were not kept. So this cause is read from the code and shown by the test below. It fits the heights: 27 is about where the test stops that replica.

## Options

| Option | Result |
|---|---|
| Have the test wait for a checkpoint before the kill | It would hide the fault |
| Sync the whole archive after each fetch | The blocks would still be readable a moment before they last, and each fetch would write small runs of the mailbox index |
| Search the gaps' slots at each start | A mirror's deleted blocks would come back, and a start would read from the store |
| Save the list before the blocks count as held | Chosen |

## Wrong guesses

That the judging of open blocks had a part in it, or that the replica was behind. An earlier failure of this test had been put down to its set-up alone (7b38da58), which narrowed the race and left this part.

## Test

`fetched_blocks_outlast_a_kill_that_comes_before_any_sync` in [faults.rs](../../crates/ledger/archive/tests/archive/faults.rs) fails without the fix. The test that showed it is unchanged.

## Cost

Three more syncs for each batch of fetched blocks, beside the two that it had. It was not measured.
