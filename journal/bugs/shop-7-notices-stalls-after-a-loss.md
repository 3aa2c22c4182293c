# `notices` stalled for as long as a lost stretch

## Found by

A model that tested the clients and connectors.

## How it showed

After a restore from a backup that was 40 s old, it printed nothing for 40 s, and only then reported the loss.

## Cause

Every read asked for at least the highest block seen, so it never got a header of the restored chain.

## Fix

Beside its other reads, it asks for the newest block with no minimum every 2 s.

## Tried and wrong guesses

Dropping the minimum from the other reads was weighed and left: it is what moves them off a gateway that lags.

## Test

`notices_reports_a_loss_before_the_chain_is_as_long_again`. It was seen to fail without the fix.

## Cost

One small read every 2 s.
