# rescue-7: a bare mount point passes for the notary, so a rollback is served and money is spent twice

**Found by** a model that tested backups and recovery.

**How it showed.** The notary's folder was unmounted for 12 s, and the replicas filled the mount point. After a rollback they believed that copy, and went on when the real one was back.

**Cause.** Any replica that served founded a notary in any empty place. Once cleared, it never compared again.

**Fix.** Only a first start or `tally backup adopt-store` founds one, and a place with no claim takes no write. A replica compares the notary's tip with its own history every 10 s, and before it writes to a place that lacks its last tip. See [the design](../founded-notary.md).

**Test.** `a_notary_that_is_lost_is_made_again_only_by_replicas_that_run_and_on_the_operators_word` and `a_rollback_that_a_stale_notary_hid_stops_being_served_once_the_real_one_is_back`. The recovery simulation now unmounts its store, and fails if anything is written under the mount.

**Cost.** A lost notary needs one command. Copies that 0.5.0 left under mount points look real, so the upgrade has a step that deletes them.
