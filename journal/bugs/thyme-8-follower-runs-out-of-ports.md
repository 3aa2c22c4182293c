# thyme-8: a pair's follower ran out of ports

**Found by** a model that tried other systems' public bug reports, at 1,500 payments a second through the follower.

**Cause (read).** It kept 64 idle connections to the leader, and a block answers about 190 calls at once. The rest were closed after every block, and each held its port for a minute.

**Fix.** It keeps idle connections up to an eighth of its open files, for 15 s. The leader closes none before two minutes, so no call is sent on one that is closing.

**Not chosen.** One HTTP/2 connection would need no pool. But a partner of 0.6.0, and many proxies before one, speak only HTTP/1.

**Test.** `a_follower_keeps_its_connections_to_the_leader_when_many_calls_end_at_once` shows that the connections are kept. The load that found the bug was not run again.
