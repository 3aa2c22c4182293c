# osier-1: a read stayed on one server's slow link, beside well replicas

**Found by** a model that tested the fixes of resumes, recoveries and slow reads. The fix of [fjord-3](fjord-3-read-that-takes-5-s-on-a-slow-link-is-always-refused.md) caused it, and osier-3 too.

**How it showed.** One mirror's link fell to 16 kB/s. A page of 478 kB took 37 s where it had taken 2, and so did other phones' reads behind it. In osier-3, one read of a mirror's disk hung beside a stream of large pages, and that phone waited 18 to 26 s for a refusal.

**Cause.** Bytes that were arriving on a connection excused every read on it, with no limit and no look at the other servers.

**Fix.** They excuse only a second try. So a first try leaves after 2 s as it did before, and a read that is slow everywhere still ends.

**Wrong guess.** We first meant to excuse a server only while its probes are prompt. That would have left osier-3, whose mirror answers them.

**Test.** `a_read_that_trickles_leaves_a_server_that_is_far_slower_than_the_rest`, of which a milder form failed before the fix. fjord-3's two tests in virtual time had pinned one try as right, and now ask for two.

**Cost.** A page that needs over 2 s on every link is sent twice, though the first copy was making progress.
