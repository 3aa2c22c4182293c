# drill-5: an upgrade just after an old resume splits the replicas into two chains

**Found by** a model that tested restores and resumes.

**How it showed.** Within 4 s of a resume under 447d41e, one replica was stopped and two were killed. After the upgrade all stayed silent, each side calling the other a disk from before a loss.

**Cause.** A disk with no label took it from its archive, which is synced only every 32 blocks. The killed replicas had the resume only in their logs.

**Fix.** Such a disk reads its log too.

**Wrong guess.** That trusting a record which was never committed does harm. We gave one disk of 71001ba the record, and the two others their state from just before it. After the upgrade all waited, as they do when none has it, and one more resume kept every payment.

**Test.** `an_unlabelled_disk_is_on_the_chain_that_only_its_log_shows` fails without the fix.

**Cost.** The first start after the upgrade reads the log since the checkpoint once more.
