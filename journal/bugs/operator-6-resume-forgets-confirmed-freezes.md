# operator-6: `backup resume` drops confirmed freezes

**Found by** a model that tested the operator's tools, and apart from it as [backup-3](backup-3-freeze-forgotten-by-resume.md).

**How it showed.** Several freezes were ordered side by side, and each was confirmed. After a restore and a resume, some of the accounts paid.

**Cause.** A control was recorded under the ledger's serial as read afterwards, and only if that serial was new to the record. Two commands that read the same serial kept one record.

**Fix** (`ControlRecord::observe`). The folder records the *state* that it sees, at every read: the last control for each account, for the ceiling and for permits. A command succeeds only after that record is on disk.
What the record lacks gets a serial at or above the ledger's, so it counts on every older backup. A record that 71001ba left short is mended by the next `tally control show`, or any other control.

**Tried and wrong guesses.**
- Recording the wish first, as `revoke` does, would have a resume order an unfreeze that never landed and was never confirmed.
- Having the resume order "whatever does not hold" needs the restored chain's rules, and a replica that waits for a resume answers no read.
- Giving missed controls the unused serials *below* the ledger's looks tidier. But their order is unknown, so a backup from between two of them would ignore one.

**Tests.** `a_resume_orders_again_a_freeze_that_was_cut_off_and_repeated` fails on 71001ba. `the_record_brings_every_backup_up_to_the_confirmed_controls` interleaves commands and stale reads at random,
and resumes from every state that the ledger passed through. `a_record_that_dropped_controls_is_mended_by_the_next_read` starts from a record of 71001ba.

**Cost.** `keys.json` gains two numbers. Controls' serials can have gaps.
