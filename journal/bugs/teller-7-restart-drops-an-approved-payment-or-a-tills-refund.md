# teller-7: the wallet's next run silently dropped an unfinished approved payment, or a till's refund

**Found by** a model that tested the clients and connectors.

**How it showed.** An `approve` timed out, and the gateways restarted. `serve` on that file paid nothing, and answered 404 for the key.

**Cause.** The approvals, or the till's proof of the sale, were only in memory. The resumed order was refused, with no caller to tell.

**Fix.** They are saved in the same write as the order, and shown again when it is loaded.

**Test.** `wallets::resumed::an_approved_payment_is_finished_by_the_wallets_next_run`.

**Cost.** Such an order leaves after the database's write, and not after the outbox's one sync. One that 0.5.0 left unfinished has no evidence, and must be given again.
