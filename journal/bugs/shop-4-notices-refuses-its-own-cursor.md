# `notices` called its own last cursor lost

## Found by

A model that tested the clients and connectors.

## How it showed

With one server at a time paused, 4 of 1,700 restarts exited with "mistyped, or was lost".

## Cause

It held the cursor against the first tip, which may be stale.

## Fix

It asks for the cursor's block, and refuses only if nobody gives it for 10 s while the chain grows below it. `verify --live` asked for the block first already.

## Test

`a_place_just_past_the_first_tip_is_not_called_lost`. It was seen to fail without the fix.

## Cost

A cursor far past the chain's end is refused after about 12 s, not at once.
