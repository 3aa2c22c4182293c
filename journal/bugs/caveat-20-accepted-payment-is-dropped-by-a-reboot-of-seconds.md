# caveat-20: a short restart of every replica's machine dropped an accepted payment

## Found by

A model that tested the manual's limits and warnings.

## How it showed

A payment heard `accepted` 3 s after every replica was killed. Their machines came back with no measure of the outage, the clock leapt, and the payment expired.

## Cause

Gateways promised for 20 s with no block, and a leap passes every deadline.

## Fix

In part. Nobody hears `accepted` while no blocks come. A payment that was accepted *before* the outage still expires in a leap.

## Tried and wrong guesses

Gateways that kept running could bound the outage for the replicas. That makes the ledger's clock trust gateways, and was not built.

## Test

`a_payment_in_an_outage_is_not_called_accepted_and_commits_though_its_phone_has_left`, end to end.

## Cost

Phones stay online through an outage.
