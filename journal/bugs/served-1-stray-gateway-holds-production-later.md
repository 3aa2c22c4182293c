# served-1: a drill's gateway that is long gone makes production declare a loss

**Found by** a model that tested the last fixes to restoring. The delay came with the fix of [drill-1](drill-1-rollback-before-a-resume-is-served.md).

**How it showed.** A drill was resumed from a machine whose date was 40 s ahead. One of its gateways then ran for 3 s on production's network. Half a minute later every replica was held, though production had never stopped.

**Cause.** A later chain's block holds the replicas if they made no block between that chain's resume and it. The operator's machine dates the resume, so that span can be empty, or shorter than a block. Any chain has a gap around such a span.

**Fix.** The gap must also be longer than the longest time between blocks, and a hiccup. The resume counts as no later than the shown block, so the replica does not wait for the wrong date either.

**Weighed, and not built.** Ignoring a block that is dated before its own resume would miss a real rollback whenever the operator's date was ahead.

**Test.** `a_wrong_date_or_a_short_drill_neither_feigns_an_outage_nor_hides_one` fails with the earlier rule. The find's script passes now.

**Cost.** A rollback to before a resume is not held if the snapshot, the resume and the rollback all fit into that time, which is 1.1 s by default. In the two end-to-end tests of such a rollback the gap was 6 s and 22 s, on a busy machine.
