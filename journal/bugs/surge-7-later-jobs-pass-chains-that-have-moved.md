# Later jobs passed accepted chains that had moved

## Found by

A model that tested gateways and the pool, on real processes.

## How it showed

In a pool of 10 proofs a second, 25 to 31 accepted payments in chains of four expired when the dispatchers were restarted in turn. On 71001ba 136 did.

## Cause

A job that has moved comes with its promise, and is checked afterwards. The check spaced the chain out again, behind all that had come since.

## Fix

Neither its check nor the ordering of its chain puts a light account's promised payment back, except behind its parent ([shares.rs](../../crates/pool/dispatch/src/machine/shares.rs)).

## Test

`no_later_job_passes_short_chains_that_have_moved` in [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs) failed without the fix, with 52 of 152 dropped. In one run of the finder's script none of 159 expired.

## Cost

None beyond that of [tide-3](tide-3-short-chains-are-promised-too-much.md).
