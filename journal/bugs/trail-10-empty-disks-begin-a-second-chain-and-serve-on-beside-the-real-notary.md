# trail-10: empty disks begin a second chain from genesis, and serve on beside the real notary

**Found by** a model that tested the other testers' leads.

**How it showed.** Empty disks beside a bare mount point began a second chain, on the word of a folder from before the first start. They served on beside the real notary.

**Cause.** The real notary was never compared, and `tally status --wait`, which looks like a check of health, began any network that looked new.

**Fix.** The replicas compare before they write, and stop when the real notary or a witness is back. And `status` begins a chain unasked only in the day after `tally init`. Later it refuses, says to mount the volumes, and needs `--begin`.

**What remains, and why no fix exists.** On that first day, or with `--begin`, it still happens. Every byte that any process can read is then as it was at the true first start, so whatever begins the one begins the other. Only the date differs, which is what the fix uses.

**Options.** Always asking for `--begin` would break every script that follows the manual, and those would then always give it. A mark that `set-store` leaves in the store needs the operator's machine to mount it, and the manual keeps that machine offline. A note in the operator's home folder is lost with the folder's machine.

**Test.** `a_rollback_that_a_stale_notary_hid_stops_being_served_once_the_real_one_is_back`, and `a_network_that_was_made_days_ago_begins_only_on_the_operators_word`.

**Cost.** A network that first starts over a day after `init` needs `--begin`.

**Weighed again, once servers upgraded only from 0.6.0.** That ends no part of it: its case runs one release only, and still shows the bug. Replicas on several machines are already safe from bare mount points, since they do not find each other's marks. What is left takes one machine or an emptied bucket, an operator's folder from before the first start, and the first day.

| Considered | Why not |
|---|---|
| A note in the operator's home folder that this network has begun | It would pass the case, which has one home folder. But whoever uses a spare copy has most likely lost that machine, so it would hide the bug and not end it |
| A shorter time than a day | A first deployment can take hours, and it only moves the edge |
| Always `--begin` | It is the only real fix, and it breaks every script that follows the released manual |
