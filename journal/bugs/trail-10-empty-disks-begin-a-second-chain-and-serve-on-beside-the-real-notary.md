# trail-10: empty disks begin a second chain from genesis, and serve on beside the real notary

**Found by** a model that tested the other testers' leads.

**How it showed.** Empty disks beside a bare mount point began a second chain, on the word of a folder from before the first start. They served on beside the real notary.

**Cause.** The real notary was never compared, and got tips of the second chain.

**Fix.** The replicas compare before they write, and stop when the real notary is back. A gateway or dispatcher that has kept its last header stops them too.

**What remains.** If the disks, the store, the operator's folder and every witness all look new, nothing can tell that from a first start, until one of them returns.

**Test.** `a_rollback_that_a_stale_notary_hid_stops_being_served_once_the_real_one_is_back`.

**Cost.** None.
