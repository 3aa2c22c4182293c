# `receipt` printed a lost payment's receipt

## Found by

A model that tested the clients and connectors, as a lead.

## How it showed

As the first command after a loss of blocks, it printed a receipt for a payment that was gone.

## Cause

It answered from the file for any payment that cannot be taken back.

## Fix

[It asks for the newest block](../../crates/wallet/store/src/shell/live.rs), and catches up if that shows a restore which the file does not know.

## Tried and wrong guesses

Always catching up was weighed and left: it needs the passphrase and the file's lock, and takes the whole time-out with no network.

## Test

`no_receipt_is_given_for_a_lost_payment_as_the_first_command_after_the_loss`. It was seen to fail without the fix.

## Cost

One read. With no answer in 2 s it goes by the file, as before.
