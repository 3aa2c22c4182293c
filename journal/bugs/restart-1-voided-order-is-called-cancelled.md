# restart-1: a voided order is called cancelled after a restart (open)

**Found by** a model that ran new seeds of the simulation. Seed 2048 of the plain storm showed it at 009f065c. Any change can move it to other seeds.

**How it shows.** Two devices hold one key. After a leap one gives up and voids it. The other restarts, and fails the order as `cancelled` in place of `voided`. It is unpaid either way.

**Cause**, from the trace and the code. A device that reads a void saves its order with `Limit::Cancelled`, so that no later run sends it. A later run takes that for a cancel, and also makes a void of its own.

**To try.** A limit of its own for an order that was voided, which is a new value in the file. There was no time to try it.
