# field-4: the notary cannot write to a shared folder that has no hard links

**Found by** a model that tested other systems' public bug reports.

**How it showed.** With the store on an `rclone mount`, every write to the notary failed.

**Cause.** The client creates an object by a hard link, which SMB shares and mounted buckets refuse.

**Fix.** Where the link is refused, the object is created exclusively and written in place.

**Not chosen.** Writing in place everywhere would be one path, but would give every folder those costs.

**Test.** `the_notary_works_in_a_folder_that_has_no_hard_links`.

**Cost.** There a new object reads as damaged for a moment, which the notary bears. Two resumes at once are told apart only as well as the mount's exclusive create works.

**A write that is cut off** leaves a damaged object. A replica that serves passes over a damaged tip or claim and writes another, and rewrites an order. If none serves, the alarm names a forced resume.
