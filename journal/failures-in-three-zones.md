# Measuring one failure at a time, on separate machines

## The problem

The benchmark could not say what a fault on separate machines cost. It was not told of faults, so its audit failed in every such run
on `unresolved_payments`, and people had learned to look past that. One of those failures was a real fault: a gateway on a thin link
that wallets did not leave. The summary also gave only ordinary phones' waits for each fault, and those were the phones that did well.

## What changed in the benchmark

| Change | Why | What it showed |
|---|---|---|
| `--faults FILE` | The audit excuses a wait only while the ledger is down or every gateway is held | The old servers still had 30 unresolved payments, all behind the thin link. The new ones have none |
| Cold and notice waits, and unpaid taps, for each fault | | The old servers' listeners never heard of some payments |
| `--offline-when-accepted` | A phone that stays online sends its payment again, and hides a lost job | |
| Cold phones start from a real visit, with a drifted clock | They had empty storage, which is too hard, and perfect clocks, which is too easy | Datagrams had just been given a time, and one more than 1 s ahead was refused. A quarter of the workload's phones would have paid a second round trip. We saw that by reading, before any run, and the limit is now 2.5 s |
| `bench-ledger` steps its nonces | It spent 20 µs a transaction before the run, which its report left out, and 64 bytes of memory. Each nonce is now the last plus a constant, so a point costs one addition | No preparation, so runs can be long. Such signatures give their key away, which is made for one run on a network that takes timer proofs |
| `bench-ledger --part` | Each load machine audited the whole chain | One audit, and one set of percentiles |

The benchmark's wallets set `alone`, since each draws its own keys. They therefore skip the voiding of a failed key and a watcher's
pauses ([wallet-void-keys.md](wallet-void-keys.md)). No run in which every tap is paid voids anything.

A fault's "first 10 s" go by the time of the tap, so they leave out payments that were under way when it struck. The worst window of a
run takes those in, and was about 150 ms higher. We report both.

## The set-up

Each of three zones, 10 ms apart, has a replica, a gateway, a dispatcher and 500 timer provers of 4 slots, on virtual machines of 4 or 6 cores. Four
more machines play the evening peak, 17,400 transactions/s, with a tenth of the phones cold and 10,000 listening. "Vanishes" is a partition and, 2 s
later, a loss of power.

## The first runs

One run each, with faults held for 23 s. Each cell is the p99 of the first 10 s and of the rest, in ms, for ordinary and then cold phones.

| | Servers of 447d41e | f5b8cf8 | f5b8cf8, 5 replicas and 12 gateways |
|---|---|---|---|
| Calm, ordinary | About 580 | 535 | 550 to 600, with spikes to 820 |
| The leader vanishes | 807/568; 782/575 | 757/538; 781/547 | 630/592; 621/622 |
| A gateway vanishes | 1,236/591; 1,699/1,696 | 778/717; 865/818 | 582/573; 652/649 |
| Its listeners | 157 s, and 1,775 notes never noticed in the run | 778/671 | 513/534 |
| A gateway on 10 Mbit/s, 100 ms away | 1,970/618; 5,078/2,044 | 777/567; 777/740 | 598/580; 669/651 |
| A gateway loses 20% | 1,020/580; 1,589/1,001 | 721/574; 792/766 | 602/595; 634/656 |
| A zone vanishes | 1,349/576; 1,692/1,607 | 706/547; 754/720 | 867/640; 883/798 |
| Unpaid taps; audit | 35; 30 unresolved | 0; clean | 0; clean |

The host of one prover machine took 23% of its time in the last run, which may explain its spikes. These runs also found that a back end's reads stayed
with a slow gateway after its payments had left, so that 65 claims took 5 to 19 s. That is mended.

## The full runs

