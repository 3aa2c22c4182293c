# caveat-22: two resumes at once can both fail, and nobody is served

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** Two operators answered the same alarm. Both resumes failed, and nobody was served.

**Cause.** The later stop spoiled the earlier resume's announcement, and the earlier claim spoiled the later resume's reading of the notary. Neither tried again.

**Fix.** A resume whose stop has been overtaken waits for the rival. If that finishes, it adds what its own folder remembers and succeeds. Otherwise it starts over, up to four times. A rival's claim is no longer taken for a copy that serves.

**Test.** `two_resumes_at_once_both_end_with_the_network_serving`.

**Cost.** A resume that fails for another reason may take 5 s longer to say so.
