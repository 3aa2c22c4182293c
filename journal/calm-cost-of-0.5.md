# What the notary, the register, lanes and doors cost in calm

`tally bench workloads/evening-peak.toml --until 55` ran three times on each of 675d7b9a and 616ae2d6, in turn, on a virtual AMD EPYC with 32 hardware threads. The host was noisy in all but the first pair.
Each program ran its own generator, and the new one's wallets have the default settings. Every audit was clean and every tap was paid. The third old run was invalid, as its generator was late in 2 seconds.

| | 675d7b9a | 616ae2d6 |
|---|---|---|
| Ordinary p99, ms | 511; 532; 536 | 508; 514; 518 |
| Worst 10 s, ms | 516; 544; 572 | 511; 523; 530 |
| The busiest merchant's claim p99, ms | 370; 390; 395 | **4,391; 4,417; 4,389** |
| Gateways' CPU for a transaction, µs | 70; 87; 88 | **153; 167; 162** |
| Replicas' | 76; 90; 90 | 84; 96; 95 |
| Dispatchers' | 35; 43; 43 | 40; 46; 44 |

- **The gateways' cost has doubled, and the cause is not isolated.** A key for each prover should explain about 14 µs. The likelier part is that each gateway starts 16 doors on this machine, and so wakes more threads for smaller batches. The next step is to race fixed doors against doors that wake with load.
- **The merchant's wait is till-6**, which the old benchmark hid by turning off a shop's pause for its other devices. A real `serve` of 675d7b9a has it too.
- The replicas' figure includes the notary and the early checkpoints. Neither was measured alone.
