# trail-34: a later certificate was refused as older

**Found by** a model that tested the other testers' leads.

**How it showed.** A script issued two certificates for one account, and the merchant could not move from the first to the second.

**Cause.** Both bore the date of the same block, and the kernel wants a later one.

**Fix.** `tier issue` reads a header that is current as of the call, and signs with the date of a later block.

**Weighed.** The chain clock never goes back, as a date can. But certificates of 0.5.0 bear dates, which are far larger, so none of them could have been replaced.
So one that was issued while most replicas' dates were ahead still cannot be replaced before that date.

**Test.** `each_certificate_is_later_than_the_one_before`, in [tiers.rs](../../crates/cli/tests/end_to_end/wallets/tiers.rs). Without the fix, eight certificates had three dates.

**Cost.** The command waits for a block.
