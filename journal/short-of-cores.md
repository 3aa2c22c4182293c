# A gateway that is short of cores

## The problem

[Lanes](gateway-lanes.md) do not limit what phones' new connections cost a slow gateway. With a tenth of the phones cold and a little over twice the limit offered, two gateways committed
**nothing** from 12 s into the overload until the run ended, 12 s after the load had fallen. The runtime that makes handshakes had 39% of their CPU, the doors 38% and the table 23%.

A phone whose datagram is acknowledged late opens a connection. The system shares a core evenly among threads, and blocks come in on the same runtime as handshakes.
So the gateway fell behind the chain, turned its callers away, and got still more connections.

## How it was measured

`twice-the-limit.toml --pin gateway=0` ran with 24 s of overload, 510,000 wallets and deadlines of 10 s. A real-time loop took part of the gateways' core, and everything else had three cores of a very busy machine.
**The generator was late in some seconds of every such run, so none is valid.**

Runs in turn misled us: one program committed 2,365 a second and then 3,954 with the same settings. So each row here is two networks at once, each with one gateway, and both gateways on the same core.
Compare only within a row.

| Change | Taps a second, and the core left to both | Committed a second: without; with | Late outcomes | p99 of taps 3 to 8 s after the fall, ms |
|---|---|---|---|---|
| All three below, and other changes of that hour, such as phones that wait for outcomes by datagram | 1,400, a tenth cold; 25% | 225; 554 | 29,283; 42 | Unpaid; 9,392 |
| Accepting is rationed as well as handshakes, and doors refuse reads | The same | 753; 898 | 656; 31 | Unpaid; 936 |
| Doors refuse reads | 1,400, none cold; 20% | 741; 720 | 36; 13 | 1,013; 875 |
| | 2,200, none cold; 40%. The generator was far behind | 1,831; 1,707 | 12,147; 12,219 | 4,502; unpaid |
| | 600, with 40 reads each; 30% | 710; 863 | 0; 0 | 781; 604 |

In the last row, the worst 3 s of the flood had a p99 of 3.6 s without the change and 1.0 s with it.

## The changes

**New connections are rationed while cores are short.** Linux says how long the home thread waits for a core. Past 40% of the time, each accept and each handshake is followed by a rest, which grows with that wait.
We first rationed only handshakes. Accepting, reading hellos and closing then still took 38%, and opening the hellos' head starts one by one took 10% more.
A lower priority for those threads would need less code. We did not try it, since it would also starve them beside any other busy program.

**Doors refuse the reads that their lane would shed.** [An earlier try](gateway-lanes.md#lanes) emptied the lane, and so reset its pauses. Now each connection may bring a quarter more than the lane serves of any one,
so the lane stays full and fair. It helps in a flood of reads. We expected it to help when payments are the overload too, and it does not.

**A round is 1,024 reads' work on any number of cores**, where it was up to 3,072. With the longer rounds, `flood.toml` moved the p99 from 515 to 571 ms on 32 quiet threads, in one invalid run in which both home threads were full.
At c8f3cffd, with all these changes, one valid run moved it from 514 to 536 ms. Both floods lasted 8 s.
`bench-ledger` on four busy cores made 42,150 and 46,074 a second before these changes, and 46,759 and 43,002 after.

**Reads have their first share again while no job is shed.** That restores the flood test's first limit of 4,500 answers. It was not timed.

## What is not met

One valid run of c8f3cffd on 32 quiet threads is worse than the small ones. Both gateways shared one whole core, on which a ramp had reached 14,700 transactions a second.
At twice that for 18 s, with a tenth of the phones cold, they committed 11,761, 8,032, 6,491, 5,962, 4,250 and 4,382 a second in spans of 3 s. The plateau's mean was **44% of the limit**.
58,222 outcomes came late, and taps 3 to 8 s after the fall had a median of 4.8 s. We have no profile of that run. The figures below are from the small runs.

- **90% at twice the limit.** In the third row, a ramp just before had reached 930 to 1,100 a second, so about 70% committed. The rate sags once deadlines pass, when each shed payment brings a read of its account and a void.
- **Calm within 3 s.** Shed claims and their mailbox reads keep the gateway full for 10 s or more. New taps' median was 0.6 to 0.8 s by then, but every second's p99 was under 1 s only after 4 to 11 s, or later.
- **The dispatchers and the ledger** have no usable measurement, as the generator fell seconds behind. With all three replicas on 40% of one core, commits stopped for seconds at a time, and we did not find why.
