# `--on-device` sent witnesses to the pool in silence

## Found by

A model that tested the clients, following up other tests' leads and the journal.

## How it showed

Two devices of one account paid at once, both with `--on-device`. The pool opened 9 witnesses of 80, and nothing was said.

## Cause

After two lost races a device asked the pool, so that a quicker one could not starve it. Between equals, two losses in a row are plain luck.

## Fix

A device goes on racing for 6 s before it asks the pool, and then says so. It also says when its proof was refused.

## Tried and wrong guesses

- Never asking the pool starves a slower device for as long as the other is busy, its void included, which an earlier simulation had found
  ([last caveats](../last-caveats.md)).
- Our first fix waited 15 s from the first loss. It passed the quick seeds and failed one of 200: two devices that each took 4.4 s over a proof had not
  worked off their backlog 90 s after the storm. The 6 s count from the start of the first lost race, so a device that needs 3 s or more does as before.

## Test

`a_device_that_proves_alone_shows_the_pool_no_witness_for_a_few_lost_races`. It was seen to fail with no wait.

## Cost

A quick device that is truly starved waits up to 6 s for each transaction. The pool then still sees its witness.
