# A phone forgot a gateway that a charter had added

**Found by** CI, in `wallets_learn_a_new_gateway_and_refuse_a_revoked_one`, which had passed in three runs before. With many copies side by side, 12 of 32 hung.

**How it showed.** Once both of its first gateways were revoked, a wallet's payment stayed `unknown`. `strace` showed it calling only those two, and never the one that was serving.

**Cause.** It came in with [the client's machine](../client-machine.md). When a charter changes the gateways, the client hands what it has learnt to a successor. That now included the new charter,
so the successor saw nothing new and reported nothing to store. The charter reached the file only if something else changed too, such as the round trip, which it often did.

**Fix.** A successor starts with something to store.

**Test.** `a_phone_stores_the_charter_that_changes_its_gateways`, which makes no call, so nothing else can change.

**Wrong guess.** The message said that the gateway was cut off from the ledger, so we first read the gateway's quieter probes. That was true of the revoked ones, and the new one was well.
