# One account at 20,000 sales a second

The target is 20,000 sales in and 5,000 payments out each second through `tally wallet serve`, from a region away, with a p99 of 2 s from the payer's receipt to the webhook.
**It is not met.** The sales alone held for the 6 s that were tried. With the payments too, the lag grew throughout and was 2.0 to 2.2 s at the p99 after 6 s.

## The limit

The lag cannot be less than a round trip to find the note, a second one, a proof of 200 ms and a block: about 0.4 s from 70 ms away.
The CPU's floor is about 20 µs for a sale and 50 for a payment, or 0.65 of a core. The wallet has one thread that owns its file, so what counts is that thread's share. At the target it may spend about 30 µs on a sale and 80 on a payment.

## What bound it

- One page of 1,024 notes in each round trip. From 70 ms away that is at most 14,600 a second, with no work at all.
- The first read of a cursor waited until the whole mailbox was read.
- A profile of a backlog gave the wallet's thread and its writer 86% of the samples. X25519 was 12% of all. Most of the rest was SQLite and its system calls, with `memmove` at 6.6%. The triggers that count rows make each statement copy its pages into a statement journal.
- A post of 20 kB holds about 45 sales, so the target would need a receiver that answers in 2 ms. Released receivers may rely on that size, so only the webhook of events posts more.

## Each change by itself

`back_end TALLY sales --backlog 150000 --rate 0 --out 0 --seconds 0`, on 32 quiet cores of an AMD EPYC, with the gateways 70 ms away. Old and new ran in turn. Each "without" is one run of the new program with that change switched off.

| | Until all are posted, s | Until the first is | Until the balance answers | CPU for each sale, µs |
|---|---|---|---|---|
| Before (9c9b04e0) | 17.1, 17.7, 18.0 | 13.2 to 13.5 | 13.3 to 13.5 | 114 to 122 |
| After | 8.7, 9.4, 8.7 | 0.8 | 0.44 | 92 to 100 |
| Without reading ahead | 12.8 | 0.8 | 0.44 | 103 |
| Without the triggers switched off | 11.7 | 0.8 | 0.46 | 118 |
| Without opening notes in eights | 9.5 | 0.8 | 0.44 | 103 |

The last is within the noise. I did not check whether that processor has AVX-512. Judging a sale in one query and placing a batch under one lock were not timed by themselves.

For reading ahead I first meant to list the positions and ask for exact pages. But a page of positions holds 1,024 too, so it would gain nothing. The starts are guessed from the last page's density instead, with an overlap of an eighth, and a gap is asked for as soon as it shows.

## Live

Runs of 6 s, on the same machine. The payers are 16 wallets that send whole transactions of sales. A sale has an id and a return address, and no request was made for it, except in the last row.

| In + out each second | Program and webhook | Receipt to webhook: p50 / p99, ms | Payments' p99 | CPU for each, µs |
|---|---|---|---|---|
| 10,000 + 5,000 | Before, payments, instant receiver | 762 to 864 / 1,319 to 1,607 | 559 to 655 | 126 to 130 |
| | After, the same, one run | 590 / 915 | 523 | 107 |
| | After, events, a receiver of 25 ms | 539 to 587 / 737 to 905 | 512 to 533 | 96 to 99 |
| 20,000 + 0 | After, events, one run | 777 / 1,081 | | 87 |
| 20,000 + 5,000 | After, events, a receiver of 25 ms | 1,562 to 1,687 / **2,000 to 2,194, and growing** | 865 to 955 | 96 to 97 |
| 5,000 + 1,000, each with its own `POST /v1/requests` | After, events, one run of 5 s | 466 / 659 | 518 | 247 |

In the fifth row the last post came 1.8 to 1.9 s after the last receipt, against 0.9 s at half the sales. So it carries about 17,000 beside 5,000, on a small file.

## What stands in the way

The server used about two cores of 32, so it mostly waits for its one thread. That thread reads pages, writes them and then reads them again for the webhook, in turn. It overlaps a write only while no caller waits, and under load one always does.

1. Take pages during a write though callers wait, and read the webhook's events from the rows just written.
2. `note_ids` is keyed by a hash, so each sale dirties a page of its own once the file is large, and the rollback journal writes that twice. These runs are too short to show it. Sorted runs that are merged later would end it, with a new format.
3. A link costs about 150 µs more, in three jobs on that thread and a call. 20,000 a second need a call that makes many.
