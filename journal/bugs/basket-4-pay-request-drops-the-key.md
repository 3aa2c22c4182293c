# basket-4: the bindings' `pay_request` dropped the caller's key

**Found by** a model that tested the clients and connectors, on real processes. 71001ba has the same code.

**How it showed.** An app paid two links for one order under the key `order-17`, and both were paid. `cancel` and `receipt` did not know that key.

**Cause.** A link's own key was preferred to the caller's. The command line and the HTTP API do the opposite.

**Fix.** The caller's key is used. If the file has an order under the link's own key, that one answers, so that repeating a call made under 71001ba neither raises nor pays what was cancelled.

**Weighed and left.** Refusing a key beside a link that has one, which would stop every app that always gives a key.

**Test.** `test_a_request_is_paid_under_the_key_that_is_given` in [test_wallet.py](../../crates/wallet/ffi/tests/test_wallet.py) was seen to fail without the fix.

**Cost.** 71001ba's docstring said that `key` is for a link that has none. An app that gives one anyway must now use it, and not the link's, for `receipt` and `cancel`, and give the same one when it repeats the call.
