# nettle-1: a replay of lost orders thawed frozen accounts for a moment

**Found by** a model that tested the operator's tools.

**How it showed.** An account was frozen in the kept chain, and thawed and frozen again in blocks that were lost. After a forced resume, `tally credential publish` ordered the thaw and then the freeze, two blocks apart. In two runs 1 and 5 of 20 frozen accounts paid in between.

**Cause.** A replay dropped a change only if the register had overruled it, and not if a later lost order did. Nobody is served during a resume, but `publish` replays while the replicas serve.

**Fix.** A replay leaves out every lifting of a control that a later lost order sets again.

**Failed attempt.** The first version left out every overruled change. The register's simulation failed at once: a freeze was dropped for a thaw that a second loss then took away. So a restriction is always replayed, even if it is lifted a block later.

**Test.** `no_step_of_a_replay_lifts_what_both_histories_end_by_forbidding` draws lost histories of freezes, ceilings and permits, and looks after every step. It failed on its first seed before the fix.

**Cost.** After such a thaw, the later lost orders are signed again by the authority. None of it is on a payment's path.

**Not looked at.** A looser rulebook between two lost ones is still replayed, and holds for about a block.
