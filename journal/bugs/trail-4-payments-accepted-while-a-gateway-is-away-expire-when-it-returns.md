# trail-4: payments that were accepted while a gateway was away expired when it returned

## Found by

A model that tested the other testers' leads.

## How it showed

All gateways restarted in a full pool, one of them late. The others promised the pool's next half minute, which the late one's journal had been promised already. About 30 of 124 later payments expired.

## Cause

A dispatcher forgot a gateway's jobs with its link, and took them back whether they fitted or not.

## Fix

The jobs of the line keep their room until they come again or their deadlines pass. See [The lines share the pool](../lines-share-the-pool.md).

## Test

`a_lost_gateways_promises_keep_their_room_until_their_deadlines` among the dispatcher's tests, and `every_promise_is_kept_through_random_faults`. Both failed before.

## Cost

The room stays taken even if the jobs were proved at another dispatcher, so fewer payments hear `accepted` for one lifetime after a link is lost.
