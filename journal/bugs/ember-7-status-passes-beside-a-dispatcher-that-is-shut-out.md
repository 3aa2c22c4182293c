# ember-7: status passes beside a dispatcher that is shut out

**Found by** a model that tested the fixes to the operator's tools. 0.5.0 has it.

**How it showed.** A dispatcher never got the files of `credential replace`. It called itself ready, `status` passed, and stopping the other dispatcher stopped payments. After a rollback, `publish` could bring that about without a word.

**Cause.** A node cannot tell that nobody calls it because of its certificate. The survey compared certificates with the charter only for replicas, and only if all were retired.

**Fix.** The survey gives every such node an alarm, and counts it as not ready unless it is a replica, which notices by itself. `publish` names those nodes.

**Tried and wrong guesses.** An alarm in the node itself would miss the case, since a node that is shut out need not learn the charter.

**Test.** `a_dispatcher_that_lacks_its_new_certificate_fails_the_status` in [unfinished.rs](../../crates/cli/tests/end_to_end/key_changes/unfinished.rs).

**Cost.** None.
