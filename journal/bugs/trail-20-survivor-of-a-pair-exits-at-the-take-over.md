# trail-20: the survivor of a pair exits at the take-over, so the shop has no server

**Found by** a model that tested the other testers' leads.

**How it showed.** With the same faults and a round half delivered, the survivor exited.

**Cause.** As for [books-13](books-13-false-payments-lost-at-a-take-over.md). The refused cursor was taken for a slip of the hand.

**Fix.** The same.

**Test.** `no_cursor_is_refused_on_the_word_of_gateways_that_may_lack_its_block`.

**Cost.** None.
