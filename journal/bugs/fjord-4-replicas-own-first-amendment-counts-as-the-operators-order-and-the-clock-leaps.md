# fjord-4: with no checkpoint yet, a replica's own first amendment counts as the operator's order, and the clock leaps past accepted payments

**Found by** a model that tested the fixes to gateways and the chain clock. Its report comes first.

Rank 1 by its effect (accepted payments expire), but narrow: I saw it only before a network's first checkpoint, at block 480 by default. It is what is left of juniper-4 after 5c82bd75. **9177c209 has juniper-4 itself** (not rerun).

**Promise.** G22, and replication.md: "While none calls, no block is made", unless the operator gives an order.

**Steps.** About 38 payments hear `accepted`. Every replica's machine restarts. The gateways keep running, and their links return 14 s later. Nobody gives an order. The clock leaps, and all of them expire: 4 of 5 runs that reached a verdict. With `checkpoint_blocks = 32` (`--control`), none expires in 3 of 3.
**juniper-4's own script, unchanged (3 s), still failed in 1 of 5 runs** (37 of 39 expired).

**Cause (read).** A replica with no checkpoint starts from genesis, where the register is not open. So `Registrar::open` orders the `opening` file again, and `Offers::order` passes it to `handle_coming`, which sets `has_operators_order`. `may_spare_payments` then waives the wait: at once if `permit.hold` is still set, and else after 10 s.
A test on a young network may therefore leap for this reason, and not for the one that it checks, or fail now and then.

**Suggested fix.** Do not count the replica's own orders (`open`, `reinstate`). Also, an order that came before the alarm counts when the alarm is due, so a routine freeze or revocation given in the first seconds would end the payments unwarned. I saw a revocation given at 4 s take effect after the alarm's time.

## The fix

The register's opening and a reinstated order no longer count as the operator's. The script then found the product right in four runs of four. `only_the_operators_own_order_ends_the_wait_for_a_gateway`, in the replica's `leading.rs`, runs in virtual time. Without the fix, either order made the leader leap after 10.1 s. An order that the operator gives before the alarm still counts once the alarm is due.
