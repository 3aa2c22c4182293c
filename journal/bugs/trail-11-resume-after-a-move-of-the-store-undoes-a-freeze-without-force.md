# trail-11: a plain resume after a move of the store undoes a freeze that the notary holds

**Found by** a model that tested the other testers' leads.

**How it showed.** After a rollback to before a move, a plain resume read the old notary, and dropped a freeze that the new one held.

**Cause.** That of [rescue-8](rescue-8-after-a-move-of-the-store-its-old-notary-hides-a-rollback.md).

**Fix.** The old place is retired, so the resume refuses, and asks for the new `node.toml`.

**Test.** `the_place_that_a_notary_has_moved_from_hides_no_rollback`.

**Cost.** None beyond that of rescue-8.
