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

**What is left:** a command that waits for another process to free the wallet's file is dated when it gets the file.

## Test

`a_new_try_of_a_request_is_dated_before_it_waits_for_the_network`. `a_new_try_passes_the_void_that_its_device_owed_however_late_that_commits` guards what worked
before.
The first was seen to fail without the fix.

## Cost

A void that an earlier process sent, and that commits over 2 s after the try began, cannot be told from another device's. The try then fails, and can be given
again.
