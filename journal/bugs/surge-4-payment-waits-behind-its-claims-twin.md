# surge-4: a payment waits behind its claim's spare copy, and expires

**Found by** a model that tested the fixes to gateways and the pool, first as the slowest claims of a run under load. The fix of [gateway-11](gateway-11-chain-livelocks-the-pool.md) caused it.

**How it showed.** A claim and a payment on it were sealed anew and sent again to a second gateway. In a queue of 3 s, 6 of 12 accepted payments expired after 30 s.

**Cause.** Two sealings are two rival jobs, and the older is put back to the later place, which was a claim's. The fix put every later nonce behind *every* job of the earlier one, and a lifted twin behind its own rival.

**Fix.** Of rivals, only the first in line holds back the next nonce. The others still cost the account its share.

**Tried and wrong guesses.** The first test passed without the fix: with no other claims queued, the claim was proved at once.

**Test.** `a_chain_that_is_sent_twice_does_not_wait_behind_its_own_spare_claim` fails without it.

**Cost.** None that was measured.
