# What the fault runs found

Every run of `races.toml`, `faults.toml` and `blackouts.toml` at full rate, with timer proofs. Unless it says
otherwise, a run had a 32-core AMD EPYC virtual machine to itself, whose host had other tenants. No run of these
files as they ship had a violation, and every tap in them got its receipt.

## One failure after another

`tally bench workloads/faults.toml --replicas R --seed S`: 4.0 million taps and 15,300 transactions/s. Each cell is the
worst of that kind of fault, in ms. Wipes and old disks count as kills, and partitions as pauses.

| Commit | R | S | Late seconds | Stall: kill | Stall: pause | p99 of the next 10 s: kill | The same: pause | p99 elsewhere | Wiped replica back |
|---|---|---|---|---|---|---|---|---|---|
| Limit | | | 4 | 1,000 | 2,000 | 2,000 | 3,000 | 1,000 | 45 s |
| 3fd559e | 3 | 1 | **17, invalid** | 386 | 430 | 1,055 | 1,634 | 948 | 17 s |
| 3fd559e | 5 | 1 | **9, invalid** | 429 | 518 | 852 | 1,582 | 912 | 13 s |
| 3fd559e | 3 | 2 | 1 | 539 | 440 | 826 | 1,438 | 881 | 11 s |
| 3fd559e | 5 | 2 | 1 | 546 | 359 | 840 | 1,542 | 877 | 11 s |
| 3fd559e | 3 | 3 | 0 | 523 | 423 | 818 | 1,426 | 868 | 10 s |
| 3fd559e | 5 | 3 | 1 | 495 | 461 | 830 | 1,531 | 895 | 11 s |
| 0520639 | 3 | 1 | 1 | 410 | 530 | 820 | 1,439 | 882 | 11 s |
| 0520639 | 5 | 1 | **7, invalid** | 439 | 516 | 870 | 1,436 | 946 | 13 s |
| d88dda7 | 3 | 1 | 1 | 431 | 509 | 813 | 1,421 | 874 | 11 s |
| d88dda7 | 5 | 1 | 2 | 428 | 507 | 834 | 1,482 | 900 | 12 s |
| d88dda7 | 3 | 4 | 1 | 551 | 439 | 835 | 1,507 | 878 | 10 s |
| d88dda7 | 5 | 4 | 4 | 477 | 435 | 893 | 1,542 | 887 | 11 s |
| fdf2007 | 3 | 5 | Not kept | 441 | 426 | 818 | 1,454 | 877 | 11 s |
| de9decd | 3 | 6 | Valid | 560 | 476 | 811 | 1,425 | 870 | 10 s |
| de9decd | 5 | 6 | 0 | 482 | 355 | 791 | 1,388 | 840 | 6 s |

Seed 1 was run again because its first runs were invalid. With five replicas its first valid run was at d88dda7. In the three
invalid runs the machine's cores waited 62 to 1,435 s in all for the host's, but a valid one waited 169 s, so that is
not the whole cause. The run takes about 21 of the 32 cores.

**A paused gateway costs more than a lost leader.** We had put our effort into elections. Yet the worst p99 of every run
followed the gateway's pause, with no stall to show for it: the other gateway's receipts never stop, while half of the
phones have to notice the silence. A stall alone would have missed it.

**A stall is shorter than the gap between blocks.** A killed leader showed as little as 204 ms, though an election
starts only after 410 ms. Phones' round trips spread each block's receipts out, so that with no fault the stall is
about 110 ms rather than 250.

**"Elsewhere" is one p99 over all other taps, and not each window's.** In the valid runs, the 10 s just before a fault had
a p99 of up to 1,532 ms, which we put down to the taps that were under way when it struck. No other window that we sampled
(one every 5 s) passed 839 ms. In two invalid runs the window in which the wiped replica finished catching up reached 1,316
and 1,431 ms. We suspect that it took cores from its neighbours, and did not confirm that.

The same effect made a shortened run look like a failure. With `--scale-time 0.3` (fbe595a) the p99 elsewhere was 1,117 ms
with three replicas and 1,082 with five, and 1,219 in an invalid run beside builds. Only 39 s are left between the
faults there, so the taps just before them pass 1%. We changed nothing, and ran the full length.

