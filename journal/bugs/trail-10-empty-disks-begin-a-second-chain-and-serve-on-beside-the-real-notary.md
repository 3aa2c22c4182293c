# trail-10: empty disks begin a second chain from genesis, and serve on beside the real notary

**Found by** a model that tested the other testers' leads.

**How it showed.** Empty disks beside a bare mount point began a second chain, on the word of a folder from before the first start. They served on beside the real notary.

**Cause.** The real notary was never compared, and `tally status --wait`, which looks like a check of health, began any network that looked new.

**Fix.** The replicas compare before they write, and stop when the real notary or a witness is back. And `status` begins a chain unasked only in the day after `tally init`. Later it refuses, says to mount the volumes, and needs `--begin`.

**What remains, and why no fix exists.** On that first day, or with `--begin`, it still happens. Every byte that any process can read is then as it was at the true first start, so whatever begins the one begins the other. Only the date differs, which is what the fix uses.

**Options.** Always asking for `--begin` would break every script that follows the manual, and those would then always give it. A mark that `set-store` leaves in the store needs the operator's machine to mount it, and the manual keeps that machine offline. A note in the operator's home folder is lost with the folder's machine.

**Test.** `a_rollback_that_a_stale_notary_hid_stops_being_served_once_the_real_one_is_back`, and `a_network_that_was_made_days_ago_begins_only_on_the_operators_word`.

**Cost.** A network that first starts over a day after `init` needs `--begin`.
