# Payrolls that land together

## The problem

In `payrolls.toml` four payrolls of 20,000 land together, and their recipients claim within a second. The pool has room for every payment.
[On separate machines](failures-in-three-zones.md) bystanders still had a p99 of 2,065 ms in the worst 10 s, against 525 ms in calm, and the first payrolls cost far more than the second.

## How we looked

A full-size run does not fit on one machine: the generator takes the servers' cores, which had [misled us before](pool-overload.md). So we ran at `--scale 0.3` on 16 cores,
pinned every process to cores of its own, and read each one's CPU, queues and stage times twice a second. Builds ran on the machine's other 16 cores, which adds noise.

| Layout | 2 gateways | 2 dispatchers | 3 replicas | 300 timer provers | Generator |
|---|---|---|---|---|---|
| Roomy | 2 cores | 1 | 3 | 2 | 8 |
| Tight | 1 | 1 | 3 | 1 | 10 |

"One landing" below is that workload cut to 13 s, with its payrolls once, at second 3. On the tight layout, at 4b57b4c, by half seconds:

| Second | Bystanders' p50, ms | Mean proof; batch; commit, ms | Provers' core | Claims offered | Proofs, of 3,000 |
|---|---|---|---|---|---|
| 2.0 | 334 | 202; 13; 49 | 36% | 672 | 1,588 |
| 3.5 | 492 | 222; 21; **152** | 100% | 2,616 | 2,095 |
| 4.0 | 403 | 237; 26; 99 | 84% | 11,513 | 2,614 |
| 5.0 | 715 | **364**; 19; 69 | 98% | 1,279 | 1,577 |
| 6.0 | 614 | **461**; 20; 69 | 93% | 437 | 1,508 |
| 8.0 | 356 | 205; 16; 60 | 88% | 498 | 3,314 |

There are two causes, in different stages. Payments never queued long behind claims: about 340 at most waited for a slot.

## The large cause: every claim was checked at once

A gateway has any job checked that is half a second old, so that it can say "accepted". It then copies the job to a standby and answers, and the wallet calls again.
So the whole payroll's checks came half a second behind its claims, past the dispatcher's own pace of one check for each proof. Proofs waited behind them, leases ran out, 1.5% of the proofs
were made twice, and gateways left a dispatcher for being slow. None of this work proved a claim any sooner.

A check takes about 0.1 ms, so a prover with a core for each slot would hardly feel it. Timer provers are packed hundreds to a core, here and in the run on separate machines. Part of the 2,065 ms
was therefore the benchmark's own, though the dispatchers' and gateways' share of the work is real.

| Option | Verdict |
|---|---|
| Pace the checks that gateways ask for | Not built. Callers would hear nothing for seconds, and would send their claims to a second gateway |
| Keep slots from claims | Not built. Slots were not what was short |
| Let 2,048 claims in, and one more for each proof; refuse the rest with no ticket | Our first version, tried only in virtual time. A claim could be refused again and again, and the number did not follow the pool's size |
| Give a ticket only to claims whose turn is within 24 s | Dropped on paper. A flood of false claims, which are never checked while they are refused, could have kept honest ones out for good |
| **Give each small claim that finds the pool full a turn, at the rate at which the pool proves** | Built, in `pool/link`. One whose turn is over 0.4 s off gets `POOL_FULL`, its time and a ticket, and is let in when it returns |

Wallets already handle that refusal, so nothing changes for them. The price is that such a claim is sent twice, and is not "accepted" until its turn: a phone that closes first claims when it next opens.

Bystanders' p99 in ms, old and new in turn. It is 490 to 516 in calm. Each figure is one run, and the audits were clean.

| Workload | Layout | Worst 10 s: 4b57b4c | With turns | Worst second: 4b57b4c | With turns |
|---|---|---|---|---|---|
| One landing | Tight | 1,093; 1,134 (invalid); 1,237 | 645; **934**; 637 | 1,383; 1,504; 1,584 | 717; 1,053; 723 |
| One landing | Roomy | 677 | 507 | 890 | 542 |
| The same at `--scale 0.45`, both invalid | Roomy | 731 | 597 | 1,009 | 694 |
| `payrolls.toml --scale-time 0.25` | Roomy | 560; 524 | 542; 523 | 641; 559 | 617; 569 |
| One payroll of 130,000, claimed over 2 s, 15% paying on | Roomy | 566 | 525 | 647 | 565 |
| Five of 6,000 to 15,000 within 5 s, on a pool that is 78% busy | Roomy | 513 | 509 | 535 | 525 |

Sizes are before scaling. The last two tight runs with turns also have the change below. Where cores are to spare the old code did nearly as well, so the gain is in what a short machine does.

On one landing, the payroll's own claim lag had a p99 of 6.4 s before and 5.8 s after (roomy), and 8.0 to 9.4 s before and 6.4 to 8.0 s after (tight), where wasted proofs fell from 1.3-1.6% to 0.2-0.3%.
Calm claim lag had a p99 of 582 to 683 ms before, and 587 to 722 ms after. In virtual time at full size, the queue after the first second falls from 64,716 claims to under 20,000, and they are all proved within 1.1 times the least possible time.

## The small cause: a payroll took the block's whole credit

A leader first grants each gateway 2 MiB a block, and 24,000 notes are more than two gateways' grants. The gateway's queue is fair by bytes, but only among jobs that are there. A payroll took all the credit as the block opened,
and payments proved a moment later missed that block. The grants then grew and stayed large, which fits the second payrolls being cheaper. We had suspected cold memory.

Now a transaction of over 64 KiB waits until it fits beside what small ones may yet need before the block closes. That reserve falls to nothing by the close, so the credit is still used and still grows.
A larger first grant was not tried: it is what protects a slow link between replicas.

| | Before | After |
|---|---|---|
| Virtual time: of 625 payments beside 4.4 blocks' worth of payroll, those that miss their block (10 do with no payroll) | 501 | 10 |
| 48,000 notes that are hardly claimed, unpinned: bystanders' p99 in that second, three runs in turn, ms (calm is 480 to 493) | 534; 569; 547 | 544; 545; 531 |
| The same: the payroll's last receipt, to 50 ms | 700; 850; 750 | 800; 1,000; 850 |

So on real processes the gain is within the noise, and a payroll ends about a block later. The generator seals those notes on the same cores, and we could not part its share from the servers'.

## Surges are as before

Steady claims follow payments, so they never outrun their turns. At `--scale 0.5 --scale-time 0.15 --until 52`, one run each, all valid with every tap paid:

| | `surge.toml`, 4b57b4c | `surge.toml`, now | `expected-surge.toml`, now |
|---|---|---|---|
| Submissions a tap, without the impatient phones | 1.056 | 1.056 | 1.000 |
| With them, who resend every second whatever they are told | 1.451 | 1.451 | None |
| Slots in use, in the worst 10 s of overload | 97.7% | 97.9% | No overload |
| Proofs wasted | 0.10% | 0.11% | 0% |
| Ordinary p99 in the worst 10 s | 10.8 s | 10.7 s | 511 ms |

## What is left

- [On separate machines](full-size.md#payrolls) the worst 10 s still have a p99 of 721 ms.
- The tight layout still slows bystanders. Turns come at the pool's whole rate, payments take part of that, and so a queue still forms in which each claim is checked. Spacing turns by what payments leave might spare those checks.
- The first claims take all free slots at once, and none of those comes free for a proof's time. If payments rise in that moment, as when recipients pay on, some wait up to 0.1 s more.
- A merchant's small claims wait with the payroll's: their p99 is 1.2 to 2 s meanwhile, as before.
