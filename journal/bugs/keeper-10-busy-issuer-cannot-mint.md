# keeper-10: an issuer that kept being paid never built a mint

**Found by** a model that tested the fixes to wallets and to a shop's books.

**How it showed.** While twelve callers paid the issuer, a mint gave up after 20 s, and a payment waited behind it.

**Cause.** A mint is judged by the supply, so it waited until no attempt was under way. New claims never let that happen.

**Fix.** It waits only for attempts with orders. A claim changes no supply.

**Test.** `holds::queues::a_stream_of_claims_does_not_put_off_a_mint`.

**Cost.** None.
