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
