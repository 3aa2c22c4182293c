# cellar-3: a restart left a hole in a mirror's mailbox index

A model that tested the ledger's files and mirrors found it, in 0.5.0.

**How it showed.** After a clean restart, a mirror that had deleted old blocks refused to list any mailbox from its start, for good and with no alarm.

**Cause.** A start goes back to the checkpoint, and deleted whole every run of the index that reached past it. The blocks at the start of such a run were gone, and could not be indexed again.

**Fix.** The mirror first writes the part of that run up to the checkpoint as a run of its own. A start that is cut off does so again. To merge no run past the checkpoint
would have been less work at a start, but would not have helped a run that an earlier release has merged, or one that was flushed across the checkpoint.

**Test.** `the_mailbox_index_stays_whole_whichever_block_a_restart_goes_back_to`.

**Cost.** Such a start reads the run twice and writes it once. A run is at most 8 GB, and nearly always a few megabytes.

**Left.** A hole that is already there stays until the mirror's disk is emptied, and so does one from a damaged run. Replicas answer those reads.
