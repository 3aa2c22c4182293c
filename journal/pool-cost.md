# What a job costs in the pool

## The roofline

| Role | Must do for one job | Estimate |
|---|---|---|
| Dispatcher | Decrypt and encrypt about 1.5 KB twice, hash it once, and one write and one read on a prover's socket | 15 µs, mostly the kernel's |
| Prover, beside its 200 ms | One X25519 agreement, one signature check and one signature | 70 µs |

A profile of the prover host now has 87% in the program, and three quarters of that in those three curve
operations. So a third of version 1's CPU is about the cryptography alone, and it was not reached. Checking
owners' signatures in batches would save perhaps a fifth; we did not build it, since a real prover has
one job at a time and spends 200 ms on it.

## What each change gained

`pool_load`, 15,000 jobs/s for 12 s, 1,000 provers of 4 timer slots, one run each. The 32 cores were
saturated by builds, so all runs had real-time priority, and every figure is above a quiet machine's. The
dispatchers' figures are twice those of the one measured.

| | Dispatchers: CPU, wake-ups | Prover host: CPU, wake-ups | p50 | p99 |
|---|---|---|---|---|
| dcd3bff | 184 µs, 1.46 | 223 µs, 0.62 | 204 ms | 212 ms |
| No verifying, frames on TLS in place of gRPC, one thread; a host of 4 threads that nap | 65 µs, 0.40 | 133 µs, 0.21 | 202.0 ms | 206.0 ms |
| Jobs that come together go to one prover; a host of 8 threads | 53 µs, 0.40 | 144 µs, 0.53 | 201.5 ms | 203.5 ms |
| A busy dispatcher takes one turn a millisecond | 40 µs, 0.14 | 140 µs, 0.53 | 202.9 ms | 206.5 ms |

The first row's changes were made together, and not measured apart. At 300 jobs/s the median is 201.5 ms.

- **One turn a millisecond** costs 1.4 ms at the peak, for a quarter of the CPU. We took it because one
  dispatcher must carry the whole peak on one core when the other fails.
- **8 threads** gave back most of the host's gain in wake-ups. With 4, checks on top of proofs saturated
  them ([pool-queue.md](pool-queue.md)).
- **Timer proofs** end by naps on the host's own threads. Tokio's timers round up twice.
- **Large jobs** have a second connection from each gateway. A payout of 100,000 rows took 2.3 s on 4
  provers of 64 slots, while 200 other payments a second kept a p99 of 503 ms.

## Who verifies

Only the gateway verifies every proof. On its report the dispatcher verifies that prover's last 2 s of
proofs itself before it bars the name, or one stolen gateway could bar the whole pool.

Sharing one connection among a host's provers would cut more system calls. We did not, because real
provers are separate machines and the gain would be the load test's alone.
