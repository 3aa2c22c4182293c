# cobalt-4: a snapshot that holds 0.5.0 believes a retired notary

**Found by** a model that tested the notary and resumes, by reading. It was then shown on real processes.

**How it showed.** Each machine got a snapshot and then 0.6.0, and the store moved in the same restart. 500 were paid in block 138. Every machine was rolled back, to its disk and its program, and the same 500 were paid again in block 123. With 0.6.0 in the snapshots, nobody was served.

**Cause.** A move retires the old notary with a mark that 0.5.0 does not know. The old place's newest tip is no later than the last snapshot, so that program sees no rollback. An older snapshot is behind that tip, and should be noticed.

**Fix.** The released program cannot change, so the retirement leaves something that it refuses: an empty claim with the highest number that it parses, `chains/4294967295`.
No start of 0.5.0 gets past "its newest chain is damaged". One that serves claims its chain under the next number, which nothing parses, so the bar stays and its tips go on. A replica that has yet to move is spared, and restarts on its peers' word.

- The bar is written only once every majority has a replica at the new place. A barred replica of 0.5.0 takes any peer's reading, and until then the new place may lack blocks. The notes of [cobalt-5](cobalt-5-move-by-emptying-every-replica-retires-no-notary.md) give that count.
- The last replica's move copies the bar to the new place. A replica that serves from a place that is not retired deletes it, so the network can still go back to 0.5.0.

**Options that were not built.**

| Option | Why not |
|---|---|
| A tip that no chain reaches | 0.5.0 would ask for a plain resume, and then serve from the old place for good |
| A damaged claim with the next number, or one that names the place | A replica of 0.5.0 that serves claims the number after it, which mends it |
| Deleting the old tips | Replicas that have yet to move write more, and the retired place is their floor |

**Test.** `release_5_is_barred_from_the_former_notary_and_not_from_a_copy_of_it` and `only_a_retired_place_keeps_the_claim_that_release_5_cannot_read`. CI has no program of 0.5.0, so they check the object.
With that program, the first case paid twice before the fix and served nobody after it. An unmoved replica of 0.5.0 restarted beside the bar with no alarm, and all went back to 0.5.0 at the new place.

**Cost.** The message of 0.5.0 speaks of damage, and not of a move. If all replicas go back to 0.5.0 before any has served since the last copy, the bar stays at the new place, and they wait until it is deleted or one runs this release.
