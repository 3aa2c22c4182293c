# The country's evening, on a fleet that is sized by packets

[The first runs](three-regions.md) collapsed when the gateways' links ran out of packets. These come after changes to phones and gateways, on a larger fleet.

## The questions

One machine cannot answer them: the load alone takes 46 cores at 30,000 taps a second, and loopback has no limit of packets.

1. Does run 6's fleet of 18 gateways now hold 30,000 taps a second through the loss of the leader's region? It is the smallest that collapsed although its survivors had room for the calm load.
2. On a fleet whose links are half used in the spike, does the whole of `country.toml` meet its targets? If not, which role gives way first?
3. Does the independent check find any violation beside that run?
4. Does the evening hold with four reads in five from cold phones?
5. Does the scaler have the provers ready for an announced spike?

## Sizing the fleet

In run 3, 21 gateways tipped as the spike passed 80,000 taps a second, so one of these links carries about 3,800 taps a second, with their claims and reads. The machine then used 4 of its 8 cores.
The limit is one thread of the tunnel, so two machines of 4 cores carry twice what one of 8 does, for the same price.

| Load | Gateways that serve | Taps a second at each | Share of the limit |
|---|---|---|---|
| Run 6 with a region gone, which collapsed | 12 of 18 | 2,500 | 66% |
| Run 3 with a region gone, which collapsed | 14 of 21 | 2,140 | 56% |
| Run 7 with a region gone, which held | 24 of 36 | 1,250 | 33% |
| The new fleet with a region gone | 36 of 54 | 830 | 22% |
| The new fleet in the spike | 54 | 1,850 | 49% |
| The spike with a region gone, which the workload does not ask for | 54 of 81 | 1,850 | 49% |

Each gateway takes the whole feed, which is 24 MB/s in the spike, so nine mirrors each feed six gateways.
A replica's disk has 23.9 GiB free. Run 7 wrote about 500 bytes for a transaction, so the 28 million of this run take 13 GiB. An account takes 64 bytes in the genesis, 80 in a checkpoint and 80 more while that is rewritten.
That leaves room for 50 million accounts, of which 20 million are idle.
