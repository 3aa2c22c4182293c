# charge-13: a capture that was lost with its block could not be found by its payment id

**Found by** a model that tested holds and mandates.

**How it showed.** `GET /v1/payments?note=` gave 404, and the history's lost entry had no `note` and no memo.

**Cause.** The history listed a capture from its order alone. The look-up by id found the hold uncaptured, and did not look among the lost.

**Fix.** A capture's entry takes its id, memo and payer from its hold, which is in the file or among the lost notes. That needs no new fact, so it also holds for losses that 0.5.0 found.

**Test.** `wallets::hold_ends::a_lost_capture_is_found_by_its_payment_id_whether_or_not_its_hold_is_left`.

**Cost.** One look-up for each capture that is listed.
