# charge-2: one mandate that was about to expire made a whole run expire

**Found by** a model that tested holds and mandates.

**How it showed.** 0 of 80 rows were charged.

**Cause.** A transaction's deadline is its soonest expiry, so each attempt died with the next row.

**Fix.** Captures with less time left than a transaction takes go after the others. That time is a round trip, the quoted wait and four proofs, and doubles with each attempt that comes to nothing. Among the rest, those with the most time go first.

**Test.** `holds::queues::holds_that_are_about_to_expire_take_no_others_with_them`.

**Cost.** A few more transactions for a run that has such rows.
