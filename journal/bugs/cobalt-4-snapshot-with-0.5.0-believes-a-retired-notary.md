# cobalt-4: a snapshot that holds 0.5.0 believes a retired notary (open)

**Found by** a model that tested the notary and resumes, by reading. It was then shown on real processes.

**How it showed.** Each machine got a snapshot and then 0.6.0, and the store moved in the same restart. 500 were paid in block 138. Every machine was rolled back, to its disk and its program, and the same 500 were paid again in block 123. With 0.6.0 in the snapshots, nobody was served.

**Cause.** A move retires the old notary with a mark that 0.5.0 does not know. The old place's newest tip is no later than the last snapshot, so that program sees no rollback. An older snapshot is behind that tip, and should be noticed.

**Fix.** None was tried, for lack of time. The released program cannot change, so the retirement would have to leave something that it refuses, such as a tip that no chain reaches. That would have to spare replicas that have yet to move. Until then the manual says to delete the old objects.

**Test.** The known issue's case, which needs 0.5.0.
