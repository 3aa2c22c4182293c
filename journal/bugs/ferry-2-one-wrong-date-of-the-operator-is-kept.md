# ferry-2: one wrong date of the operator's, long put right, ends reclaim windows early at a later reboot

This describes 675d7b9a. [Leaps](../leaps.md) have since replaced its rule and its tests, and closed what remained.

**Found by** a model that tested the latest fixes to the pool and the chain clock. The fix of [anvil-1](anvil-1-dates-that-are-put-right-move-the-chain-clock.md) caused it.

**How it showed.** One `tally status` ran with a date three days behind. Later every replica rebooted three days ahead. The operator's right date then bore out an outage of three days, and a note with a window of two was taken back after 11 s.

**Cause.** The noted date replaced the last header's in both directions, and an earlier start makes an outage longer.

**Fix.** The outage starts at [the later of the two](../../crates/ledger/replica/src/rules/outage.rs). One right date from before it is then enough to keep it from counting long, but for the minute's tolerance at each end.

**What remains.** If either of the two was ahead, a long outage is counted short by that error, so deadlines and windows last longer. No rule on these dates can mend that and end no window early:

| Ahead | It shows the leader the same as |
|---|---|
| The replicas' dates, before and after | This bug, with a shorter outage |
| The operator's date, when it was last given | anvil-1, with a shorter outage |

The second row came with the fix of anvil-1. We kept that fix, since a window that ends early takes money from a payee. Any later command that gives the operator's date replaces the note.

**Weighed, and not built.** Dropping a note that the operator's present date is behind would mend the second row for outages shorter than the error. But the present date may be the wrong one, and anvil-1 would be back.

**Tests.** `one_right_date_from_before_an_outage_keeps_it_from_counting_long` in [outages.rs](../../crates/ledger/replica/tests/rules/outages.rs) fails without the fix. `a_long_outage_counts_in_full_although_a_date_from_before_it_was_ahead` is expected to fail.

**Cost.** The first row, which the fix of anvil-1 had mended.
