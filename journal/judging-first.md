# Judging on a replica that is short of cores

## The problem

In [the country's spike](country-with-a-gate.md) the leader took 131 to 158 ms to judge a block, and that began the failure. A later fleet, with 30 million accounts and 154,000 transactions a second, showed each thread. These are cores, of 8, over 35 s.

| Replica | Withheld by its host | The ledger's threads | The runtime and the reads | Judged before the close | Judging after it, mean ms |
|---|---|---|---|---|---|
| With its reads on mirrors | 0.3 | 1.4 | 0.8 | 89% | 11 |
| With 108,000 reads a second | 0.4 | 1.5 or more | 2.0 | 75% | 34 |
| With few reads, on a bad host | 3.5 | 1.7 | 0.8 | 36% | 80 |

So there are two causes. Reads triple the wait though two cores are idle on average: they come in a burst after each block, and the system shares a core evenly between a read and the thread that a whole step waits for.
And a transaction costs 9 to 11 µs there, against [a floor of 2.6](ledger-roofline.md), so a block needs 200 ms of CPU.

## The ledger's threads go first

A replica now raises the priority of the threads that judge by ten steps. Their work must be done anyway, so this only changes who waits.

`bench-ledger --rate 12000 --accounts 500000` ran three replicas on two cores, beside four busy loops that stood for the reads. One program ran four times in turn, with and without `renice`. These are the three replicas' means, in ms.

| | As before | First | As before | First |
|---|---|---|---|---|
| Judging after the close | 21 to 23 | **8 to 10** | 27 to 32 | **6 to 9** |
| From the close to its proof | 31 to 34 | **13 to 15** | 44 to 51 | **12 to 14** |
| The log's commit | 14 | 20 | 17 | 21 |

The log lost 4 to 6 ms of the 20 to 30. The machine had a load of about 100, and the gateway and the generator were starved too, so the whole waits say nothing: their p99s were 523, 1,046, 862 and 913 ms.

Raising a priority needs root or `LimitNICE`, which the systemd unit now has. The Helm chart's pods have neither, and run as before.

| Not chosen | Why |
|---|---|
| Lowering all other threads, which needs no right | The log and the votes would then lose to any other program on the machine |
| Lowering only the reads | Most are answered on the runtime's threads, which also carry the log |
| Fewer fan-outs | A step has two, around 0.1 ms of judging in order. The second needs the first's verdicts |
| Less work after the close | What is left is the last step and the block's two lists, which are 1 ms of hashing beside it |

No priority helps against a host that withholds a core. That needs less CPU, or [another leader](slow-replicas.md).
