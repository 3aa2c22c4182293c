# rescue-8: after a move of the store, the old one still passes for the notary and hides a rollback

**Found by** a model that tested backups and recovery.

**How it showed.** Snapshots from during a move of the store read the old notary, found its last tip on their disks, and served.

**Cause.** The notary's place comes from `node.toml`, which goes back with the machine, and nothing marked the old place.

**Fix.** A replica whose record names another place than its settings retires that one, once it has written a tip at the new one. No start or resume believes a retired place. The marker names the place, since the runbook copies it to the new store along with everything else. A restored disk retires nothing, or a drill would retire production's notary.

**What remains.** A move that changes only the endpoint, or only what is mounted at one path, looks like no move. The old objects must then be deleted by hand.

**Test.** `the_place_that_a_notary_has_moved_from_hides_no_rollback`.

**Cost.** If the old place cannot be written to, an alarm asks the operator to delete it. A move back needs `adopt-store`.
