# juniper-2: a short cut while a gateway was stopped ended `accepted` for an hour

## Found by

A model that tested the fixes for `accepted`. The fix for [beacon-1](beacon-1-accepted-payment-loses-to-an-earlier-rival-that-a-returning-gateway-kept.md) had caused it, and no release had it.

## How it showed

One of three gateways was stopped, with an empty journal. The other two lost the replicas for 12 s. Afterwards nobody heard `accepted`, and a claim took 27 s.

## Cause

A gateway that has missed 64 blocks must assume that an absent peer came back meanwhile, made promises and left. It forgot what it knew of every journal. Only a gateway that had stayed in touch could tell it better, and none had.

## Fix

A promise takes a standby, which has its hold. So a gateway now keeps what it knew, marked as doubted, and tells the others for which absent peers it knows of no open job (`settled_here`). Once it is in touch again, and *every* other gateway says that of the absent one, nobody can have stood by for it, and the doubt ends. A gateway that has restarted says nothing of the kind, since it has forgotten.

| Option that was not built | Why not |
|---|---|
| Never doubt a settled journal | The absent gateway may really have come and gone |
| Believe any one peer that doubted too | Two others may have gone on together |
| Ask the rosters when the absent one last called | They forget old entries, and all of them at a restart, so a missing entry proves nothing |

That left two cases. With two gateways away, or one away and a revoked one still listed, the wait was as before. And a journal that had outlived its hour was never told as settled, so each restart cost another hour.

## The second fix

A roster now says how long it has run, and when every gateway last called in that time. So a missing entry does prove something. A gateway promises only within a lease of a majority's answers.
If a majority has had no call from the absent one since before this gateway lost touch, the doubt ends, however many are away. The hour counts from that last call too, and a journal that outlives it is settled.

The first rule stays, for a cut in which most replicas have restarted. If they have, and two gateways are away, nothing shows whether those two ran meanwhile. Waiting is then right, and the alarm names them.

## Test

In absences.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)), `a_cut_from_the_replicas_beside_a_stopped_gateway_stops_neither_claims_nor_promises`. `gateways_that_were_cut_off_promise_nothing_if_an_absent_one_may_have_had_a_standby` guards the first two options above.
For the second fix, `the_rosters_tell_gateways_that_were_cut_off_that_two_absent_ones_have_not_been_back` and `the_hour_for_an_absent_gateway_counts_from_its_last_call_and_is_not_waited_twice`.

## Cost

One more list in a bulletin, which is empty while every gateway runs, and likewise in a roster's answer.
