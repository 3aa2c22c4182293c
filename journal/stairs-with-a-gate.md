# The stairs at full size, with one gate and with reservations

## The question, before any machine was borrowed

[The last run](stairs-with-watches.md) gave way at 100,000 taps a second: gateways shed while they had room, shedding multiplied watches, and the load itself was late. Since then the lanes have become one gate, reservations have replaced the links between gateways, replicas judge a block while it is open, and the bulk load is cheaper. Each was measured on one machine or in the simulation. Only many machines can answer these:

1. Does the load keep its schedule at 100,000 taps a second?
2. Does the gate let in a load that fits, at these distances and on hosts that withhold their cores? If 100,000 does not fit, what is narrow, and does calm return?
3. What do a transaction and the block's way cost now?

The fleet is the same, `lab/fleet/stairs.toml`, so that the two tables compare.
