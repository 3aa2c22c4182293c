# trail-29: a replica that dies just after `replicas add` can be neither removed nor moved

**Found by** a model that followed the other testers' leads.

**How it showed.** The newcomers waited for the dead replica, and both commands said that payments would stop.

**Cause.** A newcomer must hear from every voter before it votes, and the check counts it among the replicas.

**Fix.** In part. The refusal and the manual now name the way out: remove the newcomers, move the dead replica, and add them again. The direct move is still refused.

**Tried and wrong guesses.** Counting only voters was considered and not built. It would leave three of five members with empty disks at once, and the rules for rejoining have not been checked for that.

**Test.** None.

**Cost.** None.
