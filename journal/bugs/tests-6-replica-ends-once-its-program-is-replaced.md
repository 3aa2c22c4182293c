# A replica ended in a resume if its program's file had been replaced

## Found by

A model that reviewed the tests, and built the program again while they ran.

## How it showed

`backup resume` waited five minutes, and said "not every replica has stopped for the resume". Each replica had ended with "the replica must start again: ENOENT". An upgrade that installs the new file before it restarts the replicas leaves them in the same state.

## Cause

A replica starts again by executing its own program, which it found by its path. Once that file is replaced, Linux gives the path with " (deleted)" after it. 71001ba never started itself again, so an earlier fix caused this.

## Fix

If the path leads to no file, [it executes `/proc/self/exe`](../../crates/cli/src/serve.rs), which is still the program that was running. So the release changes only when the operator restarts it.

## Tried and wrong guesses

The first guess was a hang in closing the log. The failed run had begun a second before a build replaced the program. The next build failed all 8 runs that it met, and their logs had the error.

## Test

`a_replica_whose_program_has_left_the_disk_goes_through_a_resume` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs) fails without the fix.

## Cost

After such a start, `ps` names the process `exe`. Its id and command line stay.
