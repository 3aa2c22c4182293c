# tide-5: a child heard `accepted` while a peer held a rival that waited for the same parent

**Found by** a model that tested gateways and the pool.

**How it showed.** A rival with its own proof waited at one gateway. Its parent and another child went to a second, and that child heard `accepted` and lost, in 14 of 16 tries. 71001ba has it too.

**Cause.** [A gateway named its unchecked rivals](check-1-accepted-loses-to-an-unchecked-rival.md) only once they had started.

**Fix.** It names the waiting ones too ([rivals.rs](../../crates/gateway/machine/src/jobs/rivals.rs)).

**Test.** `an_earlier_rival_that_waits_for_its_parent_at_a_peer_stands_until_it_is_dropped` fails without it.

**Cost.** A stranger's orphan for the nonce delays `accepted` until it is dropped, after 3 s, as a forgery does until its check. It does not delay the commit.
