# crane-1: after a cut-off resume, a survivor that has lost its announcement is refused

**Found by** a model that tested the operator's tools. It is a gap in the fix of [backup-19](backup-19-note-of-a-loss-has-no-checksum.md).

**How it showed.** A resume was cut off when two restored replicas had joined the new chain and the survivor had not. The survivor's `data/loss` was then damaged, or dropped by a save and a restore. Every repeat refused, and the alarms advised emptying the only disk that held a payment.

**Cause.** Only a disk with the newest label could lead, even if that chain had served nobody.

**Fix.** A replica tells the resume if its newest block, in its log too, is still of the chain before its label. A disk of that earlier chain may then lead, if none of the later one holds every payment.
No alarm calls a disk a stranger to a chain that has yet to record its loss.

**Weighed, and not built.** The resume could go by what each replica says of its hold and its header. But its own stop overwrites the first, and after a restart the second is only the checkpoint's.

**Test.** `a_survivor_that_missed_a_cut_off_resume_leads_its_repeat` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs) makes the files that the cut leaves, and fails without the first part of the fix. The model runs with the new rule.

**Cost.** One more field in a replica's answer.
