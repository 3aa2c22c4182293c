# A partial cut stopped all blocks, though the leader kept its majority

## Found by

A model that tested the core.

## How it showed

Of five replicas two were down, and the link between the other two followers was cut. The chain stopped after eight more blocks.

## Cause

Replicas only fetched each other's own signatures. A follower that could not dial enough signers proved nothing, and so stopped applying and signing.

## Fix

A probe carries the proofs of the blocks that its peer has been unable to prove for two answers in a row. The leader dials every replica that has a block, so it can always gather a proof and pass it on.

## Tried and wrong guesses

Answering streams with whole proofs does nothing for a follower that cannot dial the leader, and a stream has already passed the block by the time that its proof exists.

## Test

`followers_that_reach_only_the_leader_get_its_proofs` in [proving.rs](../../crates/ledger/replica/tests/rules/proving.rs), which failed with the fix taken out, and `blocks_go_on_while_the_leaders_only_follower_cannot_dial_it` in [limping.rs](../../crates/cli/tests/end_to_end/replicas/limping.rs), which failed against the program of 71001ba.

## Cost

Behind such a cut a follower's blocks are two or three probes late, 200 to 300 ms. Otherwise probes carry two more numbers.