The first eight runs came before the last change to the replica (2a87abf). After it, at 84cafe2 and beside builds, we repeated only the
shortened run with three replicas. It was valid, and much as before: a longest stall of 478 ms, a p99 of at most 822 ms after
a kill and 1,484 after a pause, 1,105 elsewhere, and the wiped replica back in 4.5 s.

## Races

`tally bench workloads/races.toml --replicas R --seed S` at fbe595a. All six runs were valid. Each had about 337,000
taps, 3,300 forgeries and 1,700 stale transactions.

| Ordinary p99 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 3 replicas | 838 ms | 830 ms | 835 ms |
| 5 replicas | 844 ms | 842 ms | 844 ms |

At d88dda7 seed 4 gave 822 ms with three replicas and 830 with five, both valid. At de9decd seed 6 gave 810 and 816, both valid.

## Blackouts

`tally bench workloads/blackouts.toml --blackouts 20` at 025f967, with three replicas, on a machine shared with builds.
The run was valid, and all 629,897 taps were paid once with no operator. Receipts stopped for 2.4 to 3.5 s each time,
of which the processes were dead for 1 s. The stall grew from one blackout to the next and then fell back, twice,
as it would if it followed the log that is replayed since the last checkpoint.

With `--replicas 5`, after 2a87abf and again beside builds, all 629,897 were paid too. Receipts stopped for 2.7 to 4.9 s, but
that run was invalid (41 late seconds).

At d88dda7, with three replicas on a quiet machine, all were paid again, and receipts stopped for 2.3 to 3.2 s. That run was invalid (4 late seconds).
At de9decd the same run was valid, all were paid, and receipts stopped for 1.9 to 2.7 s.

## A long outage at the peak

The load of `faults.toml` for 65 s, with both followers of three killed for 18 s (84cafe2, beside builds, invalid with 7 late
seconds). Receipts stopped for 20.7 s, and the backlog then drained at 19,400-19,900 transactions/s, which is the pool's
capacity. The audit was clean, and 7 of 621,897 taps went unpaid. By the outage's end the waiting phones were being refused
427,000 times a second, so their retries are a load that a gateway must be sized for.

## Every role and action

We wrote 23 small workloads (100 payments/s) that the shipped ones do not cover: all 25 pairs of role and action, faults that
never end, faults with no target left, and a whole role out at once. They ran beside builds, with the fixes of 991da6e but without 21e2f1f. All ran to
their end, and 21 paid every tap that a working cluster could. The other two took out both gateways, both dispatchers, all
provers and two of three replicas in turn, for 5 s each.

- **With pauses, 7.8% of the taps went unpaid.** Nearly all had tapped while no prover or no dispatcher answered, and most of them
  tried once and waited out their 20 s. The pool could then send a phone away for 25 s, however short the outage. It now
  sends nobody away for longer than the overload has lasted (21e2f1f).
- **With partitions, 1.9% went unpaid** at the same point, and the audit counted 99 `unresolved_payments`. The generator
  was up to 5 s late.

Three repeats on a machine under even more load measured nothing ([load-generator.md](load-generator.md)). On the quiet
machine, at 0520639, the three versions (kills, pauses, partitions) were valid, paid every tap and had no violation. Each outage
of 5 s stalled receipts for 5.0 to 5.6 s.

## A pause that had not begun

At a load average of 70, `nothing_is_answered_before_a_majority_has_it_and_a_late_majority_reverts_nothing` failed: the
leader said that an entry was ordered while both followers were paused. That would break P1. But `kill` only queues
SIGSTOP. The process stops once one of its threads is scheduled to take the signal, and until then the others can store an entry.

We ran that test 30 at a time beside 40 busy loops on 16 cores, 120 times a round, in alternating rounds:

| `pause` returns | Failures |
|---|---|
| Once the signal is sent | 10; 15; 12, all at that assertion |
| Once `waitid` reports the whole process stopped | 0; 0; 0 |

The replicas were the same program in both, and the test's own lines did not change.

## A full disk that looked like a clean stop

The same busy machine failed `a_replica_with_a_full_disk_stops_and_says_why_and_resumes_once_there_is_room`, and this time the
replica was wrong: it exited with 0 and no reason, so a supervisor that restarts only on failure would have left it down. A failed log
drops the ledger's feed, whose thread then ends cleanly, and the replica reported whichever of the two it noticed first. It now always
asks the log. With 45 copies of the test at a time, 4 and 8 of 90 failed before, and 0 and 0 after, in alternating rounds.
