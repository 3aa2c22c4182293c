# A benchmark with real phones and limping machines

## The problem

The benchmark flattered the product in two ways. Its phones shared open connections, so they paid in two round trips
where a phone whose app has just opened needed five. And its machines only died, while the worst incidents on real
machines came from ones that were slow or half cut off. It also exited 0 from a run that measured nothing.

Runs below marked "loaded" shared 32 cores with builds, at a load average of 15 to 110, and were made once each.

## A phone's round trip on every packet

| Option | Sockets for each connection | Verdict |
|---|---|---|
| Delay in the kernel | 1 | Needs privileges, and a class for each round trip. Not built |
| A proxy for each round trip | 3 | Three times the files and system calls, for 40,000 connections. Not built |
| The product's client, over sockets that we wrap | 1 | Chosen. The client takes its sockets from a trait, and the wrapper holds each piece for half the round trip. It waits a round trip before a TCP connection counts as open |

The check was a figure known in advance. Five round trips calculate to a cold p99 of 1,360 ms, and version 1 gave
1,414 ms (f53902b, `real-phones.toml --scale 0.15`, loaded), beside 781 ms for phones that share connections. Version 2 gave
509 ms, and 974 ms with `--block-udp` (d8f1ecc, scales 0.05 and 0.03, loaded). Bandwidth, loss and slow start are not modelled.

**One process cannot hold them.** The machine allows 20,000 open files, and `real-phones.toml` has 20,000 listeners
and about 16,000 open apps. Moving whole shards into child processes would have put the shared record and the
mail between shards through pipes. So only the clients moved: a shard sends its child a call and gets a reply. The child
reports how late its timers are, or a starved child would pass for a slow product. Version 1's gateways cannot hold that
workload under the same limit at all, since its client dials both.

## Slow links

The proxy that cuts links now also delays them. All of a node's links draw on one 2 MB/s allowance in each direction.

**Provers were the hard case**, as a thousand of them dial from one process, under TLS. At first each connection
stood for a node. That was right for version 1 and wrong within the hour: a version 2 prover connects to every
dispatcher, so a "slow" node would have kept a good link to flee to. The provers' host now prints each link's local port.

## When a wallet is late

The old rule gave a wallet 60 blocks and 5 s from its last attempt. Attempts no longer end by blocks, and the rule had
been lax: a payment that committed at once could stay unknown for 20 s. The 5 s now start at the block that commits the
payment, or at the first block past its deadline. Time in which faults hold every gateway is excused, as outages of the ledger were.

**A false alarm of ours.** The generator took every header in an answer for the tip. Version 2 wallets also ask for an old
header, to see that it is still in the chain, and each right answer counted as a backward read. Such an answer must now be
of exactly the block that was asked for. With that, an overloaded `gray-faults.toml` at a tenth of its size audits clean.

## Payrolls that land together

An earlier run had bystanders waiting 3 s while the pool had room. On version 2 we saw the same, and the cause was
the generator. A claim costs a phone over 100 µs of curve arithmetic. Ten thousand that fall due in one moment held their
thread for over a second, and every other phone on it waited. The pool was idle meanwhile: it made 809 proofs in that second, of 2,000.

| `payrolls.toml --scale 0.1`, loaded | Generator's worst lateness | Bystanders in that second, p50 and p99 | Worst 10 s |
|---|---|---|---|
| 10,000 claims at once, one thread for phones | 819 ms | 1,795 and 2,109 ms | 1,979 ms |
| 8,000 claims over 1 s, threads sized for the rush, and claims yielding to other work | 12 ms | 360 and 525 ms | 547 ms |

The three changes were made together, so we do not know each one's share. The workload was softened because no
generator can be on time otherwise: 100,000 claims in one moment are about 14 core-seconds. At that size the product held up: payments
went ahead of the claims, whose lag reached 6 s with every slot busy. A merchant's claims wait in that same line.

## Finding the ledger's limit

A fixed 420,000/s could show neither a faster ledger nor the rate that a slower machine sustains.

| Option | Verdict |
|---|---|
| Search for a rate, then hold it | The state grows during the run, so a rate found in the first seconds may be too high later, and then the queue grows without bound. Not built |
| A fixed number under way | The right number depends on the answer. Not built |
| Keep half a second of recent receipts under way | Chosen. It follows the ledger through the run. In virtual time it finds capacities of 4,000 and 200,000/s exactly |

It holds back during a stall, which flatters the percentiles, so `--rate` remains to confirm a figure.

## What the generator costs

A profile of `triple-peak.toml --scale 0.1 --shards 2` (e010133, loaded) gave 196 µs a transaction in the shards and 133 µs in
the timer provers. None of this is the product's servers.

| Share of samples | Shards | Provers |
|---|---|---|
| Key agreement | 38% | 25% |
| Signing | 9% | 7% |
| Checking the owner's signature | | 31% |
| The kernel of the operating system | 7% | 10% |
| Any one function of the generator | 0.5% at most | |

So half of the one and two thirds of the other is arithmetic that a real phone and a real prover do too. Wallets are now
made during the set-up, as a real one has its keys stored. That removes one of three multiplications on the signing curve,
about 4% by the profile, which is below what we could time. Sharing a note's secret between its payer and payee would save more, but the generator would
no longer run the real wallet.

Two more things were tried on a quiet Zen 3, one run each:

| Change | Before | After | Kept |
|---|---|---|---|
| A shard sleeps on the clock and not on its sockets, so replies do not wake it | 268 µs | 269 µs | No. We had guessed 10%, but a busy shard rarely sleeps |
| A timer prover's thread gathers jobs for 10 ms, and the kernel checks their signatures together | 188 µs | 148 µs | Yes. The servers' threads changed between those runs too |

That was not enough. `triple-peak.toml` takes 242 µs in the generator, 132 in the provers and 129 in the servers, which is 27 of 32 hardware
threads, and the generator was late in 7 of its 35 seconds. Preparing each witness's key agreement with the pool during the set-up should
save about 45 µs, and needs a way to hand a wallet such a key.

## Payrolls at full size

The run at a tenth of the size hid something. At full size bystanders are slowed for 2 s, to a median of 1.3 s, while the generator is at most 166 ms late.
The provers' CPU showed that nearly every claim is checked within two seconds: a gateway asks for a check of any job that has waited a
second, before it says "accepted", and that bypasses the dispatcher's pacing. The checks filled the threads that end the timers, and the pool made 6,635
proofs in a second. We moved them to other threads. The proofs doubled to 13,595, and **the waits did not improve**, so that was not the cause, or not the only one.
The gateways' and dispatchers' single threads, with 80,000 reads and claims arriving in a second, are the next suspects. We have not measured them.
