# pocket-6: a phone that claims late could never take a payment back

**Found by** a model that tested phone wallets and their links.

**How it showed.** At a round trip of 200 ms, `reclaim` never ended.

**Cause.** The phone fetches its waiting notes' paths ahead, and each time threw away the path that the reclaim had fetched.

**Fix.** It fetches nothing ahead while a note is due or an order waits.

**Test.** `sweeps::a_waiting_note_holds_up_no_reclaim_on_a_slow_link`.

**Cost.** None.
