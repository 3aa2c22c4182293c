# pocket-12: a payment to one of two lost addresses was never seen

**Found by** a model that tested phone wallets and their links.

**How it showed.** 40 honest payments to one lost address used up the ration, and hid 700 at the other.

**Cause.** All were searched at once and all were charged for, though one key opened them all.

**Fix.** Searches go in growing batches from one note, and only notes that stay unread are charged for. The rest is caveat-17's fix.

**Test.** `wallets::unread::junk_delays_a_payment_to_a_lost_address_and_does_not_hide_it`.

**Cost.** None.
