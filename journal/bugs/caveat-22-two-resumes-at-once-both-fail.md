# caveat-22: two resumes at once can both fail, and nobody is served

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** Two operators answered the same alarm. Both resumes failed, and nobody was served.

**Cause.** The later stop spoiled the earlier resume's announcement, and the earlier claim spoiled the later resume's reading of the notary. Neither tried again.

**Fix.** A resume whose stop has been overtaken waits for the rival. If that finishes, it adds what its own folder remembers and succeeds. Otherwise it starts over, up to four times. A rival's claim is no longer taken for a copy that serves.

**Test.** `two_resumes_at_once_both_end_with_the_network_serving`.

**Cost.** A resume that fails for another reason may take 5 s longer to say so.

## One of the two still failed now and then

**Found by** CI, and by a model that repeated the test on a busy machine. There were two causes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "replica-2 refuses: the replica must start again" | A replica that one stop was restarting refused the other for good. Until its log had closed it also reported no stop, so the refused resume saw no rival | It answers both calls with `UNAVAILABLE`, and the next process takes them | `a_replica_that_one_resume_restarts_does_not_refuse_another` |
| "another resume has taken over from this one" | A resume tells a rival by what has changed since its first look, and looked for none if no replica had answered that, as just after their start | The first look waits for every replica, as the resume's first step did anyway | `a_resume_that_began_before_any_replica_answered_gives_way_to_a_later_one` |

Each test failed in 3 of 3 runs before its fix. Neither fix has a cost.
