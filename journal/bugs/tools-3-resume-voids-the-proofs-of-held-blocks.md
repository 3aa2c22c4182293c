# A resume voided the proofs of blocks that rolled-back replicas had made

## Found by

A model that tested the operator's tools, after the first fixes.

## How it showed

Disks were rolled back to before a replica's key was replaced. While held they made empty blocks with the old keys. After the resume those had no valid proof: the audit failed for good, and a replica whose checkpoint was among them could not start.

## Cause

A charter ends a set of keys at a height of the lost chain, and the resume ordered that charter again as it was. On a shorter chain the same mistake let replaced keys prove blocks above the tip.

## Fix

If the disks may hold blocks past an end, the resume [signs a charter](../../crates/ops/cluster/src/loss/key_sets.rs) that ends the set above the kept blocks.
Once the network serves, it lowers every end that is above the tip. A replica's own checkpoint may also be proved by the charter that it holds, so that the replica can start and be asked.

## Tried and wrong guesses

- The first fix asked only whether the first block past each end was still proved, which [is not enough](admin-6-second-resume-voids-proofs.md).
- Setting every end to the tip would let stolen keys forge the old blocks in between, where nothing was rolled back.
- Lowering the ends before the announcement races with held replicas that still rightly use those keys.

## Test

`blocks_that_rolled_back_replicas_proved_with_replaced_keys_stay_proved` and `keys_that_were_replaced_in_lost_blocks_prove_nothing_above_the_resumed_tip` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). Both failed against the program of 71001ba.

## Cost

Such a resume orders up to two more charters, in a drill too. Replaced keys can prove blocks above the tip [until the last of those](admin-2-cut-off-resume-leaves-replaced-keys-valid.md).
