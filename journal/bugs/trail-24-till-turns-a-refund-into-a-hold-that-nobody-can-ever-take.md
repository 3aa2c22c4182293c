# trail-24: a stolen till could turn a refund into a hold that opens in 30 years

**Found by** a model that tested the other testers' leads.

**How it showed.** A client with a till's key refunded 700 as a hold. Neither the shop nor the customer could use the money.

**Cause.** The kernel checked a refund's address and amount, and not its condition.

**Fix.** A till's refund must be final. Wallets make no other kind, so it costs nothing.

**Test.** `a_tills_refund_is_final`.
