# Replicas that were rolled back to snapshots went on with no alarm and no record

## Found by

A model that followed up other tests' leads and the journal, on real processes.

## How it showed

A freeze, a revocation and a payment were undone by putting back snapshots of all three replicas' folders. `tally status` said that payments work, and `backup resume` refused.
It happened even with later backups in a shared store, if that came up four seconds late.

## Cause

A store that failed, listed nothing or took over two seconds counted as having no later backup, and was never asked again. Where the snapshots held every other witness, nothing used the operator's folder, which knew better.

## Fix

- A replica with its own disk waits for its store, known by its mark, unless a peer is running. Its alarm names the file with which an operator lets it go on.
- The operator's folder remembers the hash of the last block that it saw. `tally status`, `credential list` and every order compare that with the chain that is served.
  If it is gone they fail, and tell the replicas, which are then held until the resume.
- Gateways and dispatchers note the last signed header in their folders, and show it when they ask for the feed. A replica whose chain can never have it is held before it sends them a block.

**What remains.** If the snapshots also hold every gateway and dispatcher, and the store has nothing later, every server's disk is exactly that of an honest restart, so no rule among the servers can differ.
They serve until the operator's next command, and a rollback to after that folder's last look is seen only by wallets, which name what they lost.

## Tried and wrong guesses

- Comparing the folder's revocations and controls with the chain was suggested. The folder records a revocation before it is confirmed, so a command that was cut off would pass for a loss. A block's hash has no such doubt, and covers payments too.
- A height is not enough, since empty blocks pass it within seconds. And a tip below it is no proof until it has been read again, later than any served tip can lag.
- A wallet's header could be shown in the same way, but then anybody could stop the network who has a second attested header for some height. Those exist without any loss:
  a drill's replicas sign blocks with production's keys before their chain records the resume, and its gateways serve those to all. So only nodes with a certificate are witnesses.
- Starting at once and asking the store afterwards would keep the old availability, but serves the undone state meanwhile.

## Test

`a_store_that_is_mounted_late_is_waited_for_and_shows_a_rollback` and `the_operators_folder_shows_a_rollback_that_no_replica_can_see` in [chains.rs](../../crates/cli/tests/end_to_end/replicas/store/chains.rs). Both fail on the earlier program.
`a_gateway_shows_a_rollback_of_the_replicas_whole_folders` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs) fails when the replicas ignore a follower's block.
For what remains, `test_replicas_serve_nobody_after_a_rollback_of_every_nodes_folder` in `test_losses.py` is expected to fail.

## Cost

A restart of every replica now waits for the store, or for the operator's leave. `a_store_that_is_gone_or_damaged_raises_an_alarm_and_costs_no_payment_or_block` restarts them with no store, so it now checks that they wait, and gives that leave.
Those commands make two more reads, and write `last-block.json` in the operator's folder.
A gateway or dispatcher writes one small file for each block, on a thread that nothing waits for. Where its folder is read-only or does not outlive it, as under the chart, it is a witness only while it runs.
