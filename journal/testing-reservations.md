# Trying to lose an accepted payment

A model that wrote none of it tested [reservations](reservations-in-the-ledger.md) and [keepers](keepers.md) on real processes, before their release.
No fault of gateways, dispatchers or a minority of the replicas lost a payment that had time left. Other devices of the same account did, and so did one of the manual's procedures.

## Method

[The scripts](testing-reservations) run on the harness of `tests/known-issues`, with its `PYTHONPATH`, `TALLY`, and release 0.6.0 in `TALLY_0_6`. They print what they saw, and assert nothing.
A phone sends until it hears `accepted`, and never again. Every answer is recorded. Afterwards each `accepted` must have committed, each `committed` and `never` must still hold, and `tally audit` must pass.

The machine's load average was 100 to 900 on 32 cores, so the counts are sound and the times are upper bounds. Each row is one run unless it says otherwise.

## Faults under load

`faults.py` offers 25 phones a second for 90 s to a pool that proves 20: single payments, chains of up to five, payments on claims, and two devices that race. There are three gateways and three replicas, and a payment has 90 s to live.

| Fault | Accepted | Lost |
|---|---|---|
| Every gateway killed and wiped at once, five times | 2,246 | 0 |
| Every gateway and dispatcher at once, twice | 2,240 | 0 |
| Gateways paused for 4 s in turn | 2,315 | 0 |
| One or all dispatchers, six times | 2,100 | 0 |
| Replicas wiped in turn, twice round and 2 s after each was ready. Then every gateway | 2,457 | 0 |
| Every process killed, three times | 2,166 | 0 |
| The leader and a gateway together, six times | 2,508 | 0 |
| The leader, a gateway and a dispatcher for good, and then a second gateway | 1,900 | 0 |
| Two rolling restarts | 2,517 | 0 |
| Three accounts frozen and thawed, a gateway revoked and another wiped | 2,390 | 0 |
| A new base tier, while the gateways are wiped and the leader is killed | 834 | 0 |
| A replica restored from a saved backup. Then another, a mirror and every gateway wiped | 2,284 | 0 |
| With 30 s to live: no fault; every gateway five times; every gateway and dispatcher twice | 1,067; 1,242; 1,363 | 0 |
| With 30 s to live: a gateway wiped every 4 s, at a load average of 640; again at about 100 | 1,298; 1,531 | **4**; 0 |

No `committed` or `never` proved false, and every audit passed. The four had quoted waits of 5 to 11 s, on a machine where a call took up to 4 s. They are not traced.
An earlier run of the freezes lost two payments of one account. They were accepted just before the freezes, which a starved machine drew out, so that was probably a frozen account. The script did not yet print which. An earlier run of the lost zone gave no verdict, since the script kept asking dead gateways.

## Single events

| Script | What was tried | What happened |
|---|---|---|
| `once.py moves` | A keeper killed, and another paused | Their jobs had moved after 3.0 s and 2.9 s |
| `once.py juniper` | Every replica's and gateway's machine restarts | 197 accepted, none lost |
| `once.py beacon` | Two gateways stay away, the third restarts, and after 35 s other devices claim | 198 accepted, none lost |
| `once.py long_wait` | No prover for over 2 minutes, with a full restart and each replica rebuilt | 198 accepted, none lost |
| `once.py resume` | Every disk lost, and a resume | The 151 that waited expired, as the manual says. No reservation stayed, and their accounts paid again at once |
| `once.py strangers` | 240 forged payments, children, cancels and witnesses | None was reserved or ended a promise, and ten of those accounts were promised again |
| `once.py links` | The gateways' sockets | None led to another gateway |
| `once.py hasty` | Replicas emptied in turn by the manual's rule | **169 of 198 lost**: [elm-4](bugs/elm-4-an-emptied-replica-says-that-it-lacks-no-job.md) |
| `faults.py backup` | 30 sealed witnesses sought in all 275 files of the network, its stores, a mirror and a saved backup | They were only in the replicas' `data/jobs/` |
| `thief.py`, twice | A thief with the key keeps 9 to 56 accepted payments in a queue of 15 s | The owner changed keys in 2 to 5 s, or paid in 16 to 32 s. The thief was promised nothing more |
| `devices.py` | A second device pays, claims, gives up, overdraws, cancels or withdraws a request | **8 of 28 lost** at first, when four cases did nothing: [elm-1](bugs/elm-1-a-failed-order-cancels-an-accepted-payment.md). Two further cases found [elm-3](bugs/elm-3-withdrawal-or-another-cancel-ends-an-accepted-payment.md) |
| `again.py` | The same phone opens again, in 13 ways, with each release's wallet | Every answer was true |

Two things are worse than under 0.6.0. A phone that can prove, and opens again after `accepted`, waits for the pool: 28 s, where it took 2 s. And since elm-1's fix, a wallet of 0.6.0 that cancels its accepted payment hears `too_late`.

## The upgrade from 0.6.0

Three upgrades under the load above had 4,390 accepted payments. 121 did not commit. In the two runs that counted by kind, all had lost to another device's payment, which 0.6.0's promise allows, and so had the third run's sample.
`inherited.py` killed each old gateway with its journal full, twice. Of 898 accepted each time, none was lost, with claims waiting or with every gateway wiped just after `--finish`.

But the manual's steps stop half way if the gateways take over 90 s: [elm-2](bugs/elm-2-upgrade-stops-at-an-old-gateways-alarm.md), which `alarm.py` shows.

## The surge beside 0.6.0

This is `workloads/surge.toml --offline-when-accepted` at 3% of its rates and a quarter of its times, with four wipes of a gateway for 6 s. Both releases ran at once on the same six cores. Every run's generator was late.

| Wipes | 0.6.0: accepted | Reservations: accepted | Lost | Audits |
|---|---|---|---|---|
| Before the surge, by mistake | 9,468 | 10,518 | 0 | Clean |
| In the surge, at a load average of 600 to 700 | 3,719 | 1,822 | 0 | Over 12,000 outcomes were learnt late in each, and nothing else was wrong |
| In the surge | 4,549 | 11,525 | 0 | Clean |

A starved network promises less than 0.6.0 did. The likely cause is that the leader takes no reservations while blocks are late.

## Not tested

Replicas whose reservations differ, the audit's count of held-back rivals, the bounds of 30,000 a second and 2 million, narrow links (larch-4), partitions, five replicas and wallets of 0.5.0.
In the first run of `once.py beacon` the paused prover vanished with no line in its log. That did not happen again, and is not explained.

## Wrong guesses

- That a thief's chain would outrun the owner's change of keys, since a rival that may pass contests nothing. It takes the reserved job's turn, and wins.
- That claims which waited through the upgrade would beat the inherited payments at `--finish`. Those were all reserved when the command returned.
- That the faults were the place to look. The first loss came from reading which transactions "move nothing", and asking which of those nobody ordered.
