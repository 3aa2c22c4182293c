# Another account's cursor is accepted

## Found by

A model that tested the clients and connectors, as a lead.

## How it showed

`watch --cursor`, given the first cursor of another shop, went on after its own first payment.

## Cause

A cursor is a number made from the claim's nonce and its place in it, so most accounts have the same ones.

## Not fixed

Shops store the numbers of 71001ba, which must go on working. Mixing the account into new ones needs a point from which all devices of an account do so. It was not tried.

## Test

`test_another_accounts_cursor_is_refused` is expected to fail.
