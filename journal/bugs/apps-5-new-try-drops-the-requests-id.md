# A new try dropped its request's id

## Found by

A model that tested the bindings, the HTTP API and the command line on real processes.

## How it showed

`pay LINK --key lunch --again`, after a plain payment under that key had failed, went out with no id and no return address. The request stayed open and was paid
again.

## Cause

An order was matched to an earlier release's form of it, whatever had become of that.

## Fix

A new try is not matched to an order that has failed.

## Tried and wrong guesses

Matching only committed and unfinished orders would turn the plain repeat of an old failure into `key_reused`.

## Test

`a_new_try_that_pays_a_link_names_its_request`. It was seen to fail on the code of 71001ba.

## Cost

None.
