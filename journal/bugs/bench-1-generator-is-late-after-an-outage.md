# The benchmark's generator was late after an outage, beside idle cores

**Mended at a tenth of the peak. At the full peak on one machine, the run is still invalid.**

## Found by

Models that ran [record-1's command](record-1-outcomes-come-late-after-an-outage.md) and [the independent check](../independent-check-6.md#run-6-on-72cfdfea).

## How it showed

Just after an outage of all replicas the generator was up to 6.6 s late. Record-1's command audited clean and exited with 1, and the independent check counted outcomes as up to 1.5 s late.

## Cause

Threads were counted for the steady load and for payrolls: one for each 1,200 taps a second. So the independent check ran all its phones on **one** thread.
An outage of 16 s ends with 16 s of receipts at once, and most of their claims within 3 s. That is seconds of work for each thread, whatever the load.

A profile of the phones' threads in 2 s slices showed no lock, no blocking call and no work that grows faster than the backlog. The largest parts were the curve arithmetic of building transactions, and the kernel clearing new memory.
The clearing took up to two thirds of a thread's time in some slices, on an overloaded virtual machine. It may be part of why that machine showed 6.6 s and an idle one 0.8, but we did not measure it apart.

## Fix

A run gets a thread of phones for each 2,000 payments that its longest kill, pause or partition may hold up, up to one a core, and a third as many for servers ([placement.rs](../../lab/bench/src/generator/placement.rs)).
With `--faults` the lengths are not known at the start, so it allows for `give_up_s`. The schedule of taps, the limits and what counts as late are unchanged.

## Measured

On an idle virtual AMD EPYC with 32 hardware threads, with timer proofs, three runs each. Every audit was clean.
The first four rows are 5a1d0032 and the same with the new number of threads, alternately. They use record-1's command with the outage at 8 s, the peak from 5 s, `--until 34` and the data in memory.

| Workload | Threads of phones | Late seconds | Latest, ms | Hardware threads busy in the busiest second | Valid |
|---|---|---|---|---|---|
| `real-phones.toml`, `--scale 0.1`, 600,000 wallets | 1 | 4, 3, 3 | 782, 752, 711 | 4, 4, 5 | No |
| | 8 | **0, 0, 0** | 100 or less | 8, 7, 6 | **Yes** |
| `evening-peak.toml` | 10 | 7, 6, 5 | 621, 772, 721 | 24, 23, 23 | No |
| | 32 | 2, 2, 0 | 124, 120, 100 or less | 27, 28, 27 | One run |
| Record-1's whole command, on 1ec7091d | 32 | 2, 2, 3 | 387, 229, 463 | Not kept | No: it allows 1 |

In the last of those runs the machine's CPUs waited 254 s for the host's. In the first, blocks stopped for 18.1 s, and 6 of 177,657 accepted payments did not commit. In the others all did.
[Record-3's command](record-3-receipts-after-an-outage-of-the-pool.md) was valid in three runs of three on 1ec7091d, and never over 80 ms late.

## What remains

At the full peak the generator has a thread for each core, and it and the cluster keep 27 or 28 of the 32 busy, averaged over a second. We infer that it lacks cores in the first moments of the rush.
We had no larger machine to show that on. [The independent check](../independent-check-6.md#runs-7-and-8-on-2f7c8e72-and-cd516aff) still fails after its outage, with a generator that is far less late.
This remainder has no expected failure: on a shared or smaller machine the generator would be late for other reasons.

[Later runs](../outage-runs.md) confirm that: the generator takes 18 to 21 of the 32 threads in the rush.

## Ruled out

Leaving claims out of the lateness, or spreading them, would change what the benchmark counts or offers.

## Test

`the_payments_that_an_outage_holds_up_get_threads_for_their_receipts` in placement.rs fails with the fix taken out. It checks the number of threads, since lateness cannot be tested on a shared machine.

## Cost

Each thread has its own connections, so calls travel in smaller batches. In the short runs the generator took 27 to 43% more CPU at the peak, and about 80% more at a tenth of it.
The gateways took 153 to 169 µs a transaction at the peak, against 126 to 146. So CPU figures of runs with faults do not compare with earlier ones, unless `--shards` is given. Runs with no fault are unchanged.
