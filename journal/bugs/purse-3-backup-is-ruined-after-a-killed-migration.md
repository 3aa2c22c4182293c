# A killed migration ruined the copy that was put back

## Found by

A model that tested the wallet's fixes on real processes.

## How it showed

A migration was killed in its last writes, and the copy from before was put in the file's place. It was then called damaged.

## Cause

A journal is dropped only for a file that has had fewer writes than its lock counts. The migration moved every page and counted no write, so its journal was
played into the copy.

## Fix

The migration first counts one write, in the file and in the lock. That write's own journal fits the copy.

## Tried and wrong guesses

None.

## Test

`a_crash_in_a_migration_is_not_undone_in_the_copy_from_before`.
It was seen to fail without the fix.

## Cost

One small write for each migration.
