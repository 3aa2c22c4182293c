# A slow `backup check` called sound backups damaged

## Found by

A model that tried other systems' public bug reports on real processes.

## How it showed

A check that took over seven minutes on a running network failed for every replica but the first, and told the operator to delete objects.

## Cause

It chose all the backups at its start, and their replicas had deleted them by their turn.

## Fix

Each is chosen when its turn comes. If it is deleted while [its files are read](../../crates/ops/backup/src/fetch.rs), a check or a restore goes on with that replica's newest, and keeps the files that they share. One that was asked for by number fails, and says why.
A time-out is no longer called damage, `--allow-damage` does not cover it, and no message advises deleting an object.

## Tried and wrong guesses

- Blocks need no such care, however long they take: segments are never pruned, and the catalog has been fetched by then.
- With that alone, the slow case at the default settings still failed. The newer backups were longer, more threads shared the slow link, and their calls timed out. A block that fails for the moment is now read again, by one thread at a time.

## Test

`a_check_or_restore_that_outlasts_a_backup_goes_on_with_the_newest` in [outages.rs](../../crates/cli/tests/end_to_end/replicas/store/outages.rs) fails on 71001ba. `a_check_outlasts_a_few_refusals_and_calls_no_outage_damage` is for the retries.

## Cost

One more listing for each backup that is checked.
