# field-8: after some days on a versioned bucket the notary cannot be read, and restarted replicas serve nobody

**Found by** a model that tested other systems' public bug reports.

**How it showed.** With a week's delete markers in a versioned bucket, the notary could not be read, and restarted replicas served nobody.

**Cause.** Each reading listed all of `tips/`, and the server walks past every deleted name.

**Fix.** Pruning leaves a floor among the claims, which a reader lists anyway, and the tips are listed from there. It rises every 16,384 blocks, so a listing passes at most half an hour's markers. If nothing is above the floor, all are listed.

**Options.** A folder for each hour, or names that sort newest first, would hide the tips from replicas of release 0.5.0 during an upgrade. One object that is overwritten would gather the versions itself.

**Test.** `a_reading_of_a_bucket_that_keeps_versions_passes_only_the_last_hour_of_deleted_tips`.

**Cost.** Two more calls in a visit, and 42 deleted floors a day. The floor takes the place of the eighth kept tip. Amazon's S3 was not tried.
