# field-5: the notary takes S3's 409 for a finished write, so no alarm comes and a rollback is served

**Found by** a model that tested other systems' public bug reports against Tally.

**How it showed.** A bucket that answered 409 stored no tip, with no alarm, and a rollback was served.

**Cause.** The client reports 409 as `AlreadyExists`, like 412, and nothing read a tip back.

**Fix.** That error counts as success only if the object is there, and every tip is read back.

**Test.** `a_write_that_is_answered_and_not_kept_fails`.

**Cost.** One read a second.
