# charge-11: after `hold` had answered, its money was in no field of the balance

**Found by** a model that tested holds and mandates.

**How it showed.** `balance --offline` gave `held` 0, and `holds --offline` did not know the id that had just been printed.

**Cause.** A receipt does not give its notes' positions, and the file counted only notes that have one.

**Fix.** The balance counts the holds, mandates and reclaimable payments of such a transaction from its orders. A hold's call also waits for the read of its position, for about 2 s at most. If the network is gone by then, only `holds --offline` lacks it.

**Test.** `wallets::hold_ends::money_that_may_come_back_is_in_the_balance_as_soon_as_its_order_is_answered`.

**Cost.** A hold answers one round trip later. A payment waits for nothing more.
