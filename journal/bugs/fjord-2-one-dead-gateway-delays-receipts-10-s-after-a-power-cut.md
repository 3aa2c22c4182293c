# fjord-2: after every machine restarts, one gateway that stays down delays all receipts by 10 s

**Found by** a model that tested the fixes to gateways and the chain clock. Its report comes first.

Rank 3. New in 5c82bd75. **9177c209 does not have it** (1.3 s).

**Promise.** L22, guarantees.md P7: "Receipts resume within 5 s of a majority, a gateway, a dispatcher and enough provers being well." replication.md tells of the 10 s, but P7 and the table "When Tally waits" do not.

**Steps.** Three gateways. Kill everything, and start all but gateway-2 under a new boot id. The replicas say `ready`, and the first receipt comes 9.1, 9.5 and 10.2 s later in three runs. Two other runs did not wait (0.6 and 0.7 s), which I put down to fjord-4; the script now makes a checkpoint first.

**Cause.** `Callers::are_awaited` gives the rest `WAIT_FOR_THE_REST` = 10 s. `is_ready` is true meanwhile, though no block is made.

**Suggested fix.** The wait is deliberate and protects accepted payments. Record it as a cost, in guarantees.md's table and beside P7.

## What became of it

The wait is what saves accepted payments in juniper-4, which is the worse bug, so it stays. [No bound saves them all](juniper-4-clock-leaps-past-accepted-payments-if-gateways-reconnect-seconds-late.md#what-no-design-can-remove), but one that kept the 5 s would lose those of a gateway that calls 5 to 10 s late.

Since 0.7.0 the ledger knows whether any promise stands, and [waits only 1 s if none does](../vouching.md).

With accepted payments waiting, the first receipt came after 9.3 s, and after 0.3 s if the gateway started too. With none it came after 1.4 s. That is one run each, and the first is its script.
The absent node may be the only one that can measure the outage, so a shorter wait would trade a delay for lost payments.
