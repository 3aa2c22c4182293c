# A follower that was cut from the leader answered

**The test was wrong, and the answer was right.**

## Found by

Two runs of CI on a machine with a load of about 230. `a_follower_cut_from_the_leader_disturbs_nobody_and_stops_answering` passed alone.

## Cause

With one follower cut off, the leader depends on the other. If that one hears nothing for 200 ms, both followers agree that the leader is silent, and it takes over.
The cut follower's link to it is sound, so it catches up and serves again. The test forbade every answer for 40 payments, which take half a minute to several minutes.

Six copies of the test beside 28 busy loops on four cores did not fail in three minutes, since a fair scheduler slows a process without stopping it.
Stopping the leader of one for 0.5 s failed it at once, at the same assertion. The term had gone from 2 to 3, and the answer was of block 1,451, where the last receipt was of 1,448.
CI kept no logs of the replicas, so we infer that its failures were the same.

## The test now

- An answer while the term stands fails it, as before. The refusals must begin 2 s after the first payment, where they had 60 s.
- A change of term fails it, unless the proxies saw 200 ms of silence between the other two, or the other follower itself found the leader silent.
  After such an election, the answer must hold a payment that was made after the cut, and a follower is cut from the new leader. The 40 refusals are still needed.
- A second test stops the leader on purpose.

That second test failed once while it read the term from whichever replica said that it led. We lost the message, and suspect that it asked the old leader just after it woke. Both now take the highest term of any replica.
