# `--on-device` sent witnesses to the pool in silence

## Found by

A model that tested the clients, following up other tests' leads and the journal.

## How it showed

Two devices of one account paid at once, both with `--on-device`. The pool opened 9 witnesses of 80, and nothing was said.

## Cause

After two lost races a device asked the pool, so that a quicker one could not starve it. Between equals, two losses in a row are plain luck.

## Fix

A device goes on racing for 15 s before it asks the pool, and then says so. It also says when its proof was refused.

## Tried and wrong guesses

Never asking the pool starves a slower device for as long as the other is busy, its void included, which an earlier simulation had found ([last
caveats](../last-caveats.md)).

## Test

`a_device_that_proves_slowly_is_not_starved_by_a_busy_one_that_proves_sooner` now also checks when the pool is asked, and that the user is told. Its check of
the time was seen to fail on the code of 71001ba.

## Cost

A device that is truly starved waits 15 s longer.
