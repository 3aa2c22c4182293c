# Judging on a replica that is short of cores

## The problem

In [the country's spike](country-with-a-gate.md) the leader took 131 to 158 ms to judge a block, and that began the failure. A later fleet, with 30 million accounts and 154,000 transactions a second, showed each thread. These are cores, of 8, over 35 s.

| Replica | Withheld by its host | The ledger's threads | The runtime and the reads | Judged before the close | Judging after it, mean ms |
|---|---|---|---|---|---|
| With its reads on mirrors | 0.3 | 1.4 | 0.8 | 89% | 11 |
| With 108,000 reads a second | 0.4 | 1.5 or more | 2.0 | 75% | 34 |
| With few reads, on a bad host | 3.5 | 1.7 | 0.8 | 36% | 80 |

So there are two causes. Reads triple the wait though two cores are idle on average. We take it that they come in a burst after each block, and the system shares a core evenly between a read and the thread that a whole step waits for.
And a transaction costs 9 to 11 µs there, against [a floor of 2.6](ledger-roofline.md), so a block needs 200 ms of CPU.

## A higher priority, which we took back

For half an hour a replica raised the priority of the threads that judge by ten steps ([the patch](judging-first.patch)). Their work must be done anyway, so we thought that this only changes who waits.

`bench-ledger --rate 12000 --accounts 500000` ran three replicas on two cores, beside four busy loops that stood for the reads. One program ran four times in turn, with and without `renice`. These are the three replicas' means, in ms.

| | As before | First | As before | First |
|---|---|---|---|---|
| Judging after the close | 21 to 23 | **8 to 10** | 27 to 32 | **6 to 9** |
| From the close to its proof | 31 to 34 | **13 to 15** | 44 to 51 | **12 to 14** |
| The log's commit | 14 | 20 | 17 | 21 |

The log lost 4 to 6 ms of the 20 to 30. The machine had a load of about 100, and the gateway and the generator were starved too, so the whole waits say nothing: their p99s were 523, 1,046, 862 and 913 ms.

On 32 full threads it had a price. These are `bench-ledger`'s defaults, on two machines of one kind.

| | Transactions a second | The ledger's threads, µs for one | Judging after the close, p50 / p99 ms |
|---|---|---|---|
| Before, two runs | 240,000; 207,000 | 24, in the first | 72 / 198 |
| With the priority, three runs | 196,000; 205,000; 195,000 | 34; 31; 32 | 18 to 20 / 67 to 94 |

A ledger that keeps up takes every block in eight steps, and its idle workers spin. We did not tell those two apart.
Meanwhile [reads had been made to give way](reads-give-way.md), which serves the same end and needs no right to raise a priority. So that stays, and this went.

## Less CPU

With 30 million accounts and eight steps, the ledger's samples were 37% in walking, copying and freeing forks, 18% in packs, 15% in the allocator and 11% in hashing.
Packs come cold from the allocator, so we had them [reuse dead ones](spare-packs.patch), as forks and buckets do. **It gained nothing.**

| `measure --accounts 30000000 --sizes 20000 --steps 8`, ms of CPU a block | Before | With spare packs |
|---|---|---|
| On 8 quiet threads, in turn | 211; 208; 208 | 216; 227; 216 |
| On a busy machine, side by side | 295; 233; 269 | 255; 238; 276 |

All ended at the same header. We nearly believed the first pair on the busy machine. The misses probably only moved from the allocator to the copy.

| Not built | Why |
|---|---|
| Fewer fan-outs | A step has two, around a short pass in order. The second needs the first's verdicts |
| Less work after the close | It takes 7 ms of that block's 60. What is left is the last step and the block's two lists |
| Writing in place within a block | It saves about 3 of a key's 10 forks, and those are the warm ones |

What stands in the way is the counting of references. Each copied fork touches its cold sibling once as it is made and once as it dies. Freeing by epochs would save that, and needs unsafe code.
