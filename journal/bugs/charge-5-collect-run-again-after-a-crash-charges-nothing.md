# charge-5: `mandate collect`, run again two minutes after a crash, voided every row that was left

**Found by** a model that tested holds and mandates.

**How it showed.** All 4,000 rows were `failed` with `gave_up`, although each period was open for a month more.

**Cause.** Each row was a single order. The next process found its give-up time past, and voided its key.

**Fix.** A charge under a run's key that gives up is withdrawn, as a payout's row is. A call that still has time gives it anew, and any other says `unknown`. The state machine decides that, so it holds for rows that an earlier run or release saved.

**Other options.** Keeping all of a row's failures local, as a payout does, would let another device charge the next period under a key that has been called `hold_ended`.

**Test.** `holds::ends::a_row_of_a_run_that_gives_up_leaves_its_key_unused`.

**Cost.** None.
