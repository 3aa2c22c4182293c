# Three empty disks began a second chain while two replicas held every block

## Found by

A model that tested the operator's tools.

## How it showed

Three replicas became five. The first three lost their disks and were started from their spare folders. They served a new chain from block 0 with no alarm, and it audited clean.

## Cause

A replica took "everyone that I know of is empty" for a new network. The spare folders named only the first three.

## Fix

Empty disks begin only with [the operator's leave](../../crates/net/node/src/first_start.rs), which `tally init` puts in the operator's folder alone. It is deleted before the first block.
`tally status --wait`, already the manual's step after the first start, passes it on. A replica that runs beside the operator's folder takes its own, so `tally up` is unchanged. The benchmark that prepares a large ledger now makes each replica an empty log too.
Even with leave, any disk, mark or charter that shows an earlier run forbids a beginning, and so does a gateway or dispatcher that [has seen a block](ledger-1-rollback-goes-unrecorded.md). Any other set of empty disks waits for `tally backup resume`.

## Tried and wrong guesses

- No rule among the replicas alone can be sound. Three pristine folders whose survivors are cut off see exactly what they saw at the first start.
- A one-time mark in each replica's folder survives in its spare copy and in the chart's secret. Writing each charter into the spare folders helps them find the network, but does nothing for one that never changed.
- A window of time after `tally init` is unsound inside the window.
- Binding the leave to its file's inode would make copies of the operator's folder harmless, but the manual has the folder made on one machine and used on another. So a copy from before the first start is still a way to a second chain,
  if every disk and witness is lost too and somebody runs `tally status --wait` from it. The manual says to delete such copies.
  Every file is then as it was at the first start, so no rule can tell the two apart. A gateway that comes back later takes no block of the second chain, and has it held once the two are seen to differ.
- Our first version told the replicas in one `try_join_all`, and took "not begun yet" for an error. The quickest answer then dropped the calls to the others, every time. Only a network behind slow proxies showed it.

- The leave once counted in a folder that had seen blocks, as when an old copy is put back over the live one. A model that read the code found that. Such a folder now has no leave, for the command and for a replica beside it.

## Why the rest has no fix

Take two runs. In one, a network is made, and first started a month later. In the other it is made, copied, run for that month, lost with every disk and store, and started from the copy.
At the last `tally status --wait`, every file, every answer and the date are the same in both, so a program does the same in both. The first is the documented start, and must begin.
What differs is only in wallets, which no server calls, and in the operator's memory. A question or a flag would move the choice to the operator, but a script that follows the manual would give it in both runs.

## Test

`the_first_three_of_five_begin_no_second_chain_from_their_spare_folders` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). `replicas_on_other_machines_begin_at_the_operators_first_wait_and_never_again` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). Both failed against the program of 71001ba.
`an_old_copy_of_the_operators_folder_begins_no_chain_beside_a_gateway_that_has_seen_one` shows the gateway's part, and `an_old_copy_that_is_put_over_a_folder_which_has_seen_a_block_begins_no_chain` the folder's.
A model searches the whole family, and fails if the leave is taken out.
For what remains, `test_an_old_copy_of_the_operators_folder_begins_no_second_chain` in `test_losses.py` is expected to fail.

## Cost

Replicas that run from copies of their folders serve nobody until the first `tally status --wait`. Under the chart that is a new step. A network that an earlier release made and never started is begun by `tally backup resume`.
