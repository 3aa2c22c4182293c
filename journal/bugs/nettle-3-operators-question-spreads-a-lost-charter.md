# nettle-3: a question from the operator's folder spread a lost charter

**Found by** a model that tested the operator's tools.

**How it showed.** One copy of the folder replaced two replicas' keys. Those blocks and the notary were lost, and another copy forced a resume. `tally backup adopt-store` from the first copy then shut both replicas out, and nobody was paid. A needless `backup resume` did the same.

**Cause.** Every question about a replica's disk carries the caller's charter, so that a spare folder can learn who today's replicas are. A replica took it up even while it served a ledger that lacked it, and its feed passed it on.

**Fix.** A replica that may serve takes no charter from that question of the operator's.

**Other options.** The commands that hand out folders check that their charter is not lost, and ask for `credential publish` first. In a resume that could stop the repeat of one that was cut off, which is what puts the charter back.

**Test.** `the_copy_that_made_a_lost_charter_hands_it_to_nobody_and_can_publish` now also gives both commands. It failed before the fix.

**Cost.** None.

**What is left.** A replica that does not serve still takes the charter, which is [osier-4](osier-4-waiting-replicas-take-a-lost-charter.md).
