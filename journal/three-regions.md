# The country's evening on separate machines

## The questions

[Regions](regions.md) have run only on one machine, at up to 900 taps a second. `country.toml` asks for 30,000, and then 100,000.
One machine of 32 cores cannot answer that. Its generator alone takes about 800 µs for a transaction, which is 41 cores for the evening.
Its regions are also a proxy, which closes no path to a phone and loses no packet, so TCP never backs off there.

1. Does the recipe in [many-machines.md](../docs/many-machines.md) work at all, and what does a real cut do that a frozen process does not? A tenth of the load answers that.
2. At 30,000 taps a second, are the cold phones' waits within their targets in calm, as the leader's region goes, while it is gone and as it returns?
3. Do the survivors' loads stay within a fifth of each other? On one machine they reached 1 to 1.49, and nobody knows why.
4. Only if those hold: which role gives way first on the way to 100,000?
5. Three runs at 30,000 then collapsed after the cut, the last with every gateway's network at its limit of packets. Does the evening hold on twice as many gateways?
