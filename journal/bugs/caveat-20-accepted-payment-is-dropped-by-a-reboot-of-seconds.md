# caveat-20: a short restart of every replica's machine dropped an accepted payment

## Found by

A model that tested the manual's limits and warnings.

## How it showed

A payment with 120 s to live heard `accepted`, before or just after every replica was killed. Their machines came back 5 s later with no measure of the outage, the clock leapt, and the payment expired.

## Cause

Gateways promised for 20 s with no block. And only replicas measured an outage, though the gateways had run through it.

## Fix

Nobody hears `accepted` while no blocks come.

Each call of a gateway to a replica's roster says how long ago its newest block came. A leader with no other measure takes that, if its own date gives the same length to within 2 s.

## Tried and wrong guesses

The first fix stopped at the first part, since the second would make the ledger's clock trust gateways. A thief with one gateway could then end every reclaim window and recovery delay, or keep a deadline open.
[Dates alone](../leaps.md) cannot be trusted either. But the two fail for unrelated reasons, so each checks the other, and a disagreement still leaps. A thief gains at most 2 s, unless the leader's date is wrong as well.

At first a gateway reported any block. A test of leaps then once saw no leap. By reading, a gateway that had restarted too took the old tip for new, and the date agreed since the outage was short.
With a date that resumes where it stopped, that would have left out an outage of any length. A gateway now reports only once it has seen the chain move for 2 s.

## What no design can remove

If the gateways' machines restart too, as under `tally up`, no clock has run through the outage. Take two histories: an outage of 5 s, and one of an hour after which the dates come back 3,595 s slow.
Every disk and every clock reads the same in both, so the network does the same in both. If it commits the payment, then in the second it does so an hour after its payer gave up and paid another way. So it must commit it in neither, or trust the date.

## Test

`accepted_payments_outlive_a_restart_of_every_replicas_machine` and `a_payment_in_an_outage_is_not_called_accepted_and_commits_though_its_phone_has_left`, end to end, and `a_gateway_measures_an_outage_only_if_the_date_agrees`.

## Cost

Phones stay online through an outage. A leap comes up to a second later, while the leader waits for a gateway's call. One whose call came later was not waited for, which was [juniper-4](juniper-4-clock-leaps-past-accepted-payments-if-gateways-reconnect-seconds-late.md).
