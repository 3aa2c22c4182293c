# A disk from before a loss joined the new chain

## Found by

A model that tested backups and restores.

## How it showed

One replica came back with its data from before a resume. It joined with no alarm and served lost blocks from its archive. With a higher term it won the election, and every replica diverged.

## Cause

A resume goes on from the backup's term, so both histories use the same terms and indexes. Only restored and empty disks were asked which history they had.

## Fix

Each disk keeps the name of its chain in `data/chain`, written when it joins. [Every call between replicas](../../crates/net/node/src/chain.rs) carries it, and a server refuses another chain's.
That covers polls, votes, entries, checkpoints, blocks and attestations in one place. Running replicas ask each other's chain once a second, and both sides raise an alarm.
A disk with no label, of an earlier release or from an automatic backup, takes the `restored_ms` of its newest block.
A fetched block must now always be the parent of the one above. Any proved block was taken if that one could not be read.

An archive that 71001ba has already spoilt [mends itself](../../crates/ledger/replica/src/foreign.rs). Each disk follows the stored headers' links from its last resume down to block 0, once, and notes how far it is.
At a broken link the replica stops serving. It finds where the lost blocks begin by comparing headers with a peer that has the real last one, notes that range, and starts again.
Before it opens the archive it makes a gap of the range, and drops the mailbox runs and the chain tree's nodes that cover it. The usual backfill does the rest.

The test's spoilt mailbox index showed another bug: a merge of runs whose positions go backwards overflowed, and ended the replica. Runs now merge only if their positions meet too.

## Tried and wrong guesses

- A binary search by the accounts' root misses lost blocks: the real ones after them have the root of those before.
- The first search read only the idle blocks of the hour before each loss, at every start. It missed lost blocks that ended earlier, or before a payment, and mended nothing.
- Comparing the chain tree's peaks with the tip would be quick, but a backfill writes a peer's peaks over the wrong ones, and so hides them.
- Dropping the blocks in a running replica would race with merges of the mailbox index, and with readers that work out the tree's nodes.
- Only fetching a spoilt archive's lost blocks again would leave their rows in the mailbox index and the chain tree. Cutting it back by itself would drop the real blocks after them, which the peers may lack.
- A label in the gate's polls alone would leave blocks and attestations open, and a replica that is past its gate.
- Jumping the term at a resume makes the old disk lose elections, but it still keeps the lost blocks in its archive.
- Comparing headers' `restored_ms` at every start shuts out sound replicas that restart before a checkpoint shows the loss.
- A label that changes in a running process would have had to reach every open connection. A replica that hears of a loss executes itself again instead, so a process only ever has one chain.
- Doing that with `Command::exec` killed about one replica in twenty, with no word in its log, when all three started again at once. It restores SIGPIPE's default first, while other threads still write to sockets.
  The tests' preloaded library now raises that signal at every exec.

## Test

`a_disk_from_before_a_loss_stays_out_whatever_its_term_and_both_sides_say_so` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). It failed against the program of 71001ba.
`no_block_is_taken_until_the_one_above_can_be_read` in [backfill.rs](../../crates/ledger/replica/src/backfill.rs) covers the hash that a fetched block must have. It was written after the fix, for a function that the older program lacks.
[foreign.rs](../../crates/cli/tests/end_to_end/replicas/store/foreign.rs) makes spoilt archives from two disks each. `an_archive_that_has_lost_blocks_is_mended_from_the_peers` spoils two replicas of three, and its neighbour all of them.
Both fail on 1c8e7297. `lost_blocks_are_found_however_long_the_resume_took` was expected to fail there, and passes now.

## Cost

One header to compare on each call between replicas; entries and attestations go on long streams. A resume loads each running replica's checkpoint again.
On a network that has been resumed, each disk reads every earlier header once, at half speed and from the store if need be. Until the search reaches them, lost blocks are served. A mend takes one restart.
The old disk counts as a replica that is down until it is emptied. A replica of 71001ba names no chain and checks none, so the protection is whole only once all are upgraded.
