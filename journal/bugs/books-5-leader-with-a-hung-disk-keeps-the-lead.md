# books-5: a leader whose disk hangs keeps the lead, and stops the shop while the follower reports health

**Found by** a model that tested a merchant's work.

**How it showed.** A leader whose syncs hung kept the lead for the 60 s of the test.

**Cause.** Fitness was set by a loop that itself waited for the wallet's thread.

**Fix.** One check with a limit of 10 s decides both `/health` and fitness. A call that was passed on ends when the follower begins to lead. It served after 10.6 s.

**Test.** `a_leader_whose_file_hangs_gives_up_the_lead`.

**Cost.** A write of over 10 s makes the servers change places.
