# A background listener is deaf for 3 minutes, and an overload cuts what commits

**Both are open.** The first cannot be fixed within its budget of data, and an attempt at the second failed.
[Probes by datagram](../background-listeners.md#finding-a-dead-gateway) have since brought the first down to 2 minutes.

## Found by

A model that read the record: [the second independent check](../independent-check-2.md) and [shedding](../shedding.md).

## The listener

A phone in the background subscribes at one gateway and pings it every 3 minutes, so it takes that long to miss one that has lost power. No note is lost.

A day of that takes 130 KB, and 200 KB are promised. A second subscription would take about 260 KB and twice the gateways' connections. Pinging each of two every 4 minutes would only just fit, and a common load balancer forgets a connection at that age.
Noticing within 20 s takes nine times the pings. Even bare TCP keep-alives that often, at 80 bytes an exchange, take 346 KB a day, and a machine with no power cannot say so itself.
An app that expects money should call `expect_money(true)`.

`test_a_background_listener_leaves_a_silent_gateway`, among the known issues, shows it.

## The overload

It still shows. Both gateways had `slow_link` from the first second, taps rose from 500 to 3,000 a second for 14 s, and payments gave up after 8 s.
Each row is one run on a machine that other work had overloaded. The generator ran late in all, so they show the shape and no more.

| | Transactions/s | Taps unpaid | Late outcomes |
|---|---|---|---|
| f36c083a | 1,411 | 38% | 20,043 |
| Tried: a window of reads a 32nd as wide, while the replicas' delay is over 300 ms | 1,152 | 48% | 25,208 |
| f36c083a with `reads_per_payment = 0` | 2,161 | 27% | 364 |

We guessed that a full window, which is 8 s of such a link, kept payments and fresh reads behind reads that would time out. Narrowing it did not help, and was taken out.
The last row is about the most that putting outcomes before other reads could gain, and its audit still fails. Nor can a gateway do that today: a wallet that gives up learns its outcome by reading its account, like any other reader.
Marking those reads in the protocol was not tried.

`test_outcomes_come_in_time_when_the_gateways_links_are_full`, among the known issues, shows it. Two causes that it shares were worked on: [reads after an outage](record-1-outcomes-come-late-after-an-outage.md) and [full dispatchers](record-9-gateways-leave-one-of-two-full-dispatchers.md).
