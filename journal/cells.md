# Cells, and the surge to ride out

## The problem

Every prover linked to every dispatcher. An idle link costs a dispatcher 29 µs a second, so adding dispatchers could not carry more provers.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Fixed pairs of a serving dispatcher and a standby | Half of the dispatchers idle, a network of two zones loses its local proving, and someone must assign the pairs |
| Fixed pairs that both serve | The survivor's load doubles |
| **Each prover ranks the dispatchers by rendezvous hashing, and links to the first two** | Nothing is assigned. A lost dispatcher's provers spread over its whole zone. The old balancing runs unchanged within each pair |

With 32,000 names and 33 dispatchers in three zones, each dispatcher gets between 1,750 and 2,150 links. That is counted. [Later runs](many-provers.md) had as many provers on real links.
On real links, `pool_load --provers 2000 --slots 1 --dispatchers 6 --rate 2000 --seconds 10 --fault kill` proved all 20,000 jobs, with a p99 of 379 ms in the second of the kill.
One dispatcher of the six took 47 µs for each job of the whole pool, so about 280 µs for each of its own. That is one run of a development build on four busy cores, and far from the aim of 20 µs.

## A long queue keeps its provers

A dispatcher that returned took its share of the provers from a queue whose jobs were promised on all of them. The jobs then had to follow ("homecoming"), and
nobody could be promised anything until every gateway had moved its own ([coda-1](bugs/coda-1-a-gateway-with-no-backlog-still-promises.md)). Both are deleted.
A dispatcher takes no prover from one that is in use and has over a second of queue, unless its own is longer. It first had to be twice as long, which [broke promises](bugs/promise-3-an-uneven-loss-of-provers.md).
The price is that a returned dispatcher may idle for as long as an overload lasts. Gateways of 0.4.0 do not report waits, so the rule needs one upgraded gateway.

## The surge setting

If payments jump to k times their rate, the pool proves c times that rate, and nodes take J to join, the longest wait is J(1 - c/k). The scaler solves that for a wait of 108 s.
With J = 180 s, c is 0.4 k. The first default was 5, which prompt claims and the headroom already cover, with about 2.09. But the scaler's tests have no claims, and their pool grew from 100 nodes to 160.
So the default is 3, which the headroom covers by itself.

## The scaler's alarm

Its test had been eased from 60 to 70 s. The first guess was that the time out of the list was counted only when an order was repeated. Counting it at every list was not enough:
the threshold of 45 s also left no room for the 10 s that a missing node is given and for the next list. At 35 s a passing failure raised it. It is 40 s, and the test has its 60 again.

## Promises under the present queue

`tally pool-sim workloads/surge.toml --scale 0.1`, one seed, with provers killed for good at second 130:

| Give-up time; provers killed | Payments accepted | Claims accepted | Accepted and not proved |
|---|---|---|---|
| 120 s; none | 149,817 | 97,206 | 0 |
| 30 s; none | 51,853 | 85,624 | 0 |
| 120 s; a third | 127,395 | 97,142 | 0 |
| 60 s; a fifth | 93,796 | 96,844 | 1,530 |
| 60 s; half | 96,419 | 94,561 | 6,210 |

## The line against those rules

A first version of one line, which no later job passes and which takes no claim or long chain, was raced on the same five runs. It accepted as many payments, to within 0.3%, and broke 0, 0, 0, 1,530 and 6,208 promises.
So the rules for jobs that fall due save no promise in a surge, and neither design keeps a tight promise when the pool shrinks. The line is 162 lines shorter.
That version was not kept. [The line that was built](the-line.md) also takes claims and long chains.

## More runs

`surge.toml` at full size has a p99 of 59.8 s with 647 provers on average, here and on 675d7b9a.
`pool_load --provers 12000 --slots 1 --dispatchers 12 --rate 2000 --seconds 10 --fault churn` proved all 20,000 jobs with a p99 of 611 ms, in one run of a development build on four busy cores.
Those provers were 97% idle, and a dispatcher took about 670 µs for each of its own jobs.
