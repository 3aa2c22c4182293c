# caveat-33: while the notary is down, a rolling restart can stop the whole network

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** While the notary was down, 4 of 219 rolling restarts stopped the network.

**Cause.** A replica said `ready` on its peers' earlier word, forgot that word as it caught up, and could not get it again if a peer stopped just then.

**Fix.** It serves only once it is cleared, which lasts for the life of the process. This came with the founded notary, and had no test.

**Test.** `a_replica_that_has_once_said_that_it_serves_needs_its_peers_word_no_more`.

**Cost.** One more round of polls in a restart.
