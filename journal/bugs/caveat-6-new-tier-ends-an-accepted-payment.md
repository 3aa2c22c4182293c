# caveat-6: a new base tier ended a payment that was accepted

## Found by

A model that tested the manual's limits and warnings.

## How it showed

A payment of 250 heard `accepted` in a short pool. The operator ran `tier base --daily-cap 50000 --plain-transactions 0`, and the payment never committed.

## Cause

A witness is checked under one rulebook and proved under the next, which may refuse it. Nothing tied a new rulebook to the promises that were open.

## Fix

`tier base` and `tier officers` pause `accepted` at every gateway, wait until no promised job is left, and only then order the rulebook. The pause is a lease of 5 s that the command renews, so one that is killed leaves nothing behind.
A job that came before the pause ended is never promised, as its check may be of the old rules.

Each gateway names the others whose journals may have jobs. If one of those does not answer, the command refuses, and `--now` goes on.

## Options that were not built

| Option | Why not |
|---|---|
| Only wait until no gateway holds a promise | In an overload that never happens, and otherwise a promise can be made just after the look |
| Announce the rulebook in the register, and check witnesses under both | A new format, a second check, and a bound on a promise's length |
| Prove a promised job under its old rulebook | The ledger would have to trust a gateway's word on which jobs are old |

## What the first fix missed

All three were found by reading.

| Gap | Fix |
|---|---|
| Revoking an officer changed the rulebook at once | Its key is still revoked at once, and the rulebook then waits like any other. `--now` is for a theft, where ending those payments is the point |
| A dispatcher remembers a queued job's check, so a copy at a second gateway could be promised on it after the pause | A copy is not told of a check from before the rulebook changed. It is answered when it commits |
| A payment from after the pause was promised with its ancestors from before it | The pause counts for every ancestor that is not promised yet |

## Test

`new_tiers_wait_for_the_accepted_payments_that_they_would_refuse`, end to end, and `a_pause_tells_of_open_promises_and_no_job_from_before_its_end_is_promised` among the gateway's.
For the gaps, `the_end_of_an_officers_certificates_waits_for_accepted_payments_too` and the dispatcher's `a_copy_is_not_told_of_a_check_that_was_made_under_an_earlier_rulebook`.

## Cost

In an overload the command takes as long as the promised queue. Nobody hears `accepted` meanwhile, nor for 5 s afterwards.
A revoked officer's certificates count for that long too, and while a gateway does not answer, unless the operator gives `--now`.

## The same in `tally upgrade`

`tally upgrade` and `tally up` also dropped revoked officers from the rulebook, with no pause. The fixer found that by reading, and it showed on real processes.
An officer was revoked while the gateway was down, so its certificates still counted. A payment under one heard `accepted`, `tally upgrade` ran, and the payment never committed.

One function both dropped officers and raised the bound on fees owed. The upgrade needs the second at its first step, and that refuses no payment, so they are now apart. All three commands drop officers through one call, which waits.
The upgrade does that last, and only once 0.5.0 is shut out, since a gateway of that release cannot pause. Until then the certificates count as they did under 0.5.0, and `tally status` says so.

The test is `an_upgrade_that_ends_a_revoked_officers_certificates_waits_for_accepted_payments`.
