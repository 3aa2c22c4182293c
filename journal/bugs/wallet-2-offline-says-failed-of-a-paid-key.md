# With no network, a paid key was called failed

## Found by

A model that tested the wallet on real processes.

## How it showed

The phone had `rent` as failed, and the tablet had since paid it with `--again`. With no signal the phone's `pay` said `failed` and its `cancel` said
`cancelled`.

## Cause

`catch_up` took an unreachable network for success, and the callers answered from the file.

## Fix

`catch_up` says whether it got through. If not, a stored failure is `unknown`, unless the wallet is `alone`. So is a revocable payment that another device could
have taken back, and a cancel of a key that the file does not have. A repeat also waits for a void that the ledger lacks. `cancel` no longer answers from a
failure at all ([wallet-1](wallet-1-cancel-misses-a-new-try.md)).

## Tried and wrong guesses

Calling every offline repeat `unknown` was considered. No device can undo a final payment, so that answer stands. An offline `--again` is still saved: any void
that it reads later stops it.

## Test

`with_no_network_only_an_answer_that_no_device_can_undo_is_repeated`. It was seen to fail on the code of 71001ba.

## Cost

Those answers need the network.
