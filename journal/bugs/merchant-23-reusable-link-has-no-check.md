# A reusable link had no check

## Found by

A model that tested the merchants' and payrolls' commands on real processes.

## How it showed

A link for 250 that was cut after `amount=25` paid 25.

## Cause

`check` was written only beside an id.

## Fix

It is written whenever the link has a field.

## Tried and wrong guesses

None.

## Test

`a_reusable_link_that_is_cut_short_is_refused`. It was seen to fail on the code of 71001ba.

## Cost

Such a link is 15 characters longer. A program that edits its fields must drop `check`.
