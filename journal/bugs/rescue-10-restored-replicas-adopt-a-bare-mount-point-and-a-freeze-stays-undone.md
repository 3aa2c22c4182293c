# rescue-10: restored replicas adopt a bare mount point, then refuse the real store, and a freeze stays undone

**Found by** a model that tested backups and recovery.

**How it showed.** Restored replicas marked a bare mount point as their store, refused the real one when it was back, and never read its freeze.

**Cause.** A folder with no mark marked whatever it found, and the notary was known by that mark.

**Fix.** The notary is known by its own first claim. A store that should hold the notary gets no first mark until it does.

**What remains.** A restore that has old segments to move still marks the store that it finds. The real notary is read all the same, and the store's alarm names `adopt-store`.

**Test.** `a_lost_store_is_marked_and_filled_only_on_the_operators_word`.

**Cost.** None.
