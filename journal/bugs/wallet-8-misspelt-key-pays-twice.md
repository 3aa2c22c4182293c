# A key in other capitals paid twice

## Found by

A model that tested the wallet on real processes.

## How it showed

`Invoice-17` on a tablet that had not caught up paid after the phone's `invoice-17`. So did `Überweisung-1` after `überweisung-1`, on one device.

## Cause

The command looked once, before the wallet had caught up, and compared with SQLite's ASCII rules.

## Fix

The check is in the job that places the order, and a guard withdraws the order when another device's transaction has such a key for the same payment. That holds
after a restart too. Keys are compared in Rust, with Unicode's capitals, spaces and composed accents.

## Tried and wrong guesses

A sync before each typed payment would cost round trips and still race. The bindings and the HTTP API are left as they were: a program may count its keys as `a`
and `A`, and has no way to overrule the guard.

## Test

`a_key_in_other_capitals_is_caught_on_any_device_and_in_any_script`. It was seen to fail on the code of 71001ba.

## Cost

`pay --key` compares the last 4,096 keys in Rust and not in SQLite.
