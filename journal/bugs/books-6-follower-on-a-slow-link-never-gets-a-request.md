# books-6: on a slow link a follower never catches up on requests, and both servers say that they are paired

**Found by** a model that tested a merchant's work.

**How it showed.** On 2 Mbit/s, a copy of 2,000 requests never fitted in 1.5 s. It was sent again for ever, and both servers said that they were paired.

**Cause.** The size was fixed, a failure counted as shared, and the role rested on heartbeats alone.

**Fix.** A copy has at most 512 requests and 6 s, and is halved after a failure, which is logged. A heartbeat says whether its sender is ahead, and the roles and the metric show a pair only if neither is.

**Test.** `two_servers_are_called_a_pair_only_while_each_has_the_others_requests`, and the random test with lost answers.

**Cost.** A backlog takes four times as many calls.
