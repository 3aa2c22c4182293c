# Feeds that moved in herds

## How we knew

On the full fleet, at 70,000 taps a second, the cold p99 reached 1.6 s for a few seconds. We suspected a checkpoint or a host. The replicas' count of streams showed another cause.
Replicas 0 and 1 are in region a, where 1 leads. 2 and 3 are in b, and 4 is in c.

| Second | Streams at each replica | Cutting a block, mean ms at the worst | The log's commit, ms | Batch to receipt, mean ms |
|---|---|---|---|---|
| 44 to 100 | 18, 0, 9, 9, 18 | | | |
| 105 | 19, 0, 9, 9, 17 | 4 | 41 | 157 |
| 106 | 23, 1, **0**, 13, 17 | 3 | 41 | 180 |
| 109 | **31**, 4, 0, **0**, 19 | 12 | 42 | 226 |
| 110 | 6, **24**, 1, 0, 22 | 38 | 140 | 399 |
| 111 | 5, 15, **24**, 2, 8 | 83 | 58 | 412 |
| 115 | 0, 18, 25, 2, 9 | 5 | 40 | 166 |

A gateway left its replica as soon as probes made that one look slow, a rule from when a move cost nothing. All of a replica's gateways see the same hiccup, and each now names about 27,000 watches at the next, whose probes then look slow too.
The third herd fell on the leader. At 109 s no block of replica 3 had taken over 100 ms to its proof, so its slices were not late. We infer the probes from that, since the gateways do not log why they move.

The feeds never settled again. Up to 200 s a replica lost five or more streams in a second 25 times, and in the spike replica 0 had 22 to 36, many of them from another region.

## The change

While its slices keep coming, a gateway stays with a replica that only looks slow. It stays 0.4 ms for each watch and at most 4 s, which is twice a probation. Late slices, a stream's end and a replica that stops serving move it as before, and reads still leave at once.
A test of the gateway's machine fails without it. **It has not been run on a fleet.**

## The rest of the spike's 195 ms

At 160,000 transactions a second the way took 195 / 384 ms, where the target is 180 / 350.

- Replicas judged 75 to 82% of the transactions before the close, and took 17 to 27 ms for the rest. The ledger's threads used 1.4 cores of 8.
- A checkpoint is a small part. In the seconds with one, the rest took 26 ms against 19, and at 30,000 taps 8.5 against 8.4.
- Their threads waited for 5.4 cores beside 2.5 idle ones. A block's steps come in bursts, when eight workers, the reads and the machine's tunnels (1.3 cores) all want to run. That is our guess, since the samples have no waits by thread.
  Fewer workers, or a lower priority for reads, is the next thing to try.
- A feed from another region adds 15 to 35 ms to each of its receipts. After a late slice a gateway still stays where it lands for 16 s, however far that is.
