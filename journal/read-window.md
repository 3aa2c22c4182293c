# A window on reads

## The problem

A gateway could have 16 MiB of each kind of read with the replicas, whatever their delay. When the mirrors paused for 3 s, their reads filled the replicas' links, the mirrors' blocks
could not get through, and the reads never went back ([crush-2](bugs/crush-2-three-seconds-without-mirrors-stop-payments.md)). A build with a fixed window of 32 KiB was calm within 5 s, but that
is a dozen reads in each round trip, where the target needs thousands.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Start at 32 KiB, and grow while the window is full | A burst in a calm network would wait a second for it to open, and one client's page would hold up every other's |
| Narrow it whenever probes are late | A gateway that is far away, or on a busy host, would serve few reads though no payment gains by it |
| Narrow it by the reads' own delay | Disks and the store make pages slow while the links are idle |
| Hold reads in their lane when it is full | The lane also has the reads that the gateway answers by itself, and listeners |
| **Narrow it while probes and the log are both late** | |

The log is late when a batch has been unstored for 0.3 s beyond the replicas' distance, or a block is that overdue, or a replica or mirror in reach is behind. The window then becomes half of what was in use, in each tick. It grows by an eighth in a tick while probes are prompt,
and by a thirty-second while they are late and the log is not. So a calm network never meets it.

It bounds each line by itself, so a flood of pages leaves outcomes their dozen. Reads that jobs and shed payers wait for got a line of their own for that reason. Reads that are with mirrors do not count.

At first only the gateway's own batches and blocks counted. On real processes that kept blocks at 7 to 8 a second, where they had stopped. But in two runs the links stayed full for 15 s or more, the mirrors stayed out of use,
and 50,000 reads waited. In virtual time the link was full 73% of the time while a mirror was behind. With servers that are behind counted, it is under 20%.

## What it costs

The first burst still goes out whole, and holds the log up once. In virtual time, on a link of 2 MB/s that is offered 6 MB/s of answers, payments wait under 2.5 s as the mirror goes and under 0.7 s from then on, and reads keep over 80% of the link.
Reads that find no room wait in the gateway, by turns, and are refused after 8 s. While payments alone fill the replicas, reads are left with very little. So they are if a server is behind while a way to some replica is long for another reason.
