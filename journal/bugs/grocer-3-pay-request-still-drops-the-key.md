# grocer-3: `pay_request` made a new try under the link's key, not the caller's

It is what [basket-4](basket-4-pay-request-drops-the-key.md) left.

**Found by** a model that tested the latest fixes to wallets, on real processes.

**How it showed.** A link had failed under its own key. `pay_request(link, key="order-17", again=True)` paid it under that key again, so `receipt` did not know `order-17`, and a second link was paid under it.

**Cause.** Any order under the link's own key took the place of the caller's key.

**Fix.** A failed one does so only until `again` is given. The new try is under the caller's key, and repeats then go to that order.

**Weighed and left.** Taking the caller's key for a new try without `again`, as the tester's script expects. The file does not say which release made the order, so a call that is merely repeated after the upgrade would pay what 71001ba had called failed or cancelled. That call still raises `Failed` in a file that knows of the order, and pays in one that does not. The docstring now gives the rule.

**Test.** `test_a_new_try_of_a_request_is_under_the_key_that_is_given` in [test_wallet.py](../../crates/wallet/ffi/tests/test_wallet.py) was seen to fail without the fix.

**Cost.** None.
