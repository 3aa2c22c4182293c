# ember-13: a resume shuts out a rolled-back dispatcher and does not say so

**Found by** a model that tested the fixes to the operator's tools, as a lead with no script.

**How it showed.** A dispatcher ran with the certificate from before a replacement. The resume retired it again, and said only that the replicas serve.

**Cause.** [ember-7](ember-7-status-passes-beside-a-dispatcher-that-is-shut-out.md) had mended `status` and `publish`, and a resume orders lost charters too.

**Fix.** The resume names those nodes as `publish` does.

**Tried and wrong guesses.** None.

**Test.** `a_resume_names_a_dispatcher_that_it_shuts_out_again` in [handouts.rs](../../crates/cli/tests/end_to_end/key_changes/handouts.rs).

**Cost.** A resume asks each node for its status once more.
