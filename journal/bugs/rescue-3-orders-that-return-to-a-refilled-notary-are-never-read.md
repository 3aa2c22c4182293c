# rescue-3: orders that come back to a refilled notary are never read, so a freeze stays undone with no alarm

**Found by** a model that tested backups and recovery.

**How it showed.** Orders that were brought back beside newer ones were never read, and a frozen account paid.

**Cause.** A replica listed the notary only if that lacked the replica's newest order.

**Fix.** Every replica lists the orders every 10 s, and reads those that it does not know.

**Test.** `an_order_that_returns_to_a_notary_in_use_is_read_though_another_is_damaged`.

**Cost.** That list.
