# trail-2: a restarted gateway's claims beat payments that another had accepted

## Found by

A model that tested the other testers' leads.

## How it showed

A gateway was killed and restarted in a stall, with claims in the leader's log. Another then accepted 8 payments for their nonces, and all 8 were lost, in 4 of 4 runs.

## Cause

Peers took the new process's empty answer as naming every rival.

## Fix

After any gateway starts, each gateway waits until all that it may have sent is too old. See [the evidence for `accepted`](../accepted-on-evidence.md).

## Tried and wrong guesses

Two blocks were suggested. Three closed blocks can await their proofs with the claim in a fourth, and a batch can lie in a follower's socket for longer.

## Test

`a_claim_that_has_left_bars_its_nonce_whatever_becomes_of_its_gateway` in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). The simulation's storm of rivals covers the family.

## Cost

Nobody hears `accepted` for 68 blocks after a gateway starts or is found gone.
