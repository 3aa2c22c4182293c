# cedar-1: the cancel of a list ended another device's accepted payment

**Found by** a model that wrote none of it, with the case `cancels-a-list` of [devices.py](../testing-reservations/devices.py). Rank 1.

**How it showed.** A phone heard `accepted` and left. Another device of the account gave a `pay-list` of 60 rows under other keys, and cancelled one key of it. The phone's payment was never made.

**Cause.** A cancel withdraws the rest of its list, and each withdrawn key went into [the cancel's filter](../whose-cancel.md). Sixty keys set nearly all of its 63 bits, so it passed for any payment's cancel.

**Fix.** A list is one transaction, so any one of its keys finds it. The filter now has the keys that were cancelled, and one for each withdrawn list. Two keys match another single key about once in 8,500.

**What remains.** Dozens of keys that are each cancelled by name still fill the filter, and so does an accepted transaction of dozens of payments. [The manual](../../docs/gateway.md#limits) says so.

**Test.** `the_cancel_of_a_list_may_end_that_list_and_no_other_devices_payment`, which failed before the fix. On processes, the case is now paid.
