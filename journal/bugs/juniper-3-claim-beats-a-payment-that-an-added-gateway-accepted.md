# juniper-3: a claim beat a payment that an added gateway had accepted

## Found by

A model that tested the fixes for `accepted`. It is a part of [beacon-2](beacon-2-claim-takes-an-accepted-payments-nonce-when-gateways-restart-a-few-seconds-apart.md) that its fix missed.

## How it showed

A gateway was added with `credential issue gateway`, and accepted five payments. Gateways and replicas were killed and restarted, the added one 10 s late. Each account's other device sent a claim meanwhile, and all five claims won. With a gateway that `init` had made, the claims waited.

## Cause

A gateway waited only for the journals of peers that it had met, in its `node.toml` or in a roster. Rosters are in the replicas' memory, and forget after 20 s. So the restarted gateways did not know that the added one existed. They could also say `accepted` without it.

## Fix

The feed of blocks now carries the numbers of the register's gateways, beside its other requirements. A gateway thus knows every other from its first block, whether or not it has an address for it.
One that is issued while this gateway is in touch can have promised nothing, so issuing pauses no promise. One that only the register has named is forgotten when it is revoked, which also serves a drill.

| Option that was not built | Why not |
|---|---|
| Count the charter's `added_gateways` | An entry has no number, and peers are known by number |
| Keep the peers that were met on disk | It misses a gateway that was down meanwhile, or has a new disk |
| Have the rosters name the register's gateways | An answer is in no order with the blocks, so "issued while in touch" could not be told |

## Test

`a_gateway_that_only_the_register_names_is_waited_for_unless_it_was_issued_meanwhile` in absences.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)), and end to end `a_restarted_standby_knows_of_an_unlisted_gateway_that_stays_away_and_commits_its_payments`.

## Cost

A gateway that was issued and never started counts as away after every other has restarted together, as one that `init` made always did. The alarm names it.
