# Saying how full each role is

## The problem

`tally status` said only "Payments work" while the pool went from 46% to 100% busy. Its first warning was a queue, which is too late when a prover takes three minutes to join.

## Where the figure is made

| Option | Verdict |
|---|---|
| Rates of counters, taken by each reader | No. `tally status` would have to wait between two looks, and the page and the alert would each repeat the formula |
| The load against a table of capacities | No. It is wrong on any other machine, and for any other mix of calls |
| The gate's refusals | They come only at the limit. The verdict does say when a gateway refuses |
| **Each node reports what it uses and has of each limit, as a mean of 10 s** | Chosen. A reader only divides, and takes the fullest node or the sum of the slots |

## What counts as full

- **Cores.** The process's CPU against its cores, its quota, or what it uses plus the idle time, whichever is least. On a busy machine that would call a sleeping process full, so it counts as no fuller than its threads are runnable.
  The first version summed their waits. With the machine's load at 120, replicas then read 82% at 100 taps a second and 61% at 1,400, since many threads wake and wait together. Now the busiest thread bounds it too.
- **One thread.** Only the home thread counts by itself. A checkpoint's or a backup's thread is rightly busy for long, and is no limit on payments.
- **Judging** is wall time, with the early judging before a block's close. `apply_seconds` leaves that out.
- **Disks** are shown, but stay out of the verdict. They fill with time and not with load, and have their alert.

## A slow prover

A dispatcher keeps a running mean of each prover's proofs, and a set of those above twice the usual 200 ms and the round trip. A proof costs one look-up in each, and a status reads five names, whatever the pool's size.
Comparing provers with each other, as we do for replicas, fails here: in a small pool each dispatcher has one. The usual time is known, since `tally init` sets the work by it.
