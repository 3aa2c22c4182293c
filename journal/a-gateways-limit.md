# A gateway's limit, and its cost in calm

## The problem

A gateway of 8 cores [ended at 39,000 cold payments a second](doors-that-wake.md), with three cores idle. At 2.3 times that, it committed 51 to 62% of it.

## More doors, and a cheaper refusal

A gateway now has three doors for every four cores. A full door answers a request with one packet, where it used to acknowledge it, queue it and then drop it.
Those two changes and the lanes below were timed only together.

`taskset -c 8-31 tally bench-gateway --cores 0-7 --seconds 3 --rates …` ran three times on each program in turn, on a quiet EPYC with 32 threads and **no AVX-512**.
[A script](bench-gateway-on-0.4.0.sh) adds the benchmark to 675d7b9a. Each step measures 2 s, and every receipt held. The phones neither retry nor open connections.

| Program | Offered a second | Receipts a second | p99, ms | Gateway's µs for each |
|---|---|---|---|---|
| 675d7b9a | 8,000 | 8,026; 7,907; 8,078 | 371; 376; 376 | 115; 126; 128 |
| | 18,000 | 13,740; 13,564; 13,749 | 513; 515; 508 | 99; 106; 103 |
| | 24,000 | 14,091; 12,696; 13,350 | 507; 542; 520 | 97; 111; 106 |
| c4fedd11 before its rebase, which still had [four lanes](curve-in-lanes.md) | 8,000 | 7,553; 8,058; 8,036 | 352; 353; 358 | 127; 144; 104 |
| | 40,000 | 40,347; 40,061; 40,357 | 391; 400; 398 | 104; 118; 114 |
| | 60,000 | 60,206; 59,837; 60,642 | 440; 476; 471 | 102; 115; 109 |
| | 80,000 | 61,996; 64,957; 63,894 | 764; 723; 791 | 120; 117; 118 |
| | 130,000 | 57,866; 54,400; 57,559 | 862; 849; 965 | 130; 139; 130 |

At twice the limit, 84 to 93% of it commits. About 10,000 a second are still opened and then shed by the table, which is most of the loss.
We thought of closing a door while the table sheds, and did not build it: a door cannot tell a payment from a claim before it has opened it.

## The servers' CPU in calm

The aim is half of 675d7b9a's, and **it is missed**. These are single pairs of 16 s with a million wallets, on the same machine and programs. The host was noisy in the new program's cold run.

| µs for a transaction | Evening peak: old | New | Cold evening at 0.7: old | New |
|---|---|---|---|---|
| Gateways | 84 | 88 | 225 | 278 |
| Replicas | 74 | 77 | 100 | 99 |
| Dispatchers | 43 | 42 | 44 | 52 |
| p99 in ms, of ordinary or of cold taps | 515 | 516 | 530 | 523 |

So [the doubling of the gateways' cost](calm-cost-of-0.5.md) is undone, and no more. At the peak the gateways' home threads take 63 µs and their other threads 25.
The replicas' runtime takes 27, their home threads 18, the trees 17 and the reads 9.

Profiles at a lower load are flat: outside the kernel, no function has over 6% of a role. Most of the time goes to waking threads, to system calls and to memory that is no longer in a cache.
Halving it needs fewer messages and wake-ups in all three roles. Sending a cold payment's packets alone is a quarter of its cost in the gateway.

## Again, without the four lanes

c8f3cffd and 675d7b9a ran three times each in turn, on another such machine. The new program also has changes to the phones, which this does not separate.
The host was noisy in the first old run and in the second new one.

| | 675d7b9a | c8f3cffd |
|---|---|---|
| Receipts a second, offered 18,000 or 65,000 | 13,344; 13,821; 12,823 | 60,894; 58,883; 62,639 |
| Offered 40,000, with none refused or unanswered, and a p99 of 390 to 392 ms | | 40,245; 38,127; 40,312 |
| Cold evening at 0.7 for 14 s: gateways' µs | 289; 218; 239 | 176; 241; 168 |
| All servers' µs | 446; 348; 376 | 297; 404; 283 |
| Cold p99, ms | 541; 519; 522 | 521; 522; 520 |

The median cost of a cold transaction is 79% of the old one, and the ranges overlap. One run at the full load for 24 s, on the noisy host, had a cold p99 of 549 ms. Its generator was late in one second, so it is invalid.

## What failed

a36748c7 sent a reply's two copies through the kernel as one, with UDP segmentation, and 0df4129d removes that. In three pairs at 10,000 a second on four busy cores, a payment took 95, 105 and 88 µs without it, and 95, 102 and 102 with it.
In a profile, sending had the same share against the signatures' in both. Over loopback the kernel parts the packets itself, so a real network card may differ.

TLS now prefers AES-128-GCM, and datagrams' keys are derived with the `hmac` crate. Neither has a measurement of its own.
