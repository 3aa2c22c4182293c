# operator-6: `backup resume` drops confirmed freezes

**Found by** a model that tested the operator's tools, and apart from it as [backup-3](backup-3-freeze-forgotten-by-resume.md).

**How it showed.** Several freezes were ordered side by side, and each was confirmed. After a restore and a resume, some of the accounts paid.

**Cause.** A control was recorded under the ledger's serial as read afterwards, and only if that serial was new to the record. Two commands that read the same serial kept one record.

**Fix** (`ControlRecord::observe`). The folder records the *state* that it sees, at every read: the last control for each account, for the ceiling and for permits. A command succeeds only after that record is on disk.
Controls are ordered under multiples of 2^20, and the record numbers its entries just below the one that it saw. So they count on every older backup, and on no newer one.
A record that 71001ba left short is mended as far as its gaps allow by the next read, and wholly by the next control.

**Tried and wrong guesses.**
- Recording the wish first, as `revoke` does, would have a resume order an unfreeze that never landed and was never confirmed.
- Having the resume order "whatever does not hold" needs the restored chain's rules, and a replica that waits for a resume answers no read.
- The first fix numbered what the record lacked *above* the ledger's serial, since a backup from between two lower ones would ignore one. The risk to a second copy of the folder was seen, and judged too rare. A test showed it within minutes ([chain-2](chain-2-resume-from-a-second-folder-undoes-a-kept-freeze.md)).
- It also took any ledger with a high enough serial for the truth ([chain-1](chain-1-order-after-a-rollback-erases-the-freezes.md)).
- It recorded only what a read had shown. If a freeze and its unfreeze both landed between two reads, a backup from between them stayed frozen. The random search below found that on one of its later runs, so a confirmed control now always enters the record (`a_confirmed_unfreeze_lifts_a_freeze_that_no_read_showed`).

**Tests.** `a_resume_orders_again_a_freeze_that_was_cut_off_and_repeated` fails on 71001ba. `the_record_brings_every_backup_up_to_the_confirmed_controls` interleaves commands and stale reads at random,
and resumes from every state that the ledger passed through. `a_record_that_dropped_controls_is_mended_by_the_next_control` starts from a record of 71001ba.

**Cost.** `keys.json` gains two numbers. Controls' serials have wide gaps.
