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

The price is that the backlog's claims go out up to 40 s later, and so do those of the next 8 s.

Three changes in the client went with it.

- **A wallet that is shown an old tip asks for its outcome less often.** It had asked after 1, 4 and 10 s, and learnt nothing.
- **A phone waits for its outcome by datagram,** unless the wait is over 30 s. Each cold payer had opened a session. At 30,000 taps a second on separate machines, a stall of 1.1 s thus began 4,000 connections a second at one gateway, and the network never recovered.
  Waiting by datagram always would let a surge's waiters fill the places that new payments need.
- **A gateway that has just answered a datagram gets 0.4 s more before a phone dials it.** A door that was late by little more than a round trip had cost a handshake from each waiting phone.

## Results

Two runs of 4f08251e with `--pace-ms 4`, on the same kind of machine. That program also has cheaper gateways and a smaller ledger, so **no change's gain is known alone**.
The host was far busier than before: the machine's CPUs waited 445 s for it in the short run and 279 s in the whole one, against 1 s in the run above. Both are **invalid**, and both audits **fail**, on late outcomes alone.

| | Target | The whole workload: after 12 s | After 45 s | The 45 s outage alone |
|---|---|---|---|---|
| First block, s | 2 | 1.16 | 1.15 | **4.5** |
| New taps are calm, s after it | 5 | 2.8 | **10.8** | **Not within the run's 10 s** |
| p99 of taps 5 to 15 s after it, ms | 1,000 | 545 | **1,735** | **Unpaid** |
| The busiest second's calls against calm | 2 | 1.76 | **2.56** | **3.09** |
| "Expired": p50; p99; the latest, s | 5 | | 3.9; **6.0**; **11.5** | **13; 22**; 13 were never told |
| Late outcomes, in the whole run | 0 | | **36,187** | **315,130** |
| Seconds in which the generator was late | 2 in all | 3 | 8 | 19 |

In the whole run the latest `failed` took 48 s and every claim finished. Claims' p99 was 75 s, which includes those that fell due in an outage.
The short run is worse than any before the change. We put that down to the host, but made no run on a quiet one to show it. On starved cores the network still does not recover in time.

## What is left

These are the whole run's seconds after the long outage, in thousands.

| Second | Committed | Calls | Submissions | For outcomes | Accounts | Mailboxes | Refusals | Handshakes |
|---|---|---|---|---|---|---|---|---|
| 124 | 0 | 95 | 11 | 10 | 58 | 5 | 32 | 1.1 |
| 126 | 33 | 111 | 31 | 7 | 57 | 2.4 | 23 | 0.5 |
| 128 | 26 | 76 | 11 | 4 | 29 | 20 | 19 | 5 |
| 130 | 6 | 121 | 11 | 16 | 37 | 39 | 77 | 1.1 |
| 133 | 20 | 115 | 26 | 7 | 32 | 41 | 1.6 | 1.5 |
| 145 | 25 | 73 | 25 | 9 | 30 | 8 | 0.4 | 0 |

- **The rush of claims is gone.** In seconds 128 to 131, submissions were 11,000 to 14,000, where they had been up to 41,000.
- **Mailbox reads are now the excess.** They come while the payers' reads are being answered, and we infer that they are shed and come again. They should wait in their lane, as kept reads do.
- **New taps wait behind the payers' reads.** Only 5,000 to 6,000 transactions committed in seconds 129 and 130.
- **The extra submissions of second 126 remain,** so our inference that they were voids may be wrong. We did not trace them.
- **The generator was late again in seconds 134 to 137,** just as the hint's 8 s ended. Mailbox reads that were shed may come back too late for it. It should probably last until reads are no longer shed.
