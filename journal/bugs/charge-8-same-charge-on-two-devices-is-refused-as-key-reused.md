# charge-8: a charge was refused as `key_reused` because the same command had committed on another device

**Found by** a model that tested holds and mandates.

**How it showed.** One device was paused as a period ended, and a second charged the next period under the same key. The first then said that the key had other details.

**Cause.** A capture holds its period's position, which the wallet chooses, and whole actions were compared.

**Fix.** A committed charge of the same hold and amount is the same order, if the note that it consumed really is of that hold.

**Test.** `holds::ends::a_charge_that_another_device_made_in_the_next_period_is_a_repeat`.

**Cost.** None.
