# porter-5: a journal that had filled its disk never freed it

## Found by

A model that tested gateways, the pool and the kernel.

## How it showed

After one surge on a small disk, the journal kept the files of jobs that had ended, and nobody heard `accepted` again. `tally status` passed. porter-5 and crush-5 are the same bug.

## Cause

A write was repeated until it succeeded, and deletions came after it.

## Fix

Deletions come first, and each write is tried once. The machine hears of a failure, promises nothing more, and tries again 2 s later with the jobs that are left. A job that is being rewritten keeps its old segment until the new one is durable. After 90 s there is an alarm.

## Tried and wrong guesses

Merely deleting first would lose the jobs that are being rewritten.

## Test

`a_full_journal_frees_its_own_room` in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)).

## Cost

None.
