# pocket-7: `sync` never returned on a watching device that stood by

**Found by** a model that tested phone wallets and their links.

**How it showed.** At a round trip of 150 ms, `sync` hung for as long as sales went on.

**Cause.** A sync ended only when no read of the account was out, and a standby always has one.

**Fix.** Once its other reads are done, it waits for one more read of the account at most.

**Test.** `sweeps::a_sync_ends_on_a_slow_device_that_stands_by_while_sales_go_on`.

**Cost.** None.
