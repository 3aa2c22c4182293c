# `--on-device` asked the pool in silence when its proof was late

## Found by

A model that tested the wallet on slow links and with no signal, on real processes.

## How it showed

A `pay --on-device` was suspended for 10 s during its proof. The pool then got the witness, and nothing said so. Each long proof on the device was also announced as "the proving pool is busy".

## Cause

[client-14](client-14-on-device-sends-witnesses-silently.md) left two ways to the pool with no event: a proof that outlasts its window, and one that fails.

## Fix

Both give `Event::ProofMissed`, which the command line prints. With a device key, the expected wait no longer names the pool.

## Test

`a_device_whose_proof_outlasts_its_window_says_that_it_asks_the_pool`. It was seen to fail without the fix.

## Cost

None.
