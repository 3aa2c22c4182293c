# Claims and voids wait after an outage

## The problem

[Kept reads](kept-reads.md) and [the client's copies](copies-after-an-outage.md) had not been measured at full size. We ran `outage.toml` with its 45 s outage alone, from second 10 to 55, on one virtual AMD EPYC with 32 hardware threads.
The program was 27e21e2c with the client's changes up to fca97b3c. The runs differ in [the generator's pace](paced-generator.md), and all are **invalid**.

| Pace, ms | 0 | 2 | 4 |
|---|---|---|---|
| First block, s | 3.5 | 1.5 | 1.4 |
| p99 of taps 5 to 15 s after it, s | 12.8 | 2.3 | 2.0 |
| The busiest second's calls against calm | 2.74 | 2.85 | 2.93 |
| Late outcomes | 244,334 | 59,811 | 15,144 |
| Seconds in which the generator was late | 10 | 9 | 9 |

[outage-seconds.py](outage-seconds.py) prints a run's seconds. These are the last run's, in thousands.

| Second | Committed | Calls | Submissions | For outcomes | Accounts | Mailboxes | Refusals | Handshakes |
|---|---|---|---|---|---|---|---|---|
| 8 | 17 | 53 | 17 | 0 | 30 | 7 | 0 | 0 |
| 54 | 0 | 103 | 11 | 21 | 58 | 3 | 43 | 2.5 |
| 57 | 104 | 100 | 29 | 10 | 43 | 6 | 16 | 2 |
| 60 | 18 | 126 | 41 | 8 | 41 | 28 | 61 | 1.9 |
| 65 | 21 | 149 | 62 | 13 | 30 | 20 | 62 | 2 |

Only 10,000 submissions a second were taps. In second 57 hardly a mailbox had been read, so we infer that the rest were voids: a wallet that had given up only lately spread its void over a short time, or none.
Then came about 95,000 claims within 3 s, for a pool with room for 8,000 a second. They were shed and came again for ten seconds.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Shed claims with longer pauses | The wallet has already built, sealed and sent each one, and the gateway has opened it |
| Hold mailbox reads back | It would work for wallets of 0.4.0 too, but a payee at a till would not see its payment |
| The wallet compares its note's block with the tip, and waits if that was crowded | It needs no new field. But the tip is as crowded for the first two seconds |
| **The gateway says so, in `defer_ms`** | Chosen. Only it knows both the outage's length and the crowd's size |

The hint is not proved, so a wallet caps it at 40 s and obeys it once. Payments, `claim`, claims of 8 notes or more and notes that can be taken back never wait.
The generator's phones claim as a watcher does. An app that calls `claim` for each note, or a wallet of 0.4.0, is not spread.

The price is that the backlog's claims commit up to 40 s later, and so do those of the next 8 s.

Three changes in the client went with it.

- **A wallet that is shown an old tip asks for its outcome less often.** It had asked after 1, 4 and 10 s, and learnt nothing.
- **A phone waits for its outcome by datagram,** unless the wait is over 30 s. Each cold payer had opened a session. At 30,000 taps a second on separate machines, a stall of 1.1 s thus began 4,000 connections a second at one gateway, and the network never recovered.
  Waiting by datagram always would let a surge's waiters fill the places that new payments need.
- **A gateway that has just answered a datagram gets 0.4 s more before a phone dials it.** A door that was late by little more than a round trip had cost a handshake from each waiting phone.
