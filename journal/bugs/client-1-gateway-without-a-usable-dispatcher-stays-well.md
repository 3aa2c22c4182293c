# A gateway whose only dispatcher could not prove called itself well

## Found by

A model that followed up leads about clients.

## How it showed

One gateway lost its link to the sound dispatcher, and the other dispatcher lost the replicas or the provers. 66 of 76 accepted payments expired there, beside an idle standby with a working pool.

## Cause

A gateway had a pool if any dispatcher was connected, whether or not it could use it. That it reached no prover fed only its status page, since a pool with no provers is nobody's fault.

## Fix

Bulletins say whether their sender reaches a prover. A gateway that has reached none for 2.5 s while another does is stuck: it refuses `Prove`, and its standby takes its jobs up.

## Tried and wrong guesses

One second, as for a lost dispatcher, would be too soon. Where each gateway reaches only its own dispatcher, provers change sides every 2 s, and both gateways would keep sending their wallets away.

## Test

`a_gateway_that_alone_reaches_no_prover_leaves_its_jobs_and_callers_to_another` in standby.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). It failed before the fix.

## Cost

A field in each bulletin. A gateway of the last release never sets it, which is taken as no evidence.
