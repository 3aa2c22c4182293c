# Notices for ten million addresses

## The problem

`tally notices` read its whole file after each change. With 3 million addresses and a sign-up each second, every notice came 10 to 13 s late.

## Options

| Option | Verdict |
|---|---|
| Read only the tail of a file that has grown | Addresses have one length, so a dump that replaces one and adds another looks like growth. That address would miss its notices |
| Check the rest in the background | It takes a core for ever, and a cursor that was printed meanwhile passes the miss |
| An HTTP call to add and remove | `notices` would need a store of its own, and a caller would need retries while it is down |
| **A second file that only grows** | Built. The back end's append is the durable step, and the process keeps nothing |

The addresses stand in 64 trees, which all cores fill. A hash table of that size would stop the notices each time that it doubled.

## Measured

`back_end TALLY notices --seconds 6`, one run on 32 quiet cores: 10 million addresses, 1,000 changes and 30,000 payments a second, and a kill halfway.

| | |
|---|---|
| Start | 4.3 s, with 41 s of CPU and 1.46 GB |
| Receipt to notice: p50 / p99 | 59 / 104 ms |
| The same through the restart | 2,378 / 4,449 ms |
| CPU for each payment | 5 µs |
| Missed | None of 360,000 |

The payments came in large transactions and nobody claimed them, so the blocks had the country's notes and far fewer than its 51,000 transactions a second. On two cores a start would take about 20 s.
