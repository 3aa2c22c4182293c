# The stairs at full size, with watches and a quiet fleet

## The question, before any machine was borrowed

Watches, the replicas' pacer, the quiet links to the pool and frugal phones have each been measured on one machine or in the simulation. Three things can be seen only on many:

1. Does a transaction now cost the full fleet about what it costs a small one? It was 1,282 µs against 194.
2. Do the replicas' links still fill at 70,000 and 100,000 taps a second, with no mirror to take reads off them? And does the pacer refuse reads on hosts that are merely noisy?
3. Can the bulk load offer 100,000 taps a second, on schedule, from 128 cores?

The smallest fleet that answers them is the one of [the last table](where-0.6.md) without its mirrors, since the first two are about that fleet's size: `lab/fleet/stairs.toml`.
