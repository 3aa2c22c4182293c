# Listeners in the background: their cost, their pace and their watch

All runs shared a virtual AMD EPYC with builds, at a load of 80 to 160, so times are about twice a quiet machine's. Each was made once.

## What a listener costs

`tally bench-connections` had only back ends' clients, which ping every second. So nothing had measured a phone. `--background` now does, here with `--gateway-cores 1 --seconds 10`.

| The crowd | The gateway's cores while all wait | Memory for each |
|---|---|---|
| 150 phones | 0.07 to 0.08 | Too few to tell |
| 15,000 phones, two runs | 0.05 to 0.08 | 16 to 18 KB |
| 15,000 back ends | 0.50 to 0.55 | 17 to 18 KB |

So waiting costs no CPU that we can see. No phone pings within so short a hold, but the last row gives 29 µs for a ping. A handshake with its first calls took 0.24 to 0.6 ms.

**Worked out, and not run:** 10 million listeners take 180 GB beside the kernel's sockets. They send 43,000 pings and as many probes a second, which is 2.5 cores if a probe costs what a ping does.
A gateway holds 400,000, so three regions that must outlive one need 13 gateways each. We left that limit, since a million would take 18 GB of a gateway that the manual sizes at 8.

## Pacing their return

A lost gateway's listeners all dial the others, and a payer's handshake waited in the same line.

| Option | Verdict |
|---|---|
| A random pause in each phone before it dials | Not built. A phone cannot know the crowd's size, so every small failure would cost the whole pause |
| A fixed rate of handshakes | Not built. The right rate depends on the machine |
| **The hello says "background", and those take one turn at a time** | Chosen. One that waits 2 s is refused before any key agreement, and comes back in 2 to 12 s |

| 15,000 dial one gateway of one core, five times a run | A bystander's longest read, now and then on a new connection | All are back |
|---|---|---|
| Back ends, which are not paced | 3.1 to 5.6 s | 9 to 15 s |
| Phones in the background, two runs | 0.1 to 1.2 s, and once 2.7 s across the gateway's restart | 6 to 19 s |

The rows also differ in their pings, so they overstate what the pace gains alone. By these costs, a lost region's 3.3 million would be back at 26 gateways in about a minute.
Wallets of 0.4.0 do not say "background", and are not paced.

## Finding a dead gateway

[record-10](bugs/record-10-deaf-listeners-and-overload.md) had found no way under 3 minutes within 200 KB a day. It had weighed only TCP. With headers, a ping takes 270 bytes and a probe by datagram 128.

| Design | A day, by the test's count | Notices within |
|---|---|---|
| A ping every 180 s | 178 KB | About 185 s |
| A probe between those pings | **239 KB** | 100 s |
| **A probe at 115 s, and a ping at 230 s** | 197 KB | 130 s |

We nearly shipped the second row. A simulated day gave 182 KB for it, but that test moves its clock in steps of 30 s, which stretched the pauses. The test that multiplies one round's bytes showed the truth.

An unanswered probe brings the ping forward. After three in a row the phone takes its network to drop them, and pings every 180 s as before. The price is a radio that wakes every 115 s.
Behind a balancer another gateway may answer the probe, which we first overlooked. So a phone that is told of more gateways than it has addresses keeps to 180 s too.
Much less time needs a second subscription, or the platform's push with `tally notices`.

The generator's listeners now call `woke()` when their owner looks for a note, as an app that comes to the front should.

## A gateway's start

Paged snapshots had not been timed. We killed the only gateway of `evening-peak.toml --scale 0.02` for 1 s. Both runs were valid and clean.

| Accounts | From its start until it served | The longest time with no receipt, that second included |
|---|---|---|
| 600,000 | 0.25 s | 1.28 s |
| 10.6 million | 0.25 s | 1.22 s |

It takes datagrams 2.5 s later, since its last process may have answered the same ones.
