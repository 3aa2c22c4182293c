# beacon-2: a claim took an accepted payment's nonce when gateways restarted seconds apart

**This is fixed for a gateway that is back within 30 s, and open beyond that.**

## Found by

A model that tested the fixes for `accepted`, first in a random storm.

## How it showed

Five payments were accepted, and every gateway was killed. Theirs started 3 s after the others. Each account's other device sent a claim meanwhile, and all five claims won.

## Cause

Holds are only in memory. A gateway that had started held claims back for one second, whether or not it had heard what its peers' journals held.

## Fix

A claim with no payment on it waits while any peer's journal is unknown, in the sense of [beacon-1](beacon-1-accepted-payment-loses-to-an-earlier-rival-that-a-returning-gateway-kept.md). It also waits for a gone gateway's hold on its own nonce, unless a standby has taken that job up.
A gateway announces the holds of its journal as it takes them up, and says until then that it has more.

## What is left

The wait ends after 30 s. Without a bound, one gateway that never returns from a power cut would stop every claim in the network for an hour, to guard a race between two devices of one account.
Nothing that runs knows which nonces the absent journal holds. Standbys that journal their copies would know, unless they are away too. That doubles the writes, and was not built.

## A wrong first try

At first claims waited for every hold of a gone gateway. `a_hold_ends_with_its_job_at_the_gateway_that_took_it_up` then failed: the standby had taken the job up and seen it end, and the claim still waited.

## Test

`a_claim_waits_for_a_gateway_that_restarts_later_than_the_rest_but_not_for_ever`, in [evidence.rs](../../crates/gateway/machine/tests/rules/evidence.rs). The case among the known issues shows what is left.

## Cost

After every gateway has restarted, claims commit only once the last is back, or after 30 s. Payments do not wait, and they take their notes along.
