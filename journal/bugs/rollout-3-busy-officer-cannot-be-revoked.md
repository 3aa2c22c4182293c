# rollout-3: an officer who keeps freezing holds off its own revocation, and every other

**Found by** a model that tested upgrades and credentials.

**How it showed.** An officer who started ten freezes a second kept every revocation from being confirmed, its own included.

**Cause.** Every amendment is a compare-and-set, the first in a block wins, and a loser waits before it drafts again.

**Fix.** `revoke` first orders the bare revocation, which races with nothing, and then the amendment that the notary keeps. The leader puts the authority's amendments before officers' in a block, which also protects its other commands.

**Weighed, and not built.** Taking revocations out of the compare-and-set changes how stored blocks replay.

**Test.** `the_authoritys_amendment_goes_before_those_of_officers_that_came_first`.

**Cost.** The command takes about half a second longer, though the key ends sooner.
