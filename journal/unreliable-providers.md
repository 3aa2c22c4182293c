# A scaler beside a provider that is slow, hangs, fails or lies

## The problem

On real processes, 675d7b9a's alarms were wrong in both directions:

- One `start` lost its answer, though the node came. With the pool whole, `status --wait 130` still failed.
- With a bad image, nine nodes were given up in 150 s and one of four served. There was no alarm and no warning.

The alarm was the last error of each command, until that command next succeeded. That says what happened to a call, and an operator needs to know what is wrong with the pool.

Reading the rest with the same question found more. Starts and stops shared ten places, and a stop was repeated every 30 s while it still hung, so hung stops could keep out every start.
A list that took over 60 s was too old on arrival, so the scaler never acted. One empty list made it forget the joining nodes and order them again under new names.
A stop could overtake its node's slow start. None of that could be simulated, since the queue of commands was in the shell.

## The choice

| Option | Verdict |
|---|---|
| Let an error's alarm expire | It hides a lasting fault between tries, and does nothing for commands that succeed and do no work |
| One alarm for "fewer serve than are wanted" | True in every surge, and it names no cause |
| Read alarms off the nodes' state, with the last error only as their explanation | Chosen |

Each node holds the command that is due and the one that runs, so the queue is gone as a structure of its own.

A list is needed only once after a start. We had thought that acting without one was unsafe. But the fleet counts every node until a list leaves it out, so with no list it can only count too many.

Nodes that never boot are still replaced for ever, with no growing pause. A round already takes seven minutes by default, and a pause would delay the recovery once the image is mended.

## The simulation

[provider.rs](../crates/pool/scaler/tests/provider.rs) draws a fault for each of the three commands, with deaths, bad images, surges and restarts. Then it heals the provider, and demands a whole pool, no stray node and no alarm.
The first version passed 200 seeds, and the suite runs 50.

It refuted our first rule for the alarm on starts, which was two vain orders in a row. A fault of 20 s spans two orders, so that alarm came after its cause had gone.
A count also means four minutes for commands that hang. The rule is now a time: 45 s out of the list, which is three quick orders or one that hung.

On real processes, `status` passes at once in the first case above, and names the image after the first round in the second.

## What is left

- While the list leaves out nodes that exist, the provider can have more than `max_nodes`. They are stopped when they show again.
- A start that hangs delays its nodes by its 120 s. A second one beside it could make a name twice.
- A hung start's own children are not ended, since they may be provers.
