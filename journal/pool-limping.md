# Leaving a dispatcher that limps

## The problem

Gateways shared jobs by slots and left only a silent dispatcher. One that was 200 ms away, or on a narrow
link, kept its share, and the p99 was 26 s in `gray-faults.toml`. At 85% load the other dispatcher needs
nearly all the provers within seconds, and the sick one is the worst placed to send them over.

## Options

| Question | Option | Verdict |
|---|---|---|
| What is slow? | A fixed limit on delay | Not built. It cannot tell a slow dispatcher from a slow gateway or a wide network |
| | The time that jobs take | Not built. In a surge that is the queue, and a dispatcher with no jobs gives no sample |
| | Pings behind the jobs, compared within one round | Built. It is also the only detector of silence that matters for speed |
| Who moves provers? | Each prover, by heartbeats, as before | Gone. A trickle of jobs looks like life, and it cost 10 messages a second for each |
| | The dispatcher that has too many | Not built. Its messages wait behind its own backlog |
| | The one that has too few, over standby connections | Built. It needs no handshake and nothing from the sick one |
| An uneven split? | Jobs go where slots are free, and queued ones are recalled | Built. With bursts that just fill 2, 3 or 5 provers the p99 is 204 ms; without the recall that test fails |

Shares count gateways and not their traffic. Rates reach the dispatchers at different ages, and each would
think itself the busier during every climb.

## In virtual time

The real routers, hubs and provers' slots (`prover/tests/limping`), with 3 gateways, 1,000 provers of 4
slots and 17,000 jobs/s. Each column is the p99, in ms, of a job's time in the pool, by the second in which it was
sent. Calm is 202. Every gateway left once, and came back once.

| Fault, for 25 s | Second before | 1st | 2nd | 3rd | 4th and later |
|---|---|---|---|---|---|
| Frozen 90 ms of every 100 | 282 | 471 | 294 | 202 | 202 |
| 100 ms each way and 2 MB/s | 823 | 764 | 391 | 248 | 202 |
| 6 MB/s | 618 | 618 | 282 | 202 | 202 |
| Far only from its provers | 301 | 812 | 638 | 378 | 207, then 202 |
| Frozen | 853 | 814 | 391 | 250 | 202 |
| Cut from two gateways of three | 382 | 295 | 202 | 202 | 202 |

A trial's pings carry as many bytes as the jobs would. Without that, the narrow link answers idle pings well,
is taken back again and again, and the p99 reaches 3.1 s (at a fifth of the size).

On real processes (`pool_load --rate 17000 --fault slow`, one gateway's link, real-time priority on a busy
machine) the same seconds gave 384, 756, 379, 234, 219 and then 205 to 209 ms, with 0.9% more proofs and no
rise when the dispatcher came back.

## What we got wrong: the well one looked sick

The first full run of `gray-faults.toml` had a p99 of 7.9 s under `slow`. Gateways left the sick dispatcher,
then the well one, then the sick one again. The well one was slower with the whole load, which made the
other pass its trial, and that one's idle pings then became the standard. Nothing in virtual time got slower
under load, so we added that, and saw 15 departures in place of 3. Now only a dispatcher that has been in use
for a second is a standard, and for a minute one that was left must match the others' speed at that moment.

## Staleness

A dispatcher cannot tell an outage of all replicas from being cut off, so it does not judge itself. Each
gateway compares the heights that dispatchers report with each other's and with its own. It follows all
replicas at once, at 8 small messages a second each, so it has no replica to choose or to time out.

## Known limit

If two gateways each reach only a dispatcher that the other does not, both dispatchers want every prover.
A prover does not go back within 2 s, so they take turns. We have not run this.
