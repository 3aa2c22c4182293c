# Do mirrors earn their place?

## The question, before any machine was borrowed

In [the last spike](country-with-a-gate.md) the replicas' threads waited 6 cores' worth for a core, beside 560 MB/s of reads. Mirrors would take those reads, and cost each replica a whole feed.

1. With mirrors, is the block's way shorter in the spike, and by more than the same cores would gain as replicas' cores?
2. What do half as many gateways cost, in CPU for a transaction and in the replicas' bytes?
3. Can the load keep its schedule from 128 cores?

Hosts differ more from run to run than the answer may, so one fleet plays the same spike twice: `lab/fleet/mirrored.toml`. The mirrors are stopped in between.
One machine cannot answer it, since there mirrors and replicas would share their cores.
