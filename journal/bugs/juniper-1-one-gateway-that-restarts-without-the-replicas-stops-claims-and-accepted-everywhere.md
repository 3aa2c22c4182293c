# juniper-1: one gateway that restarted without the replicas stopped claims and `accepted` everywhere

## Found by

A model that tested the fixes for `accepted`. The fix for [beacon-1](beacon-1-accepted-payment-loses-to-an-earlier-rival-that-a-returning-gateway-kept.md) had caused it, and no release had it.

## How it showed

One of three gateways had accepted payments, and restarted while it could not reach the replicas. At the two that were well, nobody heard `accepted` for as long as that lasted. An unrelated claim waited 26 s, and had not committed after 56 s when the gateway was restarted every 20 s.

## Cause

A gateway takes its journal up only once it has a block, and says until then that it is recovering. Its peers answered each such run by dropping the holds of the last one within 3 s, and calling its journal unknown. They threw away a complete list of its jobs, and then waited for it.

## Fix

A restart adds no job to a journal, so it no longer changes what a peer knows of it. The holds of the earlier run stay in force until the new run has named its jobs, and only then do their last 3 s begin. Both halves are needed: with the first alone, a rival of a journaled payment could be accepted.

If the journal was unknown already, the claims' 30 s begin again when its gateway is first heard, as before, and not at its later restarts.

The other option was to announce the journal's holds without a block. That would also serve a gateway that starts meanwhile. But announcing holds again after a lost bulletin, and ending them, both work on the table of jobs, which needs a chain.

## What is left

A gateway that starts while another has a journal and no block cannot name that one's jobs, and waits as it does for one that is away.

## Test

In absences.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)): `a_gateway_that_restarts_without_the_replicas_stops_neither_claims_nor_promises`, `a_journal_keeps_its_nonces_while_its_gateway_has_had_no_block` and `restarts_with_an_unknown_journal_do_not_keep_claims_waiting`.

## Cost

While a restarted gateway has no block, the nonces that its last run held stay held until their jobs' time is over, also those that it had not promised.
