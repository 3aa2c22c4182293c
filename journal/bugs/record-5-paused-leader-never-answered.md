# A leader that was paused just after installing a checkpoint never answered again

**Found by** a model that read the record of [the second independent check](../independent-check-2.md).

**How it showed.** Once, on 447d41e. A leader that had installed a peer's checkpoint 4 s before was paused for 7 s, and then neither answered nor logged for two minutes.

**Cause.** Unknown.

**Fix.** None.

**Tried and wrong guesses.** Under about 30 payments a second, a replica was emptied, rebuilt from a peer's checkpoint, made leader within 1 to 3 s, and paused for 7 s. It answered and followed the chain again in all of 102 rounds: 43 on b63f674 and 59 on f04f5bd.

In the first attempt a paused replica and, on another network, a paused gateway ended with nothing in their logs. Both were paused in the second in which the shell that had started the attempt exited, and their exit codes were not kept.
It did not happen again with the attempt in the foreground, so we put it down to that shell, without proof.

A second attempt used 447d41e itself, with a few mints a second and a short log, on a heavily loaded machine. The emptied replica was made leader by pausing the others in turn, and then paused for 7 s.
It served again in all of 102 rounds, and in all of 100 on 9504ab9. Its logs were not kept, so that each round installed a checkpoint follows only from the settings.

**Test.** None fails, since nothing makes it show. `a_leader_that_is_paused_after_installing_a_checkpoint_answers_again` rebuilds a replica from a checkpoint, makes it leader, and pauses it until the others have committed a payment.
It passes, as those attempts did. It would catch a hang that these steps always cause, and does not show that the bug is gone.

**Cost.** None.
