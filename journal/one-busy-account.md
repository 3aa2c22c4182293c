# One account at 20,000 sales a second

The target is 20,000 sales in and 5,000 payments out each second through `tally wallet serve`, from a region away, with a p99 of 2 s from the payer's receipt to the webhook.
The first round of work missed it: with the payments too, the lag grew throughout, and was 2.0 to 2.2 s at the p99 after 6 s. [The second](#the-second-round) has the present design and figures.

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

## What stood in the way

The server used about two cores of 32, so it mostly waits for its one thread. That thread reads pages, writes them and then reads them again for the webhook, in turn. It overlaps a write only while no caller waits, and under load one always does.

1. Take pages during a write though callers wait, and read the webhook's events from the rows just written.
2. `note_ids` is keyed by a hash, so each sale dirties a page of its own once the file is large, and the rollback journal writes that twice. These runs are too short to show it. Sorted runs that are merged later would end it, with a new format.
3. A link costs about 150 µs more, in three jobs on that thread and a call. 20,000 a second need a call that makes many.

## The second round

The measuring program first got harder. Its ids and keys had been numbers in order, which is the best case for an index, and are now scattered. It can fill the file first, and it repeats a tenth of the payouts the moment that they are answered.

### An index whose cost does not grow with the file

A sale enters two indexes at random places. Once they have more pages than a write has sales, each entry costs a page that is read, journalled and written: about 20 µs and 8 kB, so 320 MB a second at the target.
The options were costed on paper, and only the last was built.

| Option | Pages written for an entry | Verdict |
|---|---|---|
| SQLite's indexes | 1 | The problem |
| An index for each stretch of positions | About 0.02 | A search probes hundreds, and each sale needs one search |
| Small tables that are swept into larger ones | About 0.25, and two moves of a row | Only twice as cheap |
| Sorted runs, merged in tiers | About 0.05 | The large merges stall the wallet, or need a scheduler |
| **Piles by the digits of a hash, each dealt out to sixteen when full** | About 0.06 | No step moves more than a few thousand entries |

- Piles of one level fill at one pace, and would all be dealt out in one write. Each has a room of its own, between a half and one and a half of the mean.
- A search reads about 30 pages. That will do for a refund, but each sale is held against its request's other payments. So a process that searches often loads the entries into a table in memory, of 11 to 32 bytes a sale.
  A Bloom filter would take a quarter of that, but gives no position, so a closing would have searched the piles five times for each sale.
- An entry is only a hint, so a closing deletes none. Stale ones go when their pile is next dealt out.
- One run each of a backlog of 400,000 sales, on four shared cores: the server wrote 6.8 kB for a sale before and 1.9 kB after, the posts included, which is the piles' gain by itself. With the other changes too, its CPU for a sale fell from 74 to 47 µs.
- Nothing is migrated. The old indexes stay and take short writes, and a search asks both. A file gets piles, and version 10, only with 20,000 ids, so a phone's file is as it was.

### Two threads

The wallet took replies during a write only until a caller came, since a job may rely on the file having all that the wallet knows. Under load a caller always comes. There are now two more kinds of job:

| Kind | Who uses it | Why it is safe |
|---|---|---|
| A read runs on the writer's thread, right after the next write | The lists of events and payments, the statement, and the cross-check of the mailbox | That write holds all that the wallet knew when the read came |
| An early job runs while new notes and news of the device's own orders are unsaved | New orders, and the cross-check's bookkeeping | An order is in the file before it is sent, so such news cannot be about a key that the file lacks. Any other order waits for a write |

The cross-check mattered only in long runs. It begins after a minute and never ends at this rate, and each of its pages was three jobs.
SQLite's cache of statements also held only 16, fewer than one turn uses.

### Where the time goes

A profile of 7 s at half the target, with the changes above, on four shared cores with AVX-512. It is CPU time, without the helpers that seal and unseal, and without the waits for the disk.

| Work | ms | A thread's share at the target | Thread |
|---|---|---|---|
| Replies: checking pages, unsealing, building and settling | 1,340 | 38% | The wallet's |
| Placing orders and answering callers | 290 | 8% | The wallet's, with nothing beside it |
| Writing, of which the piles are 40 | 1,020 | 29% | The writer's |
| Reading events, of which half is judging sales | 790 | 23% | The writer's |

The limit that was counted above is 65% of a core for all of it, and this is 98%.

### The wrong guess

I took the thread for the only limit. With all of the above, three quiet runs of 20 s at the target still had a p99 of 1,904 to 2,186 ms, and 30,000 + 7,500 fell behind, with a p99 of 4.7 to 4.9 s after 10 s.
But the payouts' p99 was only 1.2 s there, and the webhook had taken 26,000 events a second. That is 1,000 in each 38 ms: the receiver's 25, and the time to write, sign and send a post, in turn. It may have bound the first round too.
Events are now written out while the last post is under way, and a read takes 16,000, since it waits for a write. `--events-per-post` lifts the rest. Its default keeps a post under the 1 MB that many proxies allow.
Several posts at once would have given up the order, on which a receiver's cursor rests.

### On a quiet machine

Commit b7cc4baf, on 32 hardware threads, with `--events --receiver-ms 25`. The figures are the p99 from receipt to webhook.

| Sales and payouts a second | File | For | p99, s |
|---|---|---|---|
| 20,000 + 5,000 | New | 20 s | 2.30 and 1.85 |
| 32,000 + 8,000, with 4,000 events a post | New | 10 s | 5.9. The last post came 6 s after the last receipt |
| 20,000 + 5,000, likewise | With 2 million sales | 60 s | **13.8, 9.0 and 8.9**, and growing |

**So the target is missed, and the webhook was a wrong guess too.** Its change gained nothing. The server carries about 20,000 sales beside 5,000 payouts on a new file, and by the lag's growth 17,000 to 18,000 on a large one.
It used 2.4 cores, at 93 to 101 µs each, and payouts kept a p99 of 0.9 to 1.5 s throughout.

The limit should be the writer's thread, which was not profiled in these runs. A payout's key still enters an index of SQLite's at a random place, and a link still costs about 150 µs.
