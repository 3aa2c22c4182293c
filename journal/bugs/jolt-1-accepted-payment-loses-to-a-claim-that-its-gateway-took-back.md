# jolt-1: an accepted payment lost to a claim that its gateway had taken back

## Found by

A model that tested the whole cluster under faults.

## How it showed

With one of three gateways stopped, a claim reached only the leader's log in a stall. A payment for its nonce heard `accepted` at the same gateway, and the claim committed. All 8 were lost in 6 of 6 runs.

## Cause

The gateway took back its unstored batches whenever blocks stopped and a peer was silent, and then treated their claims as never sent. The leader may have such a batch all the same.

## Fix

Nothing is taken back. A job that has left contests its nonce until a block decides it or its reference is too old. See [the evidence for `accepted`](../accepted-on-evidence.md).

## Tried and wrong guesses

A flag on a recalled job was suggested. It would survive no restart, and the wait for strays makes recalls needless.

## Test

`a_claim_that_has_left_bars_its_nonce_whatever_becomes_of_its_gateway` in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). The simulation's storm of rivals covers the family.

## Cost

Nobody hears `accepted` for 68 blocks after a gateway starts or is found gone.
