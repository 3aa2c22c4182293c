# caveat-14: an accepted payment lost to the claim of a gateway that died in a stall

## Found by

A model that tested the manual's limits and warnings.

## How it showed

A gateway died with 8 claims in a stalled leader's log. After 3 s another accepted payments for their nonces, and all 8 were lost.

## Cause

Peers stopped waiting 2 s after the dead gateway's lease had lapsed, whether or not a block had come.

## Fix

The wait is counted in blocks alone, and lasts as long as a reference does. See [the evidence for `accepted`](../accepted-on-evidence.md).

## Test

`a_claim_that_has_left_bars_its_nonce_whatever_becomes_of_its_gateway` in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). The simulation's storm of rivals covers the family.

## Cost

Nobody hears `accepted` for 68 blocks after a gateway starts or is found gone.
