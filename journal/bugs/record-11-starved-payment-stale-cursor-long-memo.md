# A request was paid again, a claim missed notes, and a payment starved

## Found by

A model that read the record.

## How it showed

1. Release 447d41e paid a request with a long memo under a key of the user's. Scanned again, it was paid again.
2. After a short restore that nobody recorded, `claim_note` read on from a cursor of the lost chain, and passed over a note.
3. Beside a till that claims without a break, the account's other device waited 30 s for its first payment. With a round trip of 625 ms or more it never got a turn.

## Cause

1. That release left the id out of the memo if the two did not fit.
2. The check for a stop of the chain allowed for a sixteenth of the time since the last read, which is meant for listeners.
3. The till paused once in 30 s until it had seen another device's transaction, and only for as long as a good link needs.

## Fix

1. If a request's memo must be cut, the history is searched for a payment with its payee, amount and whole memo, and no id. The order is then refused and names that key, and
   `--again` pays. A device that reads such a payment only as it catches up withdraws its order. So it does for one that names the request only by its key, which was missed too.
2. A `claim_note` with no subscription gets no allowance.
3. A watching device pauses for 1.2 s after 3 s of claims, for 2.4 s after 10 s, and for 4.4 s after 45 s.

## Tried and wrong guesses

The refusal is not called a repeat, since another invoice can have the same memo and amount. Release 0.1.0 named no request at all, but matching its payments would refuse
any second purchase at the same price.

Shorter turns alone were tried first. In virtual time they left a phone with a round trip of 625 ms or more starving, since the length of the gap is what counts.

With only the shortest and the longest gap, the first case on real processes took 2 to 20 s. Its relay holds each piece for 100 ms, one at a time, so a call there takes about
400 ms. Hence the middle gap. That case allows 5 s, which holds only by luck, so it stays an expected failure.

**What is left:** a slower phone waits for a longer gap. From a round trip of about 1.5 s a phone can still starve. The slowest link would need every busy till to stop for 12 s. Only a signal through the
gateways could aim the pause, and the rivals may be at different ones.

## Test

`a_request_whose_id_an_earlier_release_left_out_is_not_paid_under_another_key`, `a_claim_of_one_note_misses_no_other_after_a_short_unannounced_restore` and
`a_payment_gets_past_a_device_that_claims_a_stream_of_notes`, whose limit fell from 32 s to 5 s. Each was seen to fail without its fix.
`a_phone_on_a_poor_link_gets_past_a_device_that_claims_a_stream_of_notes` has the longer gaps and failed without the middle one, and its twin for the slowest link is expected to fail.

## Cost

Under an unbroken stream, about 40% of a watching device's claims wait for a gap, by calculation, where 4% did. `Options.alone` leaves none. A `claim_note` may
take one more call. A request whose memo and id fill the note costs a pass over the history.
