# A restore listed block 0 as held by an archive that had no block

## Found by

A run of the tests on a machine that was short of cores.

## How it showed

`damage_to_blocks_that_only_the_log_holds_is_reported_and_a_torn_write_is_not` failed in 9 of 46 runs on a busy machine. It restores every replica, with `--allow-damage`, from a backup with a damaged log and an empty archive. All three then said "block 0 was damaged", and lacked it for as long as they ran.

## Cause

The fault was the product's. A restore cuts the archive back to the last block that it keeps. For an archive with no block, that height was rounded up to 0, so block 0 was listed as held. A replica makes block 0 from the genesis at each start, but writes it only if it is not held. Its copy in memory hid the empty slot until a read went to the catalog, and no peer had the block either.

## Fix

The cut is given the number of blocks to keep, which can be none. An archive that was already marked needs nothing: once the read has made a gap of block 0, the next start writes it.

## Tried and wrong guesses

The first guess was that the test's own cuts and flipped bits sometimes fell in a torn write. The replicas' logs showed otherwise.

## Test

`a_copy_that_had_synced_no_block_makes_the_first_again_when_it_is_cut_back` in [faults.rs](../../crates/ledger/archive/tests/archive/faults.rs) fails without the fix. The test that showed it is unchanged, and then passed in 42 runs of 42 on the same busy machine.

## Cost

None.
