# rescue-6: with a slow store the leader writes no tip for many seconds, with no alarm, and money is spent twice

**Found by** a model that tested backups and recovery.

**How it showed.** With 0.5 s for each call to the store, tips had gaps of many seconds and no alarm. A rollback lost a payment that was 5 s old, and its money was spent again.

**Cause.** One loop deleted a dozen old tips before it wrote the next, and only a failed call was an alarm.

**Fix.** The leader's tips have a task of their own, and each is chosen just before its write. A block that has waited 5 s for the notary is an alarm, also while the call still hangs.

**Test.** `a_turn_that_hangs_or_ends_late_is_a_fault_until_one_is_on_time`, and `a_notary_that_is_slow_raises_an_alarm_and_still_takes_orders`.

**Cost.** Two more reads a second, which no payment waits for.
