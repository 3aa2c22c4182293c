# Another account's cursor is accepted

## Found by

A model that tested the clients and connectors, as a lead.

## How it showed

`watch --cursor`, given the first cursor of another shop, went on after its own first payment.

## Cause

A cursor is a number made from the claim's nonce and its place in it, so most accounts have the same ones.

## Why no fix is possible

No rule on the number alone can tell the two apart. 71001ba promises that a cursor holds on a restored wallet, and such a wallet is given the same number, and has the same file, whether the shop stored it or took it from another account.

New numbers that mix the account in were weighed and not built. A device of 71001ba would go on giving the same payment its old number, and a shop that knows its payments by their cursors would book each twice after a replay or beside such a device. The ledger has no mark from which every device of an account would change over. Nor is a new account such a mark, since 71001ba can restore it, and would refuse the new numbers.

So a number that 71001ba gives for one account must be taken by that account, and it gives the same number for the other. An option that names the account would be safe, but would leave the bare cursor as it is.

## Test

`test_another_accounts_cursor_is_refused` is expected to fail.
