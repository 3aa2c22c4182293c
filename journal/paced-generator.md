# A generator that wakes less often

## The problem

With most phones cold, the generator took about 800 µs a transaction. [Its profile](copies-after-an-outage.md#the-generator) was flat beside the curve arithmetic, and we had turned down a coarser grid because only 4% of the shards' samples were in the kernel.
That was a wrong guess. We now think that a thread which wakes for each packet also finds its caches cold, which a profile spreads over every function.

## The change

A thread that has run out of work now rests until `--pace-ms` after it last woke. Each cell is one run of the same program.

| Pace, ms | 0 | 2 | 4 |
|---|---|---|---|
| `cold-evening.toml --scale 0.1` for 14 s, on four shared cores: the generator's µs a transaction | 743, invalid | 662 | 628 |
| Its cold p99, ms | 522 | 519 | 528 |
| `outage.toml` at full size on 32 threads: the generator's busy threads in calm; at the end of a 45 s outage | 9; 14 | 8; 11 | 7; 9 |

The host was busier in the last row's first run, so that row overstates the gain. The rests only add to measured waits. They also give gateways slightly larger batches: in the first row those took 406, 387 and 388 µs.
The default is 2 ms.

A phone's client is also made without a round through JSON, and numbers its zones once. All three columns have that, and we did not measure it alone.

## What is left

The generator is still above its floor of about 420 µs. Key agreements in vector lanes would need the calls of eight phones at once, and each phone runs the product's own wallet, one call at a time.

At full size on a quiet machine of 32 threads, 25 s of `cold-evening.toml` were valid and clean at 4f08251e, with the generator at **565 µs** a transaction and 9 busy threads. [An earlier run](outage-runs.md#the-generator-with-cold-phones) took 859.
Cheaper sealing came in between too, and the two did not run side by side. After an outage the generator is [still late](deferred-claims.md#results).
