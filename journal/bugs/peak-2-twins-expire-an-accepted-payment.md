# peak-2: twins of a short chain make its accepted payment expire

**Found by** a model that tested gateways and the pool under load. It is what remained of [storm-3](storm-3-payment-on-two-claims-waits-for-their-twins.md), and 71001ba has it too.

**How it showed.** In a queue of 5 s, three claims and a payment on them, with 15 s to live, were accepted, sealed anew and sent to two more gateways. In two runs 13 of 14 accepted payments expired.

**Cause.** A job is an intent with its sealed bytes, so that a stranger's witness never stands in for the owner's. Each twin was therefore charged to the account's share, which put the payment's place past its deadline.

**Fix.** Once both have passed their checks, either witness will do. A twin's callers then join the queued job for that intent ([callers.rs](../../crates/pool/dispatch/src/machine/callers.rs)), and the account is charged once.
A twin stays apart, as a rival, if the first has left the queue or waits in a worse class. At first so did one with a better place or a promise, which left [twins-3](twins-3-twins-part-again-when-their-dispatcher-dies.md).

**Result.** In the case that showed it all 8 payments commit in 10.5 to 11 s, of which 4 heard `accepted`. With 25 s to live all 8 hear it, and commit as soon. One run each.

**Test.** `a_chain_that_is_sealed_anew_shares_the_first_ones_places_and_proofs` in [accounts.rs](../../crates/pool/dispatch/tests/machine/accounts.rs). It fails without the fix.

**Cost.** Each checked job is compared with its account's queued jobs for that nonce.
