# seeds-5: a disk of another history can serve once a peer's checkpoint covers its blocks

**Found by** a model that read the recovery machine while it mended [seeds-2](seeds-2-a-rebuilt-disk-keeps-the-terms-of-its-lost-history.md). It was shown on the machine alone, and never on real processes.

**Cause.** Such a disk is excluded for as long as its running peers' terms contradict its own, but its log may be open by then. Once it has caught up, the machine forgets the peers' reports, to hear them afresh. In that moment the notary's tip, which the checkpoint had brought, cleared it, with the other history's blocks in its archive.

**Fix.** With its log open, it remembers the contradiction until running peers no longer show it. That is not written to the disk, since the peers may be the ones that were rolled back.

**Test.** `a_disk_of_another_history_does_not_serve_once_a_peers_checkpoint_has_covered_its_blocks`.

**Cost.** None.
