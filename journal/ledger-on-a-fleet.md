# The ledger alone, with replicas on machines of their own

## The question, before any machine was borrowed

On one machine `bench-ledger` makes about 240,000 transactions a second, with the generator, the gateways and three replicas on the same cores and disk. [One log](one-log.md) works out about 400,000 for a replica of 8 cores, and the target is 600,000.
What does it make when each replica has 8 cores and a disk to itself, and what binds then? It is `lab/fleet/ledger.toml`.
