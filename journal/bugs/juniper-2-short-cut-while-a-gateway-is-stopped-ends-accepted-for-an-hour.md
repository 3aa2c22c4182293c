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

## What is left

- With two gateways away, the wait is as before. So it is with one away and a revoked one that is still listed, since that one may have stood by before it was revoked.
- By reading: an unknown journal that has outlived its hour is never told as settled, so a gateway that restarts later waits for its own hour. Revoking the absent gateway ends that.

## Test

In [absences.rs](../../crates/gateway/machine/tests/rules/absences.rs), `a_cut_from_the_replicas_beside_a_stopped_gateway_stops_neither_claims_nor_promises`. `gateways_that_were_cut_off_promise_nothing_if_an_absent_one_may_have_had_a_standby` guards the first two options above.

## Cost

One more list in a bulletin, which is empty while every gateway runs.
