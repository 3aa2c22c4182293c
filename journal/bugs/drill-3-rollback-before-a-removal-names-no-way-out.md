# drill-3: after whole folders go back to before a removal, nothing names the resume

**Found by** a model that tested restores and resumes.

**How it showed.** The replicas waited for the removed one for good. Neither their alarms nor `tally status` named a rollback, though `backup resume` worked.

**Cause.** [chain-5](chain-5-rollback-to-before-a-removal.md) needs the newer charter at the replica, and that had gone back with the folder.

**Fix.** `tally status` names the resume if no replica serves and one waits for a replica that the operator's folder has seen removed.

**Tried and wrong guesses.** Having `tally status` send its charter would raise the replicas' own alarm. It was not built, since a drill's folder would then remove production's replicas.

**Test.** `the_status_names_the_resume_for_whole_folders_from_before_a_removal` fails without the fix.

**Cost.** None.
