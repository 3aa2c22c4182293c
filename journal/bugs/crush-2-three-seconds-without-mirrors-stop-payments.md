# crush-2: three seconds without mirrors stopped payments for good

A model that tested overload found it, in 0.5.0. It is region-4, on one machine.

**How it showed.** After a pause of both mirrors, blocks fell from 8 a second to 0.5, no tap had a receipt within 5 s, and over 30,000 reads waited.

**Cause.** The gateways' reads fled to the replicas, with windows of 16 MiB that no delay moved. Their answers crowded the log and the mirrors' blocks off the links, so the mirrors stayed behind. Then crush-1 began.

**Fix.** [A window](../read-window.md) that narrows while the log and the replicas' probes are both late.

**Test.** `reads_that_flee_from_the_mirrors_leave_the_log_its_room`. `a_long_way_that_holds_up_no_payment_narrows_no_window` guards the other side.

**Cost.** Reads wait, and after 8 s are refused, while the replicas have no room for them.

**Left.** Feeds and snapshots of accounts also flee to the replicas, outside any window. So [region-4](region-4-feeds-of-many-gateways-keep-the-mirrors-behind.md) stays open.

**On real processes.** The first case reached no verdict at first, since its generator was seconds late on a crowded machine. On six cores of its own it was right in three runs of three: no tap was late, and blocks came at 8 a second.
