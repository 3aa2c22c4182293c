# A network that had grown from one gateway said `accepted` with no standby

## Found by

A model that followed up leads about clients.

## How it showed

A second gateway was issued, and was later down for 25 s. The first restarted, said `accepted` of 35 payments on its own word, and lost them when it was killed.

## Cause

A gateway was alone if it knew of no other. Its `node.toml` does not list later ones, and the replicas' roster forgets a gateway after 20 s.

## Fix

A gateway is not alone while the newest charter lists an added gateway other than itself.

## Tried and wrong guesses

A charter gives no index or zone, so it cannot replace the roster: it only shows that somebody is missing. A gateway finds itself there by its datagram key, as the address may be a public one.

Still open: a folder of 447d41e lists no gateways, and a charter does not list those that came with genesis. Such a gateway is still alone until the roster names another. Listing them in its `node.toml` closes that.

## Test

`a_gateway_is_not_alone_while_the_charter_lists_another_that_it_has_not_met` in [standby.rs](../../crates/gateway/machine/tests/rules/standby.rs). It failed before the fix.

## Cost

To shrink to one gateway, those that were issued later must now be revoked.
