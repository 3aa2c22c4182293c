# admin-2: after a resume that was cut off, replaced keys proved blocks above the tip

**Found by** a model that tested the operator's tools.

**How it showed.** Two replicas' keys were replaced in blocks that were then lost. `backup resume` got Ctrl-C as the replicas began to serve. Its repeat said that no replica was waiting, `tally status` was well, and the replaced keys could sign a receipt for a block yet to be made.

**Cause.** The resume ends the old keys at the new tip only once the replicas serve, and nothing recorded that this was due.

**Fix.** The operator's folder records that before the replicas go on. A repeat then runs the last steps, and `tally status` fails until one has.

**Tried and wrong guesses.** Ending the keys before the hold ends would leave no gap at all. But the held replicas may need the old keys for an unknown number of blocks, until their ledger has the newest charter.

**What remains, and why.** Until the resume has finished, such keys prove blocks up to the height at which the lost chain ended them. No order of its steps helps: wallets hold that charter from before the loss, and only the operator can sign a lower end.
`replaced_keys_prove_nothing_above_the_tip_while_a_resume_is_unfinished` is expected to fail.

**Test.** `a_resume_that_stops_once_the_replicas_serve_is_finished_by_its_repeat` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs), which fails on the earlier program.

**Cost.** Only the folder that ran the resume knows that it is unfinished.

## Closed in 0.5.0

"No order of its steps helps" stopped being true when [replicas ceased to make blocks before a resume](../notary.md). The last kept block is now known while they are stopped.
So the resume ends the old keys there, in the charter that goes out with its decision. The present keys prove every later block, and each reply that names one names that charter, which a wallet of 675d7b9a also waits for.
The step after the replicas serve is deleted, and so is the margin of 60 blocks. The expected failure passes, and now also checks a client that holds the lost charter. It had to put back the `client.json` that it deletes, since it had never before reached its audit.

| Option, not built | Why not |
|---|---|
| A retired set ends at a block's hash, and proves only its ancestors | A saved receipt has no proof of ancestry, so every receipt from before a change of keys would stop verifying offline. Wallets of 675d7b9a also parse charters strictly |
| A retired set proves no header whose `restored_ms` is after the charter's date | It needs no new field, but one wrong date would void true proofs, and old wallets would gain nothing |

What stays is a limit. Somebody who has not been online since the loss knows only the lost charter, and a forged receipt for a height at which the keys held is byte for byte like a true one.
