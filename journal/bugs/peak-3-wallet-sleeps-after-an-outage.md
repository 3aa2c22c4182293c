# peak-3: after an outage, a wallet sleeps about as long again before it learns its outcome

**Found by** a model that tested the network under load, as late outcomes in the recorded check. 71001ba has it too.

**How it showed.** All replicas were down when 12 payouts' give-up time passed. Each went on waiting for 18 to 20 s after blocks had resumed. `tally wallet pay`, which voids its key, was not hit.

**Cause.** Replicas that return answer waiting reads from the last block before the outage, just before they make the next. The wallet took that block for the present, and slept for the time from its clock to the deadline.

**Fix.** The wallet sleeps only for what its own reckoning of the chain clock leaves ([clock.rs](../../crates/wallet/machine/src/machine/clock.rs)).
A block that it has not seen before sets that reckoning back, so until a later one comes it goes by the reckoning from before. That decides only when it asks, and no verdict.

**Result.** In a run whose reads were answered from the old block, all 12 ended within 1.6 s. On a busy machine the reads often come after the first new block, and the case then shows nothing with or without the fix.

**Test.** `the_last_block_before_an_outage_does_not_put_off_a_verdict_after_it` in [clocks.rs](../../crates/wallet/machine/tests/machine/clocks.rs). It fails without the fix.

**Cost.** Such a wallet asks every 2 s until blocks resume. One whose clock has jumped ahead may ask once more.
