# Phones before a full link

## The problem

[On separate machines](three-regions.md#why-it-collapses), three runs of four collapsed when a region was lost, because cold phones' own packets kept the gateways' links full.
[The budget](client-budget.md) limited calls, and nothing else. These were the rules that it missed.

| A phone met | It then sent |
|---|---|
| An acknowledgement that was an eighth of a round trip and 10 ms late | The request again, and a dial |
| A slightly longer silence | A probe and a dial to a second gateway, and three scouts. Three more followed if that one was late too |
| One lost reply | A handshake, and another in its next process |
| A read that was acknowledged six times | A handshake |

## How it was measured

[A script](full-links.py) runs `small-country.toml` in a network namespace, with six gateways and 500 taps a second. It freezes the leader's region from 8 s to 23 s.
Each gateway's public port has one queue for both directions, which passes so many packets a second. In calm a gateway needs about 1,570, and a survivor about 2,150.

Everything shared four cores of a very busy machine. **Most runs had late seconds, some used development builds, and each row is one run.** Waits are the cold phones', in ms.

## The result

| A limit of 2,300 packets a second, and a queue of 200 ms | Packets for a tap | Handshakes | p99 as the region goes | Median; p99 while it is gone | Late outcomes |
|---|---|---|---|---|---|
| 11e7f655 | 53.5 | 21,414 | Unpaid | 6,684; unpaid | 1,947 |
| The same again | 54.2 | 21,866 | Unpaid | 6,342; unpaid | 1,818 |
| **0e0ae415**, in a valid run | 20.0 | 44 | 892 | 459; 815 | 0 |

An earlier form of the change ran on the fleet that had collapsed, at 30,000 taps a second. None of 2.9 million taps went unpaid, where 8.8% had. [That entry](country-again.md) has the large runs.

Next, one change at a time was switched off, in a build that differs from 0e0ae415 in when it turns to a session.

| Without | Packets for a tap | Handshakes | p99 while the region is gone |
|---|---|---|---|
| Nothing | 20.2 | 37 | 871 |
| Patience before a dial | 32.9 | 9,403 | 11,044 |
| Repeats that back off, and that begin later while the round trip is only a stored one | 24.9 | 52 | 5,531 |
| One scout at the second silence, in place of three at each | 24.9 | 37 | 5,203 |
| The budget's limits on packets and dials | 20.0 | 50 | 812 |

**The budget itself gained nothing there.** Every cold phone starts with a full one, so what matters is how late it spends. We kept the limits, since they bound a phone that hears nothing for long.
Two changes were not measured alone: a held call stays on its datagram, and a payment probes once a second when all gateways share a delay.

## How long to be patient

The harder case is a spike, from 400 to 900 taps a second for 4 s, with a limit of 1,800 and no fault. A phone has three reasons to turn to a session, and we varied all three.

| Queue | Nothing heard for | Only probes answered for | Replies lost | Handshakes | Median; p99, 4 to 12 s after the spike |
|---|---|---|---|---|---|
| 200 ms | 11e7f655 | | | 23,091 | 7,780; unpaid |
| | 0.4 s | 4 s | 3 | 6,459 | 3,830; 14,459 |
| | 0.4 s | 8 s | 8 | 1,246 | 2,176; 11,831 |
| | 1 s | 8 s | 8 | 156 | 1,762; 7,231 |
| | 8 s | 8 s | 20 | 36 | 1,563; 5,248 |
| | **1 s** | **8 s** | **5, and no other packet** | 88 | 1,442; 4,859 |
| 30 ms | 1 s | 4 s | 5, and no other packet | 9,957 | 5,070; unpaid |
| | **1 s** | **8 s** | **5, and no other packet** | 1,433 | 1,245; 10,485 |

Two spare packets in place of four took the fourth row's p99 to 5,857. We kept four, since each call of a phone may need one to leave a dead gateway.

## What it costs

These runs had 200 taps a second, only cold phones, and no limit on packets. Each cell is the median and the p99.

| The phones' network | 11e7f655: calm | With a region frozen | 0e0ae415: calm | With a region frozen |
|---|---|---|---|---|
| Loses a fifth of the packets that phones send | 406; 688 | 484; 1,336 | 415; **907** | 470; 1,319 |
| Has just begun to block UDP | 535; 991 | 595; 1,336 | **1,661**; 6,753 | 2,077; 8,209 |

A phone pays that second only once, since it remembers the block. A path that has just begun to drop large requests costs it about 9 s, also once.

The tails of the last row were a bug, which left 0.86% of taps unpaid. A frozen gateway's system accepted one of the phone's two dials, the other was then withdrawn, and a third had to wait 5 s.
A phone now stops trusting datagrams as soon as a connection gets through in their place. In two runs side by side at 60 taps a second, the p99 with a region frozen fell from 10,383 to 3,103, and the unpaid from 0.55% to none.

## What we got wrong

- **We tuned on the loss of a region first.** Dialling after 0.4 s passed that, and still stormed after a spike.
- **We tuned on a deep queue.** A short one loses packets where a deep one delays them, and then 4 s without an acknowledgement is common.
- **Each link timed its own patience.** A read moves to another gateway every 5 s, so on a path that carries only probes it would never have dialled. The phone now has one timer.

## What is left

- **No gateway sheds for a full link**, as it cannot see one. With survivors at about 120% of their limit and a queue of 30 ms, commits fell from 734 to 576 a second within 12 s, of 900 offered, and handshakes grew again.
  Claims are nearly half of the transactions and nobody waits for them, so we would next have a wallet put them off when its packets are lost.
- **A spike's backlog drains slowly.** Waits were still seconds 12 s later, because each new phone adds a probe, a scout and a repeat before its first answer.
- Wallets of 0.4.0 keep the old rules. A phone with only one address also [dials again](black-holes-and-balancers.md) after 0.4 s.

## Twice the limit of each stage

One stage at a time had part of a core, as in [the earlier runs](short-of-cores.md#how-it-was-measured). The best 4 s of a ramp were taken for its limit, with shedding on, and twice that was offered for 24 s. The program was 0e0ae415.

| Stage, and its share of a core | The ramp's best, in transactions a second | The plateau; its worst 3 s | Calm after | Late outcomes | Late seconds |
|---|---|---|---|---|---|
| Gateways, 20% | 1,667 | 2,166; 1,824 | 9.9 s | 145 | 0 |
| Dispatchers, 10% | 2,520, and not yet full | 3,771; 2,972 | 5.9 s | 0 | 20 |
| Replicas, 25% | 1,605 | 1,849; 932 | 7.9 s | 0 | 0 |

**These do not show that 90% is met.** Every plateau is above its "limit", because a core's speed changed from minute to minute, so the load was less than twice the true one. The target of calm within 3 s is missed by all three.
In two more runs of the gateways, 11e7f655 committed 1,670 a second and an early form of this change 1,250, with few handshakes in either. So we cannot claim that it helps when cores are short.
In a steeper ramp, with deadlines of 2 s, the narrowed replicas went from 1,795 a second to none for 3 s. That is not traced.
