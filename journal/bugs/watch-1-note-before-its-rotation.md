# watch-1: a watcher passed over a note that came before its rotation

**Found by** the simulation's storm, seed 6, after a change to the devices' pauses had moved its timing.

**Cause.** One device rotated the account's keys, and a note came to the new address. A second device that can follow rotations was watching. It could not open the note, moved its cursor past it, and only then read the rotation.
A real wallet found the note at its next cross-check of the mailbox, up to a minute later. That check is in the I/O shell, so the simulated device never found it.

**Fix.** A watcher keeps the last 1,024 notes that it could not open, and tries them again when it reads a rotation. Holding the cursor back instead would cost a round trip for each junk note.

**Wrong guess.** The failure came as a replica's disk turned slow, and named that fault. The note had been missed a minute before.

**Test.** `the_promises_hold_through_a_storm_and_everything_settles_after_it`, unchanged.
