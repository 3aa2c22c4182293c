# charge-10: a till could keep the account's owner from cancelling a mandate

**Found by** a model that tested holds and mandates.

**How it showed.** The till captured a hold under the key that the cancel of one period would use. `mandate cancel` then always said `key_reused`.

**Cause.** Those keys can be foreseen, and one that was taken refused all the periods.

**Fix.** A period ends only once under any key. So once a key turns out to be taken, before or during the call, the cancel draws random ones.

**Test.** `wallets::hold_ends::another_order_under_a_cancels_key_does_not_keep_a_mandate_alive`.

**Cost.** None.
