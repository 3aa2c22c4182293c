# Overlapping lists counted the same money

## Found by

A model that tested the wallet on real processes.

## How it showed

Eight threads each paid two times 30 from 100. One list was half paid, and others' keys were voided.

## Cause

The money set aside was read from the file, which is written only after all the jobs of a round.

## Fix

The open wallet's balance sums the machine's own unfinished orders. A list is also withdrawn and checked again after a loss of blocks
([merchant-1](merchant-1-refund-after-loss.md)).

## Tried and wrong guesses

Threads hit the race in about three tries of four. The test holds the wallet's thread while the callers move, so that all their jobs come in one round.

## Test

`lists_that_overlap_do_not_count_the_same_money` and `a_list_is_checked_again_when_the_network_has_lost_its_money`. Both were seen to fail on the code of
71001ba.

## Cost

None. The balance no longer reads the unfinished orders from the file.
