# books-1: after a closing, the repeat of a committed refund says "nothing was refunded", and the manual's next step pays it twice

**Found by** a model that tested a merchant's work.

**How it showed.** A refund committed, its sale was closed, and the repeat said "nothing was refunded". The manual then had the shop pay by hand.

**Cause.** `plan_refund` looked for the sale before it looked at the refund's own key.

**Fix.** With no sale, a part that is made or under way is planned from its stored order. A failed one gives its failure, and a new one is refused with the sum of the other parts.

**Test.** `a_refund_repeats_after_its_sale_is_closed_and_the_period_is_refused`.

**Cost.** None.
