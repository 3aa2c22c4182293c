# The country's evening, with one gate and with reservations

## The question, before any machine was borrowed

[The stairs](stairs-with-a-gate.md) carried 100,000 taps a second with no fault. The target also has the leader's region cut off and returned, which [collapsed](country-again.md) when it was last tried at this size, on 0.5.0.

1. What does a cold phone wait as the region goes, while it is gone, and as it returns?
2. Does the spike still fit afterwards, or has the cut left gateways on far replicas?
3. Do [feeds that stay](feeds-that-stay.md) remove the one stall of that run?

It is `lab/fleet/country.toml`, on the same fleet as the stairs. One machine has neither the distances at this rate nor 54 gateways that all lose their peers at once.
