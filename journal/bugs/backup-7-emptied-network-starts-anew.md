# A resumed network began anew when every machine was replaced

## Found by

A model that tested backups and restores.

## How it showed

After one resume the store held backups of the later chain alone. Replicas that were started on empty machines took no notice of them, and served a new chain from genesis.

## Cause

Only backups of the disk's own chain counted as witnesses, and an empty disk is on chain 0.

## Fix

Empty disks no longer need a witness to wait: see [the second chain from genesis](operator-10-second-chain-from-genesis.md).

## Tried and wrong guesses

Counting any chain's backups as marks would let a drill hold production's replicas. It would also leave a network with default stores unprotected, since those are lost with the machines.

## Test

`replicas_that_lose_every_disk_and_witness_wait_for_a_resume` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). It failed against the program of 71001ba.

## Cost

None of its own.
