# restart-1: a voided order is called cancelled after a restart

**Found by** a model that ran new seeds of the simulation. Seed 2048 of the plain storm showed it at 009f065c. Any change can move it to other seeds.

**How it shows.** Two devices hold one key. After a leap one gives up and voids it. The other restarts, and fails the order as `cancelled` in place of `voided`. It is unpaid either way.

**Cause**, from the trace and the code. A device that reads a void saves its order with `Limit::Cancelled`, so that no later run sends it. A later run takes that for a cancel, and also makes a void of its own.

**Fix.** Such an order is saved with `Limit::Voided`, and a later run fails it as `voided`. That run still makes a void of its own, since the file does not say whether a loss of blocks has undone the first.

**Test.** `an_order_that_another_device_has_voided_is_not_called_cancelled_after_a_restart` in [voids.rs](../../crates/wallet/machine/tests/machine/voids.rs), which failed before the fix. Seed 2048 had stopped showing the bug by then.

**Cost.** A new value in the wallet's file, whose version 9 no release has. An order that 0.5.0 saved in that state still reads `cancelled`.
