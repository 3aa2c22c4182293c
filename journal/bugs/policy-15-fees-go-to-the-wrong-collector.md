# policy-15: Fees that were charged for one collector were paid to the next

**Found by** a model that tested policies and tiers.

**How it showed.** A shop owed 900 to collector A, took a certificate that named B, and claimed 100. A got 0 and B got 901. Under a tier with no fee, the 900 reached nobody.

**Cause.** `owed` was one number with no collector, and a sweep paid whoever the tier in force named.

**Fix.** In [version 2](../ruled-accounts-version-2.md) a debt names its collector. The first transaction under another collector, or none, sweeps it. The move gives what version 1 owed to the collector of the tier in force before it.

An account that a certificate has made ruled stays in version 1, for the sake of its older devices. There an updated wallet sweeps when a new certificate changes the collector, which 0.5.0 can read. A certificate that ends, or a new base tier, still needs version 2.

**A trap.** That sweep happens in every kind of transaction, so a collector to whom nothing can be sealed would have locked the account for good. No debt is run up to one.

**Tests.** `each_fee_reaches_the_collector_that_it_was_charged_for` in [upgraded.rs](../../crates/core/kernel/tests/ruled/upgraded.rs) changes tiers and collectors at random, and holds each collector to its own sum.

**Cost.** 80 more bytes in the record while there is a debt, and one more note at each change of collector.
