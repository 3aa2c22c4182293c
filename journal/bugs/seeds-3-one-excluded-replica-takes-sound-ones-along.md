# seeds-3: one excluded replica took sound ones along

A model that tested the core under load and faults suspected it, by reading. Tests of the machine confirmed it. It was not shown on real processes.

**How it showed.** A replica had been shown a block that was yet to arrive, which is routine. A peer was excluded for a reason of its own. The replica marked its disk as diverged, for good.

**Cause.** Only a leader can tell a lost block from a late one, so a follower in doubt stops when a peer of its term has. That rule took any exclusion, and any term in the peer's past. So it also fired:

- for a peer whose notary named a later chain, though the others' did not;
- for a peer that had parted from the history later, while this replica was still going through an old term that both share.

**Fix.** The peer must be excluded for its blocks, the term must be its newest, and the follower must have caught up. Word of a later chain reaches each replica by itself, from the notary and from gateways.

**Not chosen.** Asking that the follower hold every block of the peer's. That is exact, but followers lag their leader, so the rule would fire only by luck.

**Tests.** `a_peer_whose_notary_names_a_later_chain_takes_no_follower_along` and `a_peer_that_may_have_parted_after_the_shared_term_takes_no_follower_along` failed without the fix. `a_follower_that_doubts_a_block_stops_with_a_peer_of_its_own_term` pins what stays.

**Cost.** None. The reports already held these facts.
