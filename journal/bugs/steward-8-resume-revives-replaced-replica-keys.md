# steward-8: a resume lets replaced keys prove blocks that were made after their replacement

**Found by** a model that tested the operator's tools. The [fix of admin-6](admin-6-second-resume-voids-proofs.md) caused it, and had counted it as a cost.

**How it showed.** Two replicas' keys were replaced, at blocks 29 and 61. After a resume from a backup that held both changes, the charter ended both sets at block 210.

**Cause.** Each disk gave the ends in its checkpoint's charter, and left out the charters in its log.

**Fix.** It gives those at the end of its log.

**Test.** `a_resume_keeps_the_end_of_keys_that_were_replaced_since_the_checkpoint` fails without the fix.

**Cost.** A resume replays a log that holds a charter, even if the archive has all its blocks.
