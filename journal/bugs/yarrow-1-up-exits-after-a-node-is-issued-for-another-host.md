# yarrow-1: `tally up` exited once a node had been issued for another host

**Found by** a model that did an operator's work as a new user would.

**Cause.** It took every node of the folder's list for its own. It failed if one had its folder elsewhere or already ran.

**Fix.** It leaves those alone, and says so. A first version also passed over nodes that are not on loopback, but its test showed that such a network lets none be issued.

**Not chosen.** Starting only the nodes that it made itself would stop starting one that was issued for this machine, which works today.

**Test.** `up_starts_again_beside_nodes_that_were_issued_for_other_hosts`.
