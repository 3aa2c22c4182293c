# charge-4: captures that alternated with payments stalled the wallet

**Found by** a model that tested holds and mandates.

**How it showed.** At 25 of each a second, half gave up.

**Cause.** A transaction took only the unbroken run of one kind at the front of the queue.

**Fix.** It takes those of its kind among the first 2,048 waiting orders. No capture passes a policy or a rotation, nor goes beyond the balance cap.

**Test.** `holds::queues::captures_and_payments_that_come_in_turn_share_two_transactions`.

**Cost.** A capture and a payment that wait together may commit in either order.
