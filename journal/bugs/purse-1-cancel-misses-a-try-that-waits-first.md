# `cancel` missed a new try that waited before it was dated

## Found by

A model that tested the wallet's fixes on real processes.

## How it showed

A phone with no signal ran `pay --again`. Ten seconds later another device's `cancel` exited with 0, and the phone then paid.

## Cause

The fix of [wallet-1](wallet-1-cancel-misses-a-new-try.md) dated a try only after three waits for the network: a request's catching up, the date for an expiry,
and the device's own owed void. The cancel's void then counted as older than the try.

## Fix

Every call dates its try first (`shell/tries.rs`). The void that the device owed then is passed because it is that void, and not by its time, unless another
void of the try's keys came after the try.

## Tried and wrong guesses

Dating first is not enough, since the device's own void then ends every try that follows an outage. Nor is passing any void of its own: the file keeps only a
key's last, which would hide a cancel just before it.

A command that waited for another process to free the wallet's file was at first dated when it got the file. It is now dated by its start, and by the chain clock that the
file had then. The holder may have read voids meanwhile, so the file keeps for each key the last void that may have been a cancel. The holder's own failures are passed.

## Test

`a_new_try_of_a_request_is_dated_before_it_waits_for_the_network`. `a_new_try_passes_the_void_that_its_device_owed_however_late_that_commits` guards what worked
before.
`a_new_try_that_waits_for_its_file_is_stopped_by_a_later_cancel` has the wait for the file, and `a_new_try_that_waits_for_its_file_passes_the_failure_that_the_holder_voids`
guards that. The first of each pair was seen to fail without its fix.

## Cost

A void that an earlier process sent, and that commits over 2 s after the try began, cannot be told from another device's. The try then fails, and can be given
again. So does one that waits for the file while the holder's own cancel commits.
