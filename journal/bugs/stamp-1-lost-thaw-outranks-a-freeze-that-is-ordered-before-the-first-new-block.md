# stamp-1: a lost thaw outranked a freeze that was ordered before the first new block

**Found by** CI, where `a_lost_restriction_yields_to_another_folders_later_lifting` failed once. A model traced it, and saw it again in 1 of 151 runs.

**How it showed.** After a rollback that nothing showed, one folder turned permits off, and another's resume turned them on again. It goes the other way too: a confirmed freeze was lifted by an earlier, lost thaw.

**Cause.** An amendment's stamp took its time from the newest header. Replicas serve before their first new block, for a moment as a rule, and for as long as it takes if the leader waits for its gateways. After a rollback that header is older than the lost amendments, so the later order had the earlier stamp.

**Fix.** A replica reports the date that its next block would have, on which a majority of the replicas' clocks agree.

**Other options.** The command could wait for a new block, but a leader whose gateways are lost makes none until it has an order. The operator's own date would let one wrong clock outrank every later order.

**Test.** `a_freeze_that_is_ordered_before_any_new_block_outranks_a_lost_thaw` failed in 3 of 3 runs before the fix. The test that CI ran is unchanged.

**Cost.** None. A replica of 0.5.0 still reports its header's date.
