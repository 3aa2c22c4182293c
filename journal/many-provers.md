# 32,000 provers on real links

## The problem

The aim was 32,000 provers, 1% of them killed each second, at 20 µs of dispatcher for a job. [Cells](cells.md) had only been counted at that size.
**The pool works there, and the cost is missed: 34 µs.**

## The runs

```sh
pool_load target/release/tally --provers 32000 --slots 4 --dispatchers 8 --rate 140000 --gateways 4 --seconds 8 --fault churn
```

One quiet virtual AMD EPYC with 32 hardware threads ran everything, over TLS on loopback. 6c137e79 ran three times, in turn with the same code plus 9edb4bb8, which gives jobs to the prover that has just finished.

| Provers; slots; dispatchers; jobs/s | Slots in use | Dispatchers' µs for a job | p99 in the pool, ms | With 9edb4bb8: µs |
|---|---|---|---|---|
| 32,000; 4; 8; 140,000 | 22% | 33.8, 34.1, 33.3 | **1,200**, 268, 285 | 35.1, 34.9, 35.3 |
| 32,000; 1; 8; 110,000 | 69% | 58.8, 57.1, 57.3 | 657, 280, 324 | 57.7, 57.7, 57.2 |
| 4,000; 4; 2; 60,000 | 75% | 19.9, 19.3, 19.7 | 232, 231, 230 | 18.2, 18.8, 18.1 |

The very first run refused 55,775 of its 1.12 million jobs, as the dispatchers fell behind. The host held the machine's cores back for 6 s in all in that round, against about 1 s or less in the others. No other run refused a job.

So a pool that is as busy as a real one meets 20 µs, at an eighth of the size. The provers' own cryptography takes over 100 µs for a job, so one machine cannot keep 32,000 provers of four slots busy.
A dispatcher's cost should depend on its own links and load, and not on the pool's size. Only several machines can show that.

## Where the time goes

These figures are from a busy machine, where an idle link costs twice what it does on a quiet one.

- A bare C loop that reads 300 bytes and writes 1,500 takes 7 µs on 20 links, and 13 to 15 µs on 4,000. On loopback the writer also pays for the receiver's side of TCP.
- With one slot, that is paid for each job. Over two fifths of the profile is the kernel, and no function of the program is over about 3%. They are mostly the first to touch some part of a link's state, so we take it for cache misses.
- Each prover's idle second link beats every 875 ms. At 29 µs a second, that is about 7 µs of the first row and 2 of the last.

## What was tried

| Change | Alone it gained | Verdict |
|---|---|---|
| Jobs go to the prover that has just finished (9edb4bb8) | 7% in a busy pool, and it lost 4% in an idle one. The C loop had promised 3 to 4 µs for each exchange | Removed by 69429615. It also leaves some provers idle for good while others are full |
| The dispatcher answers a prover's beat at once (7e9cea18) | Nothing: 59 µs a second for an idle link either way, in one run each on the busy machine | Removed by 90a89631 |
| A message's fields share one copy of its frame (0f2f7d79) | Not measured apart. All runs above have it | Kept, as it is no more code |
| Slower beats on the second link | Not built. At most the 7 µs above | A dispatcher must know who is in reach before it calls provers over: see [region-1](bugs/region-1-a-returning-dispatcher-takes-every-prover.md) |
| One loop for all provers' links, with shared buffers and no task for each | Not built | It is the next thing to try, but would repeat the checks on revoked keys that every link now gets from one place |

At 34 µs, the dispatchers cost one part in 6,000 of the proofs that they hand out.

## Accepted payments in a surge, with one fault

```sh
tally bench workloads/surge.toml --out run --scale 0.03 --scale-time 0.25 --until 80 --gateways 3 --set give_up_s=30 --set wallets=120000 \
    --offline-when-accepted --set 'fault=[{at_s=160,role="front_door",action="kill"}]'
```

Twelve runs on real processes each had one fault. A gateway was killed, paused, cut off or wiped. A dispatcher was killed, paused or slowed. The leader or a third of the provers were killed.
One of three zones was killed or cut off, or every server was killed at once. Each run accepted 10,241 to 11,278 payments, and **all of those committed**.

They shared three busy cores, so eleven are invalid as timings: the generator was late. Eleven audits were clean. With the zone cut off, 240 phones that had been offline learnt of their commit up to 1.7 s late, which was not traced.
Six earlier runs, two at a time, stalled for seconds and failed their audits on late outcomes. They lost no accepted payment either.
All of these ran before the fix of [promise-3](bugs/promise-3-an-uneven-loss-of-provers.md), which none of them showed.

In virtual time, also before that fix, 150 seeds of the lost region, 60 of phones that leave and 64 of the backlog all passed. Twelve seeds of each printed the same in two processes, on one core and on three.
