# canal-4: a resume beside an unmounted or a former store loses payments that a backup holds

**Found by** a model that tested the fixes of 0.6.0. It is a hole in a guard that no release has.

**How it showed.** With a notary of its own, a plain resume passed beside a bare mount point, and from snapshots that named the store from before a move. A backup held a payment that it lost.

**Cause.** An empty listing counted as no backups, and each replica's own settings said where to look. `--force` passed over any store that failed.

**Fix.** A replica must find its mark in the store, or some replica's if its disk is new and the store is shared. It refuses if the operator's folder names another store for it. `--force` passes over a store only while the notary cannot be read either, since that is the way on when the store that holds it is down.

**Test.** `a_resume_takes_neither_a_bare_mount_point_nor_a_former_store_for_one_without_backups`.

**Cost.** A resume beside a new, empty store and a sound notary needs `--give-up-backups`. So does one whose replicas were given another store by hand.
