# 15,000 connections on one gateway

This entry describes wallets on gRPC. [lean-sessions.md](lean-sessions.md) has what replaced them.

## The problem

`tally bench` carries many wallets on each connection, so nothing had shown what real phones cost a gateway, or what
happens when they all come back at once. `tally bench-connections` gives each wallet its own connection, made by the
wallet's own client.

## Where it stands

`tally bench-connections --gateway-cores 4 --seconds 10` with the code of c29ad46, three runs on a 32-core AMD EPYC that was
shared with builds (load 49-95). The gateway held all 15,000 each time.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| All connected and answered | 3.1 s | 2.3 s | 2.5 s |
| All back after a SIGKILL and a restart | 2.4 s | 2.2 s | 2.5 s |
| All hang up and dial again, slowest of three | 2.5 s | 2.1 s | 2.3 s |
| A connected wallet's longest read meanwhile | 406 ms | 363 ms | 239 ms |
| Memory each: idle, and watching | 76, 77 KB | 76, 77 KB | 76, 77 KB |
| Memory each after the redials | 90 KB | 94 KB | 89 KB |
| Gateway cores while all watch | 0.35 | 0.31 | 0.33 |

A connection takes 0.5 to 0.75 ms of the gateway's CPU to open, so a rush is bound by its cores. We did not try to shrink the 76 KB.

## Watching wallets pinged twice a second

With 15,000 long polls open and nothing happening, the gateway used 1.2 to 1.4 cores, against 0.3 with none. A link pings a server that
owes it an answer and has been silent for half a second, and a long poll always owes one. A phone's radio would never have slept.

Long polls now start no pings (3a0a045). On three quiet 8-core machines, old then new on each: 1.39 to 0.52, 1.17 to 0.40, and 1.17 to 0.48 cores.
The price is that a wallet which is only watching leaves a frozen gateway after 5 s, by the HTTP/2 keep-alive, instead of 1 s. Any other
call still finds out in 1 s. That keep-alive, every 2 s, is what remains of the idle cost.

## Handshakes held up open connections

Our first figure was wrong. A bystander's read took 2 to 4.7 s during a rush, and we blamed the gateway. It was waiting behind the crowd's
tasks in the benchmark's own runtime. On its own thread it took about 100 ms, and our fix made no difference. But that was wrong too: the crowd's
side of a handshake costs more than the gateway's, so on shared cores the gateway was never saturated, as real phones would saturate it.
`--gateway-cores` confines it, and then the wait was real.

The bystander's longest read in each rush but the restart, and the time until all were served:

| Design | Two cores, on three quiet machines | Four cores, alternating, beside builds |
|---|---|---|
| Each handshake is a task like any other (3a0a045) | 1.0-7.6 s, median 3.5; all in 5.5-12.7 s | 87-482 ms, median 141; all in 2.4-2.8 s |
| A runtime of their own, on half the cores (0d4bf00) | 0.25-2.0 s, median 0.65; all in 6.6-9.6 s | Not run |
| Turns (c29ad46) | Not run | 11-406 ms, median 108; all in 1.8-3.1 s |

A second runtime helped, but left up to 2 s, and made the rush slower. The likely reason is that it works through every client's first message before
any client's second, so the whole crowd lands on the server's threads together: the median wallet was served almost as late as the last.

We kept turns. The costly step of a handshake needs one of as many permits as there are threads, and yields before it runs. Nobody holds a permit while
waiting for the network, so a slow client blocks no one. The run queue stays short, and there is no second runtime.

The evidence for turns is thinner than we would like. On four cores the gain is within the noise. On two cores we have one run of each, on a machine whose
load went from 208 to 61 between them: the bystander waited 1.0-3.0 s with turns and 3.3-7.4 s without, but the rush took 17-42 s against 6-11 s, which the
load may or may not explain. Turns and the second runtime were never compared on one machine.

The first version of turns let a handshake wait for as long as the client does, 10 s. On a starved machine (load 500) some wallets were still unserved
after two minutes. A first-come line that long serves only those who are about to hang up, as the pool's does. A handshake that has no turn after 5 s is
now closed, and the client dials again. With that, a gateway on one core at load 215 served everyone, in 75 s at worst.

## Left as it is

A long poll keeps its place among the gateway's 50,000 until it ends, up to 10 s after its connection has closed. When 15,000 watchers reconnected four
times in 10 s, the places ran out, and 4,000 to 96,000 polls were refused with a retry signal. The memory that grows by 5 KB a connection with each quick redial
is probably these polls too: it grew by 2 KB in all when the redials were 10 s apart. Payments use other allowances. Freeing the place at once needs a way to cancel a poll at
the replica.

## Many wallets on one connection

A gateway refuses a connection's calls past 50,000 a second, at random, and each wallet tries again within 400 ms.
The load generator fell into this after an outage ([load-generator.md](load-generator.md)), and so could any back end.

| Option | Verdict |
|---|---|
| Open more connections, as the generator does | Not built. A library should not work around a server's limit |
| A longer pause in each wallet | Not built. A lone phone would pay for it after every outage |
| The link holds the excess in order for up to 2 s, then tries the next gateway, then refuses for 2 s | Built (338d7cf) |

Pings pass the held calls. Otherwise a link full of jobs that the pool holds would take its server for silent.

We measured at a 25th of the size, in a scratch build with a limit of 2,000 calls a second and one connection to each of
two gateways: 600 payments/s, and two of three replicas killed for 18 s. Each pair ran side by side on a busy machine, and the
first pair was not valid.

| Seeds 1, 2 and 3 | Before | After |
|---|---|---|
| Refusals that wallets saw | 603,000; 668,000; 688,000 | 66,000; 71,000; 71,000 |
| Taps unpaid | 6.3%; 5.7%; 5.8% | 2.5%; 2.9%; 2.7% |
| Ordinary p50, ms | 573; 552; 561 | 745; 731; 792 |

The median is worse because more payments are saved, and the backlog takes about 10 s longer to clear, with every call
waiting in it. The old client also recovered in these runs, so we have not shown that this prevents the lasting collapse.
Three more pairs ran only to trace a late outcome ([late-verdicts.md](late-verdicts.md)).
