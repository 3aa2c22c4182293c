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

That left the folders of 447d41e, which list no gateways, while a charter does not list those that came with genesis. Such a gateway cannot know that it is the only one, so it no longer assumes it. Remembering its peers on disk would not cover its first start.

## Test

`a_gateway_is_not_alone_while_the_charter_lists_another_that_it_has_not_met` in standby.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). It failed before the fix. So did `a_gateway_whose_folder_lists_no_gateways_does_not_take_itself_for_the_only_one`.

## Cost

To shrink to one gateway, those that were issued later must now be revoked. The only gateway of a network from 447d41e must list itself in its `node.toml`, or its callers stay until they commit.
