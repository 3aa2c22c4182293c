# A child was accepted on a stranger's witness for its parent

**Found by** a model that tested the core under load, by reading. It was shown in tests of the gateway's machine, and not tried on real processes.

**How it showed.** The owner submits a parent with its own proof, and a stranger sends the same intent with a made-up witness. Until that witness was refused, a child heard `accepted`,
though no standby could prove its parent. Likewise a submitted copy, which waits for no proof, hid that the copy with the witness might be too late.

**Cause.** `Footing::or` took the best of each field from a parent's copies: the owner's signature from one, and the witness or the time from the other.

**Fix.** A witness counts only once it is checked, and the witness and the time are taken from the same copy ([job.rs](../../crates/gateway/machine/src/jobs/job.rs)).

**Tests.** `a_strangers_unchecked_witness_does_not_stand_in_for_a_parent_that_was_only_submitted` and `a_submitted_copy_does_not_make_up_for_an_ancestors_witness_that_may_be_too_late` in [rivals.rs](../../crates/gateway/machine/tests/rules/rivals.rs). Both failed before.

**Cost.** None.