8ea3229, for 430 s with each fault held for a minute. Four networks ran side by side, each with its own seed, and [older-figures.md](older-figures.md#through-one-failure) has the
table. The zone was partitioned and then killed, without a loss of power, and held the leader in two of the runs. All four were valid and clean, with every tap paid and no election that a fault did not cause.

- The thin and the lossy link cost more in their first 10 s than at f5b8cf8: 1,025 to 1,090 ms against 777, and 851 to 974 against 721. In between, a back end became slower to call a gateway late, which ended
  its storms of copies under load. We did not time that change alone.
- Ordinary phones' 717 ms for the rest of a gateway's absence is gone. We never found its cause.
- In one run the busiest merchant's claims had a p99 of 5.8 s, against 0.6 to 1.1 s in the others. We did not trace it.

## Payrolls, with the generator on other machines

[On one machine](pool-overload.md) the generator's own work had seemed to explain the slow bystanders. It is not the whole cause. With `payrolls.toml` at full length on these machines (1fa0d51, 1,002 provers), the run was valid and
the worst 10 s had a p99 of **2,065 ms**, where calm is 525. The first payrolls slowed taps for 6 s, to 2.3 s at the worst, and the second for 2 s, to 836 ms. Since the same burst costs so much less the second time, we suspect
something that is cold or must grow, but we have no profile of it.

## The whole path

1fa0d51, with 3 replicas of 6 cores, 9 gateways, 6 dispatchers, 900 timer provers of 48 slots and 9 million wallets, in three zones, for 70 s with no extra reads. It committed 152,626 transactions/s at a p99 of 730 ms, with every tap paid and a
clean audit. Eight load machines were not enough: the generator was late in 15 seconds, so the run is **invalid**.

## 1,000 provers that really work

413d0db, on 125 machines of 8 cores, one process to a core. We set the work to the mean of what 25 of the machines did in 200 ms with all cores busy, which ranged
from 1.66 to 2.76 million rounds. The load was 4,221 transactions/s, or 84% of the pool. Ten provers were killed each second and came back 1 s later, and 25
machines were cut off from 57 to 87 s.

All 301,044 taps were paid once, at a p99 of 518 ms, and 549 ms in the worst 10 s. We had expected a queue of payments in the cut, when the pool is 6% short. But claims give
way to payments, so only claims queued, to a p99 of 3.8 s, and the slots were 98.5% used. Waste was 0.03%, without the proofs that a kill cut short.

## 500,000 listeners: two failures

The aim was the evening peak with every paying phone cold and 500,000 listening. Listeners that expect money hold two connections and ping every 4 s, so that is a million
connections, and a process here may open 20,000 files: 72 gateways. Both tries were at bdb0025.

1. Eight gateways to a machine, and 16 load machines. The tunnel that carries a virtual machine's packets has one thread, and it was full at about 92,000 connections. The set-up never ended.
2. One gateway to each of 72 machines of 2 cores, and 32 load machines. All connected, 14,000 to a gateway. Under load a gateway's machine was 88% busy, of which the tunnel took about as
   much as the gateway, and its host 17%. The generator was late in every second, so the run is **invalid**. The p99 rose from 3 s to 16 s in a minute, 1.6% of taps went unpaid, and 37,421 outcomes came late.

So the target is not shown. The second try also shows that a network whose every machine is short of CPU does not shed its way back to calm when pings, and not payments, are the load.
Pings are 250,000 a second here, fourteen times the transactions. A real crowd of that size would mostly be in the background, which the workload file cannot say.

## What it costs in calm

Twenty calm minutes in three zones (1fa0d51, 12.2 million taps) had a p99 of 539 ms, where 447d41e had 619. On one machine, in three short runs that alternated with 447d41e, the waits were the same, but the servers' CPU for a transaction
was 146, 153 and 143 µs against 115, 113 and 111. That is 30% more, where we had allowed 10%. Gateways took 17 µs more and replicas 16. Listeners' second connections and pings, and the store that is now on by default, are the likely causes;
we did not time either alone. Each of the new runs also ended with 10 or 11 claims unfinished after 6 s, and the old ones with none. Runs that waited 20 s had none. We did not trace them.
