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

An archive that 71001ba has already spoilt is [found after each start](../../crates/ledger/replica/src/foreign.rs), by the links of the idle blocks before each recorded loss. The replica then stops serving until it is emptied.
Lost blocks that end over an hour before the loss was recorded are left to `backup check` and `tally audit`. That search costs each start up to 32,768 old headers for each loss.

## Tried and wrong guesses

- A binary search by the accounts' root misses lost blocks: the real ones after them have the root of those before.
- Fetching a spoilt archive's lost blocks again would leave their rows in the mailbox index and the chain tree. Cutting it back by itself would drop the real blocks after them, which the peers may lack.
- A label in the gate's polls alone would leave blocks and attestations open, and a replica that is past its gate.
- Jumping the term at a resume makes the old disk lose elections, but it still keeps the lost blocks in its archive.
- Comparing headers' `restored_ms` at every start shuts out sound replicas that restart before a checkpoint shows the loss.
- A label that changes in a running process would have had to reach every open connection. A replica that hears of a loss executes itself again instead, so a process only ever has one chain.
- Doing that with `Command::exec` killed about one replica in twenty, with no word in its log, when all three started again at once. It restores SIGPIPE's default first, while other threads still write to sockets.
  The tests' preloaded library now raises that signal at every exec.

## Test

`a_disk_from_before_a_loss_stays_out_whatever_its_term_and_both_sides_say_so` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). It failed against the program of 71001ba.
`no_block_is_taken_until_the_one_above_can_be_read` in [backfill.rs](../../crates/ledger/replica/src/backfill.rs) covers the hash that a fetched block must have. It was written after the fix, for a function that the older program lacks.
`a_replica_whose_archive_has_lost_blocks_stops_serving_until_it_is_emptied` makes a spoilt archive from two disks, and fails on the program before that search.

Two tests are expected to fail, for what remains: `an_archive_that_has_lost_blocks_is_mended_from_the_peers`, and `lost_blocks_are_found_however_long_the_resume_took`.

## Cost

One header to compare on each call between replicas; entries and attestations go on long streams. A resume loads each running replica's checkpoint again.
The old disk counts as a replica that is down until it is emptied. A replica of 71001ba names no chain and checks none, so the protection is whole only once all are upgraded.
